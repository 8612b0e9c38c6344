package dev.pawl.verify.soak;

import dev.pawl.client.Admin;
import dev.pawl.client.ClientOptions;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Message;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PageBudget;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import dev.pawl.client.SendResult;
import dev.pawl.client.StreamMessage;
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.server.config.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Performs one {@link Abuse} after another, each in a stream of its own, on one thread. */
final class HostileTenant {
  private static final String MODULE = "m";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_EPISODE_MILLIS = 20_000;
  private static final int PAUSE_MILLIS = 100;

  /** Makes consumers discard what they read, so that this process does not hold it. */
  private static final PageBudget NO_MEMORY = (_, _) -> false;

  private final String tenant;
  private final ClientOptions options;
  private final SocketAbuses sockets;
  private final SplittableRandom random;
  private final Consumer<ErrorCode> onRefusal;
  private final AtomicInteger stepCount = new AtomicInteger();
  private int version;

  HostileTenant(
      String tenant,
      ClientOptions options,
      List<Address> httpAddresses,
      SplittableRandom random,
      Consumer<ErrorCode> onRefusal) {
    this.tenant = tenant;
    this.options = options.withTimeout(TIMEOUT);
    sockets = new SocketAbuses(tenant, options, httpAddresses, random);
    this.random = random;
    this.onRefusal = onRefusal;
  }

  /** Returns how many steps have ended, also by a refusal. */
  int getStepCount() {
    return stepCount.get();
  }

  /** Starts with {@code firstAbuse}, and continues with random ones of {@code abuses}. */
  void runUntil(Abuse firstAbuse, List<Abuse> abuses, BooleanSupplier isDone)
      throws InterruptedException, InvalidModuleException {
    for (Abuse abuse = firstAbuse;
        !isDone.getAsBoolean();
        abuse = abuses.get(random.nextInt(abuses.size()))) {
      long endNanos =
          System.nanoTime() + Duration.ofMillis(random.nextInt(MAX_EPISODE_MILLIS)).toNanos();
      boolean removesStream = random.nextInt(4) == 0;
      try (PawlClient client = PawlClient.connect(options)) {
        Producer producer =
            client.createProducer(ProducerOptions.DEFAULT.withDeliveryTimeout(TIMEOUT));
        try {
          deploy(client.getAdmin(), abuse);
          while (System.nanoTime() - endNanos < 0 && !isDone.getAsBoolean()) {
            runStep(client, producer, abuse);
            stepCount.incrementAndGet();
          }
        } finally {
          producer.abort();
          sockets.closeAll();
          if (removesStream) {
            client
                .getAdmin()
                .removeStream(
                    tenant,
                    abuse.name(),
                    /* discardsForwarded= */ true,
                    /* discardsUnread= */ true);
          }
        }
      } catch (PawlException e) {
        onRefusal.accept(e.getCode());
        stepCount.incrementAndGet();
        Thread.sleep(PAUSE_MILLIS);
      } catch (IOException _) {
        // A node has closed a stalled connection.
      }
    }
  }

