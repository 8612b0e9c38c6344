package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Cursor;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.Pool;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Streams outputs as server-sent events, whose ids are cursors, and commits such cursors. */
final class OutputEndpoints {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int WRITE_THRESHOLD_BYTES = 256 << 10;
  private static final byte[] EVENT_END = "\n\n".getBytes(UTF_8);
  private static final JsonFactory JSON = new JsonFactory();

  private static final long BUFFER_BYTES = 2 << 20;

  private final Pool streams;

  OutputEndpoints(Pool streams) {
    this.streams = streams;
  }

  void streamOutputs(Exchange exchange, TokenClient client) throws IOException {
    String lastEventId = exchange.findHeader("Last-Event-ID");
    ConsumerOptions options =
        ConsumerOptions.of(client.findStreamId(exchange))
            .withSubscription(exchange.findQueryParameter("subscription"))
            .withCursor(
                lastEventId == null || lastEventId.isEmpty() ? null : Cursor.parse(lastEventId))
            .withBufferBytes(BUFFER_BYTES)
            .withStopAtEnd(!exchange.getBooleanParameter("follow", true));
    int tenantId = exchange.getPrincipal().tenantId();
    streams.acquire(tenantId, 1);
    try (OutputConsumer consumer = client.getClient().createConsumer(options)) {
      // The response starts after this, so that a refused read gets its own status.
      consumer.checkStart();
      long keepaliveAtNanos = System.nanoTime();
      while (!consumer.isAtEnd() && exchange.isConnected()) {
        Cursor cursor = consumer.getCursor();
        writeOutputs(exchange, cursor, consumer.poll(POLL_TIMEOUT));
        if (System.nanoTime() - keepaliveAtNanos >= 0) {
          exchange.writeEvents(": keepalive\n\n");
          keepaliveAtNanos = System.nanoTime() + KEEPALIVE_INTERVAL_NANOS;
        }
      }
    } finally {
      streams.release(tenantId, 1);
    }
  }

  static void commitCursor(Exchange exchange, TokenClient client) throws IOException {
    int streamId = client.findStreamId(exchange);
    Cursor cursor = Cursor.parse(new String(exchange.readBody(), UTF_8).strip());
    ConsumerOptions options =
        ConsumerOptions.of(streamId)
            .withSubscription(exchange.getPathParameter("subscription"))
            .withCursor(cursor)
            .withBufferBytes(0)
            .withStopAtEnd(true);
    try (OutputConsumer consumer = client.getClient().createConsumer(options)) {
      PawlClient.await(consumer.commitAsync(cursor));
    }
    exchange.respond(Responses.createEmpty());
  }

  private static void writeOutputs(Exchange exchange, Cursor start, List<Output> outputs)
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
        writeOutput(json, output);
        events.writeBytes(EVENT_END);
      }
    }
    if (events.size() > 0) {
      exchange.writeEvents(events.toByteArray());
    }
  }

  private static void writeOutput(JsonGenerator json, Output output) throws IOException {
    json.writeStartObject();
    json.writeStringField("id", output.getId());
    json.writeNumberField("time_millis", output.timeMillis());
    json.writeStringField("module", output.module());
    json.writeStringField("key", output.key());
    json.writeNumberField("generation", output.generation());
    json.writeBinaryField("payload_base64", output.payload());
    json.writeEndObject();
    json.flush();
  }
}
