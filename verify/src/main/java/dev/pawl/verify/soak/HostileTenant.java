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
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Frames;
import dev.pawl.protocol.Limits;
import dev.pawl.protocol.NodeRequest.Hello;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.WireWriter;
import dev.pawl.sandbox.InvalidModuleException;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.config.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Performs one random {@link Abuse} after another, each in a stream of its own, on one thread. */
final class HostileTenant {
  private static final String MODULE = "m";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_EPISODE_MILLIS = 20_000;
  private static final int PAUSE_MILLIS = 100;

  /** Makes consumers discard what they read, so that this process does not hold it. */
  private static final PageBudget NO_MEMORY = (_, _) -> false;

  private final String tenant;
  private final ClientOptions options;
  private final SplittableRandom random;
  private final Consumer<ErrorCode> onRefusal;
  private int version;

  HostileTenant(
      String tenant,
      ClientOptions options,
      SplittableRandom random,
      Consumer<ErrorCode> onRefusal) {
    this.tenant = tenant;
    this.options = options.withTimeout(TIMEOUT);
    this.random = random;
    this.onRefusal = onRefusal;
  }

  void runUntil(BooleanSupplier isDone) throws InterruptedException, InvalidModuleException {
    while (!isDone.getAsBoolean()) {
      Abuse abuse = Abuse.values()[random.nextInt(Abuse.values().length)];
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
          }
        } finally {
          producer.abort();
          if (removesStream) {
            client.getAdmin().removeStream(tenant, abuse.name(), /* discardsForwarded= */ true);
          }
        }
      } catch (PawlException e) {
        onRefusal.accept(e.getCode());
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
              .mapToObj(_ -> client.call(Frames.CATALOG_GROUP, new ListStreams(tenant)))
              .toList()
              .forEach(PawlClient::await);
      case STALLED_FRAMES -> stallFrames();
      default -> send(producer, streamId, 100, 0);
    }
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
    for (var result :
        producer
            .sendBatch(streamId, keys.stream().map(key -> Message.of(key, payload)).toList())
            .join()) {
      Failure failure = result.failure();
      if (failure != null) {
        throw failure.toException();
      }
    }
    return keys;
  }

  /** Announces frames of the largest size, and sends none of their bytes. */
  private void stallFrames() throws IOException, InterruptedException {
    byte[] hello =
        Frames.encodeCall(1, Frames.NO_GROUP, new Hello(Frames.PROTOCOL_VERSION, options.token()));
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int count = 0; count < 10; count++) {
        Address address =
            Address.parse(options.addresses().get(random.nextInt(options.addresses().size())));
        Socket socket = new Socket(address.host(), address.port());
        sockets.add(socket);
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        socket
            .getOutputStream()
            .write(
                new WireWriter()
                    .writeInt(hello.length)
                    .writeRaw(hello, 0, hello.length)
                    .toByteArray());
        DataInputStream input = new DataInputStream(socket.getInputStream());
        input.skipNBytes(Integer.reverseBytes(input.readInt()));
        socket
            .getOutputStream()
            .write(new WireWriter().writeInt(Limits.MAX_CLIENT_FRAME_BYTES).toByteArray());
      }
      Thread.sleep(TIMEOUT.dividedBy(2));
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