  private void runStep(PawlClient client, Producer producer, Abuse abuse)
      throws IOException, InterruptedException, InvalidModuleException {
    Admin admin = client.getAdmin();
    int streamId = client.findStream(tenant, abuse.name()).id();
    switch (abuse) {
      case LARGE_MESSAGES -> send(producer, streamId, 4, Limits.MAX_PAYLOAD_BYTES);
      case LARGE_OUTPUTS -> send(producer, streamId, 4, 0);
      case LARGE_MODULES -> deploy(admin, abuse);
      case MANY_MODULES -> {
        byte[] wasm = WatCompiler.compile(abuse.createWat(0));
        for (int count = 1; count < Limits.MAX_MODULES_PER_STREAM; count++) {
          admin.deployModule(tenant, abuse.name(), MODULE + count, wasm, false);
        }
        send(producer, streamId, 1, 0);
      }
      case NATIVE_CODE -> {
        send(producer, streamId, 100, 0);
        deploy(admin, abuse);
      }
      case GROWING_UPGRADES -> {
        send(producer, streamId, 100, 0);
        deploy(admin, abuse);
        admin.listInstances(tenant, abuse.name(), MODULE, null);
      }
      case EVICTIONS -> {
        for (String key : send(producer, streamId, 100, 0)) {
          admin.changeInstance(tenant, abuse.name(), MODULE, key, Change.EVICT, null);
        }
      }
      case CONSUMERS -> {
        List<OutputConsumer> consumers =
            IntStream.range(0, 100)
                .mapToObj(
                    _ -> client.createConsumer(ConsumerOptions.of(streamId).withBudget(NO_MEMORY)))
                .toList();
        try {
          send(producer, streamId, 10, 0);
        } finally {
          consumers.forEach(OutputConsumer::close);
        }
      }
      case OPEN_CALLS ->
          IntStream.range(0, 2_000)
              .mapToObj(_ -> client.call(Routing.CATALOG_GROUP, new ListStreams(tenant)))
              .toList()
              .forEach(PawlClient::await);
      case LARGE_CONFIGURATIONS ->
          admin.setModuleConfig(tenant, abuse.name(), MODULE, createConfig());
      case MANY_CONFIGURATIONS -> {
        byte[] wasm = WatCompiler.compile(abuse.createWat(0));
        for (int count = 0; count < 8; count++) {
          admin.deployVersion(tenant, "c" + version++, MODULE, wasm, false, createConfig());
        }
      }
      case STREAMS -> {
        String stream = "s" + version++;
        admin.deployModule(tenant, stream, MODULE, WatCompiler.compile(abuse.createWat(0)), false);
        producer.openSource(client.findStream(tenant, stream).id(), "source");
      }
      case SOURCES ->
          IntStream.range(0, 20)
              .mapToObj(_ -> producer.openSourceAsync(streamId, "%0100d".formatted(version++)))
              .toList()
              .forEach(PawlClient::await);
      case SEQUENCES ->
          requireAcknowledged(
              producer
                  .sendBatch(
                      random
                          .ints(2_000, 0, Integer.MAX_VALUE)
                          .mapToObj(
                              number ->
                                  new StreamMessage(
                                      streamId,
                                      number,
                                      Message.of("k" + number % 50_000, Bytes.EMPTY)))
                          .toList())
                  .join());
      case TOKENS -> admin.createToken(tenant, Principal.Role.READ);
      case REPLAYS -> {
        requireAcknowledged(
            producer
                .sendBatch(streamId, Collections.nCopies(50, Message.of("k", new byte[10_000])))
                .join());
        admin.replayInstance(tenant, abuse.name(), MODULE, "k");
      }
      case UNREAD_HTTP_RESPONSES, UNREAD_EVENT_STREAMS -> {
        send(producer, streamId, 30, 0);
        sockets.openSockets(abuse, MODULE);
      }
      case STALLED_FRAMES,
          IDLE_CONNECTIONS,
          IDLE_HTTP_CONNECTIONS,
          STALLED_HTTP_BODIES,
          IDLE_EVENT_STREAMS ->
          sockets.openSockets(abuse, MODULE);
      default -> send(producer, streamId, 100, 0);
    }
  }

  private byte[] createConfig() {
    byte[] config = new byte[Limits.MAX_CONFIG_BYTES];
    random.nextBytes(config);
    return config;
  }

  private void deploy(Admin admin, Abuse abuse) throws InvalidModuleException {
    admin.deployModule(
        tenant, abuse.name(), MODULE, WatCompiler.compile(abuse.createWat(version++)), false);
  }

  /** Sends to new, long keys and returns them, or throws the first refusal. */
  private List<String> send(Producer producer, int streamId, int count, int payloadBytes) {
    List<String> keys =
        random.longs(count, 0, Long.MAX_VALUE).mapToObj("%01000d"::formatted).toList();
    byte[] payload = new byte[payloadBytes];
    requireAcknowledged(
        producer
            .sendBatch(streamId, keys.stream().map(key -> Message.of(key, payload)).toList())
            .join());
    return keys;
  }

  private static void requireAcknowledged(List<SendResult> results) {
    for (SendResult result : results) {
      Failure failure = result.failure();
      if (failure != null) {
        throw failure.toException();
      }
    }
  }
}
