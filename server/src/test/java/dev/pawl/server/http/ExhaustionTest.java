package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.Admin;
import dev.pawl.client.ClientOptions;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Message;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.NodeRequest.Hello;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.local.Polling;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A tenant with the default quotas asks for more memory than the nodes have, and none exits. */
@Tag("slow")
class ExhaustionTest extends HttpTestBase {
  private static final String TENANT = "hostile";
  private static final Duration TIMEOUT = Duration.ofSeconds(150);
  private static final String EMIT_MEBIBYTE = "(call $emit (i32.const 0) (i32.const 1048576))";

  private static Caller neighbor;

  private final List<Socket> sockets = new ArrayList<>();
  private PawlClient client;
  private Admin admin;
  private String token;

  @BeforeAll
  static void createNeighbor() throws Exception {
    neighbor = createTenant("neighbor");
  }

  @BeforeEach
  void connect() throws Exception {
    operator.callSuccessfully("PUT", "/v1/tenants/" + TENANT, "");
    token = createToken(TENANT, "admin").get("secret").asText();
    client =
        PawlClient.connect(
            ClientOptions.of(cluster.getClientOptions().addresses(), token).withTimeout(TIMEOUT));
    admin = client.getAdmin();
  }

  @AfterEach
  void checkClusterAndRemoveTenant() throws Exception {
    neighbor.callSuccessfully("POST", "/messages", createBatch(50));
    assertThat(cluster.getNodeIds()).allMatch(id -> cluster.findProcess(id).isPresent());
    closeSockets();
    client.close();
    try (PawlClient operatorClient = cluster.connect()) {
      operatorClient.getAdmin().removeTenant(TENANT, /* discardsUnread= */ true);
    }
  }

  @Test
  void stalledFramesHoldOneShare() throws Exception {
    byte[] hello =
        Frames.encodeCall(1, Frames.NO_GROUP, new Hello(Frames.PROTOCOL_VERSION, token, null));
    for (int count = 0; count < 85; count++) {
      Socket socket = openSocket(cluster.getConfig(1).address().port());
      socket
          .getOutputStream()
          .write(
              new WireWriter()
                  .writeInt(hello.length)
                  .writeRaw(hello, 0, hello.length)
                  .toByteArray());
      socket.getInputStream().readNBytes(Bytes.getInt(socket.getInputStream().readNBytes(4), 0));
      socket
          .getOutputStream()
          .write(new WireWriter().writeInt(Limits.MAX_CLIENT_FRAME_BYTES).toByteArray());
    }
    waitUntilPoolHolds("frame_bytes", used -> used >= Limits.MAX_CLIENT_FRAME_BYTES);
    neighbor.callSuccessfully("POST", "/messages", createBatch(50));
    assertThat(readPool("used", "frame_bytes")).isLessThan(readPool("capacity", "frame_bytes") / 2);

    closeSockets();
    waitUntilPoolHolds("frame_bytes", used -> used == 0);
  }

  @Test
  void timersBeyondTheHeapSurviveRestart() throws Exception {
    int streamId =
        deploy(
            "",
            repeat(
                64,
                "(call $timer_set (local.get $i) (i64.add (i64.const 9000000000000) (i64.extend_i32_u (local.get $i))))"));
    send(streamId, 9_500, index -> "%01000d".formatted(index));

    restartCluster();

    assertThat(admin.getUsage(TENANT, "s").timerCount()).isEqualTo(608_000);
  }

  @Test
  void emptyOutputsBeyondTheHeapSurviveRestart() throws Exception {
    int streamId = deploy("", repeat(256, "(call $emit (i32.const 0) (i32.const 0))"));
    for (int batch = 0; batch < 40; batch++) {
      send(streamId, 400, Integer::toString);
    }

    restartCluster();

    assertThat(admin.getUsage(TENANT, "s").backlogBytes()).isGreaterThan(40 * 400 * 256 * 96L);
  }

  @Test
  void largeOutputReachesEveryConsumerInTurn() throws Exception {
    int streamId = deploy("", EMIT_MEBIBYTE);
    List<OutputConsumer> consumers = new ArrayList<>();
    for (int count = 0; count < 1_500; count++) {
      consumers.add(client.createConsumer(ConsumerOptions.of(streamId)));
    }
    consumers.forEach(OutputConsumer::checkStart);
    consumers.forEach(consumer -> consumer.poll(Duration.ZERO));

    send(streamId, 1, Integer::toString);

    while (!consumers.isEmpty()) {
      consumers.removeIf(consumer -> !consumer.poll(Duration.ZERO).isEmpty());
      Thread.sleep(10);
    }
    waitUntilPoolHolds("reply_bytes", used -> used == 0);
  }

