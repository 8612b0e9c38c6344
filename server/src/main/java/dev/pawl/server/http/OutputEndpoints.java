package dev.pawl.server.http;

import static dev.pawl.server.http.Route.STREAM;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Cursor;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PageBudget;
import dev.pawl.client.Shard;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.node.Pool;
import dev.pawl.server.config.Pools;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Streams outputs as server-sent events, whose ids are cursors. */
final class OutputEndpoints {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int WRITE_THRESHOLD_BYTES = 256 << 10;
  private static final byte[] EVENT_END = "\n\n".getBytes(UTF_8);
  private static final JsonFactory JSON = new JsonFactory();

  private static final long BUFFER_BYTES = 2 << 20;

  /** An output exists as a page, and twice in its encoded form. */
  private static final int COPY_COUNT = 4;

  /** Charges a stream's pages to its tenant. */
  private record PooledBudget(Pool pool, int tenantId) implements PageBudget {
    @Override
    public boolean tryAcquire(long heldBytes, long pageBytes) {
      return heldBytes <= BUFFER_BYTES && pool.tryAcquire(tenantId, COPY_COUNT * pageBytes);
    }

    @Override
    public void release(long sizeBytes) {
      pool.release(tenantId, COPY_COUNT * sizeBytes);
    }

    @Override
    public int getOwnerId() {
      return tenantId;
    }
  }

  private final Pools pools;
  private final StartPacer pacer =
      new StartPacer(
          Runtime.getRuntime().availableProcessors(), System::nanoTime, LockSupport::parkNanos);

  OutputEndpoints(Pools pools) {
    this.pools = pools;
  }

  List<Route> createRoutes(HandlerBinder binder) {
    return List.of(
        Route.of(
            "GET",
            STREAM + "/outputs",
            binder.bindClient(this::streamOutputs),
            "subscription",
            "shard",
            "follow"),
        Route.of(
            "GET",
            "/v1/outputs",
            binder.bindClient(this::streamOutputs),
            "subscription",
            "shard",
            "follow"));
  }

  void streamOutputs(Exchange exchange, TokenClient client) throws IOException {
    int streamId = SubscriptionEndpoints.findScope(exchange, client);
    String lastEventId = exchange.findHeader("Last-Event-ID");
    String shard = exchange.findQueryParameter("shard");
    int tenantId = exchange.getPrincipal().tenantId();
    exchange.getPrincipal().requireRole(Principal.Role.READ);
    ConsumerOptions options =
        ConsumerOptions.of(streamId)
            .withSubscription(exchange.findQueryParameter("subscription"))
            .withCursor(
                lastEventId == null || lastEventId.isEmpty() ? null : Cursor.parse(lastEventId))
            .withShard(shard == null ? Shard.ALL : Shard.parse(shard))
            .withBudget(new PooledBudget(pools.httpOutputs(), tenantId))
            .withWatcher(client.getWatcher())
            .withStopAtEnd(!exchange.getBooleanParameter("follow", true));
    int partitionCount =
        streamId == PartitionRequest.ALL_STREAMS
            ? client.getClient().getRouting().getPartitionCount()
            : client.getClient().getStreamRouting(streamId).slices().countSlices();
    int unitCount = Math.ceilDiv(partitionCount, Pools.PARTITIONS_PER_STREAM_UNIT);
    pools.httpStreams().acquire(tenantId, unitCount);
    try {
      int readCount = Math.ceilDiv(partitionCount, options.shard().count());
      if (pacer.awaitTurn(tenantId, readCount, exchange::isConnected)) {
        writeStream(exchange, client, options);
      }
    } finally {
      pools.httpStreams().release(tenantId, unitCount);
    }
  }

  private static void writeStream(Exchange exchange, TokenClient client, ConsumerOptions options)
      throws IOException {
    try (OutputConsumer consumer = client.getClient().createConsumer(options)) {
      // The response starts after this, so that a refused read gets its own status.
      consumer.checkStart();
      long keepaliveAtNanos = System.nanoTime();
      while (!consumer.isAtEnd() && exchange.isConnected()) {
        if (client.isRevoked()) {
          throw new PawlException(ErrorCode.UNAUTHENTICATED, "the token was revoked");
        } else if (System.nanoTime() - keepaliveAtNanos >= 0) {
          exchange.writeEvents(": keepalive\n\n");
          keepaliveAtNanos = System.nanoTime() + KEEPALIVE_INTERVAL_NANOS;
        }
        Cursor cursor = consumer.getCursor();
        List<Output> outputs = consumer.poll(POLL_TIMEOUT);
        if (!outputs.isEmpty()) {
          writeOutputs(
              exchange, cursor, outputs, options.streamId() == PartitionRequest.ALL_STREAMS);
        }
      }
    }
  }

  private static void writeOutputs(
      Exchange exchange, Cursor start, List<Output> outputs, boolean namesStream)
      throws IOException {
    ByteArrayOutputStream events = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(events).setRootValueSeparator(null)) {
      Cursor cursor = start;
      for (Output output : outputs) {
        if (events.size() >= WRITE_THRESHOLD_BYTES) {
          exchange.writeEvents(events.toByteArray());
          events.reset();
        }
        cursor = cursor.advance(output);
        events.writeBytes(("id: " + cursor.encode() + "\ndata: ").getBytes(UTF_8));
        writeOutput(json, output, namesStream);
        events.writeBytes(EVENT_END);
      }
    }
    exchange.writeEvents(events.toByteArray());
  }

  private static void writeOutput(JsonGenerator json, Output output, boolean namesStream)
      throws IOException {
    json.writeStartObject();
    json.writeStringField("id", output.getId());
    json.writeNumberField("time_millis", output.timeMillis());
    if (namesStream) {
      json.writeStringField("tenant", output.tenant());
      json.writeStringField("stream", output.stream());
    }
    json.writeStringField("module", output.module());
    json.writeStringField("key", output.key());
    json.writeNumberField("generation", output.generation());
    json.writeBinaryField("payload_base64", output.payload());
    json.writeEndObject();
    json.flush();
  }
}