  @Test
  void unreadEventStreamsOfLargeOutputsAreRefusedAtTheShare() throws Exception {
    send(deploy("", EMIT_MEBIBYTE), 60, Integer::toString);
    String request =
        "GET /v1/tenants/%s/streams/s/outputs HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
            .formatted(TENANT, token);
    String status;
    do {
      Socket socket = openSocket(URI.create(operator.getNodeUrl()).getPort());
      socket.getOutputStream().write(request.getBytes(UTF_8));
      status = new String(socket.getInputStream().readNBytes(12), UTF_8);
    } while (status.equals("HTTP/1.1 200"));

    assertThat(status).isEqualTo("HTTP/1.1 429");
    assertThat(sockets).hasSizeGreaterThan(2);
  }

  @Test
  void modulesWithLargeTablesAreRefusedAtTheShare() throws Exception {
    long usedBefore = readPool("used", "module_bytes");
    String declarations =
        "(table 3000000 funcref) (data (i32.const 0) \"" + "x".repeat(1 << 20) + "\")";

    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 16; index++) {
                deploy("m" + index, declarations, "(drop (i32.const " + index + "))");
              }
            })
        .hasMessageContaining("pool module_bytes");

    admin.removeStream(TENANT, "s", false, /* discardsUnread= */ true);
    waitUntilPoolHolds("module_bytes", used -> used <= usedBefore);
  }

  @Test
  void openCatalogCallsHoldOneShare() throws Exception {
    var calls =
        IntStream.range(0, 20_000)
            .mapToObj(_ -> client.call(Routing.CATALOG_GROUP, new ListStreams(TENANT)))
            .toList();

    for (int nodeId : cluster.getNodeIds()) {
      assertThat(readPool(nodeId, "used", "catalog_calls"))
          .isLessThanOrEqualTo(readPool("capacity", "catalog_calls") / 2);
    }
    neighbor.callSuccessfully("POST", "/messages", MESSAGE);
    assertThat(calls).allMatch(call -> call.join().streams().isEmpty());
  }

  private static String repeat(int count, String instructions) {
    return "(local $i i32) (loop $next %s (br_if $next (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const %d))))"
        .formatted(instructions, count);
  }

  private int deploy(String declarations, String body) throws Exception {
    return deploy("m", declarations, body);
  }

  private int deploy(String module, String declarations, String body) throws Exception {
    String wat =
        """
        (module
          (import "pawl" "emit" (func $emit (param i32 i32)))
          (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
          (memory (export "memory") 17)
          %s
          (func (export "on_message") %s))
        """
            .formatted(declarations, body);
    admin.deployModule(TENANT, "s", module, WatCompiler.compile(wat), false);
    return client.findStream(TENANT, "s").id();
  }

  private void send(int streamId, int count, IntFunction<String> createKey) {
    try (Producer producer = client.createProducer()) {
      List<Message> messages =
          IntStream.range(0, count)
              .mapToObj(index -> Message.of(createKey.apply(index), Bytes.EMPTY))
              .toList();
      assertThat(producer.sendBatch(streamId, messages).join())
          .allMatch(result -> result.failure() == null);
    }
  }

  private static void restartCluster() throws IOException {
    assertThat(cluster.getNodeIds()).allMatch(id -> cluster.findProcess(id).isPresent());
    cluster.killAll();
    cluster.startAll();
    cluster.waitUntilReady();
  }

  private Socket openSocket(int port) throws IOException {
    sockets.add(new Socket(URI.create(operator.getNodeUrl()).getHost(), port));
    return sockets.getLast();
  }

  private void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private static void waitUntilPoolHolds(String pool, LongPredicate isExpected) throws IOException {
    assertThat(Polling.waitUntil(TIMEOUT, () -> isExpected.test(readPool("used", pool)))).isTrue();
  }

  private static long readPool(String metric, String pool) {
    return readPool(1, metric, pool);
  }

  private static long readPool(int nodeId, String metric, String pool) {
    try {
      String text =
          new Caller(nodeId, operator.token(), "").callSuccessfully("GET", "/metrics", "");
      return Long.parseLong(
          getSuffixes(text, "pawl_pool_%s{pool=\"%s\"} ".formatted(metric, pool)).getFirst());
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }
}
