package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.ClientOptions;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Message;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.values.Limits;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.NodeServer;
import dev.pawl.server.SystemClock;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.local.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class SlowLinkTest {
  private static final int TWO_MEGABITS_IN_BYTES = 250_000;

  private static final String ECHO_WAT =
      """
      (module
        (import "pawl" "input_size" (func $input_size (result i32)))
        (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (memory (export "memory") 16)
        (func (export "on_message")
          (call $state_resize (i32.const 1))
          (call $input_read (i32.const 0) (i32.const 0) (call $input_size))
          (call $emit (i32.const 0) (call $input_size))))
      """;

  private static final String SECRET = "slow-link-test-secret";

  /** Each has a tenant of its own, which replaces {@code @}. */
  private static final String COMMANDS =
      """
      cluster status
      dead-letter discard @/gps --all
      dead-letter list @/gps
      dead-letter resubmit @/gps --all
      instance delete @/gps/echo key
      instance evict @/gps/echo --all
      instance get @/gps/echo key
      instance import @/gps/echo --file FILE
      instance list @/gps/echo
      instance put @/gps/echo key --state-file FILE
      instance rebuild @/gps/echo key
      instance replay @/gps/echo key
      instance reset @/gps/echo key
      key erase @/gps key
      logs @/gps
      module config get @/gps/echo
      module config set @/gps/echo FILE
      module deploy @/gps/distance ../examples/vehicle_distance.wasm
      module list @/gps
      module remove @/gps/echo
      module rollback @/gps/echo 1
      module stats @/gps/echo
      module versions @/gps/echo
      outputs @/gps --subscription default
      send @/gps --file MESSAGES --source second
      source delete @/gps first
      source list @/gps
      stream list @
      stream remove @/gps --discard-unread
      subscription create @/gps audit
      subscription delete @/gps default --discard-unread
      subscription list @/gps
      tenant create @-new
      tenant list
      tenant quota @ --timer-count 7
      tenant remove @ --discard-unread
      tenant usage @
      token create @ --role send
      token list @
      """;

  @TempDir Path directory;
  private SlowLink link;
  private NodeServer node;
  private NodeConfig config;
  private ClientOptions options;

  @BeforeEach
  void startNode() throws Exception {
    int nodePort = Ports.findFreeRange(1);
    link = new SlowLink(nodePort);
    String address = "127.0.0.1:" + link.getPort();
    String properties =
        "node-id=1\naddress=%s\nbind-address=127.0.0.1:%d\ndata-directory=data\ncluster-secret=%s\noperator-token=%s\ncore-count=1\nmemory-mib=512\n"
            .formatted(address, nodePort, SECRET, SECRET);
    config = NodeConfig.read(Files.writeString(directory.resolve("node.properties"), properties));
    options = ClientOptions.of(List.of(address), SECRET);
    node = new NodeServer(config, new SystemClock(), Throwable::printStackTrace);
    node.start();
  }

  @AfterEach
  void stopNode() throws Exception {
    node.close();
    link.close();
  }

  @Test
  void theLargestMessageCrossesASlowDistantLinkOnOneConnection() throws Exception {
    byte[] payload = new byte[Limits.MAX_PAYLOAD_BYTES];
    new Random(1).nextBytes(payload);
    try (PawlClient near = initCluster(1)) {
      createTenant(near, "acme");
    }
    link.setConditions(TWO_MEGABITS_IN_BYTES, Duration.ofSeconds(1));
    int earlierConnectionCount = link.getConnectionCount();

    // The timeout is shorter than the transfer of the output.
    try (PawlClient far = PawlClient.connect(options.withTimeout(Duration.ofSeconds(4)));
        Producer producer = far.createProducer()) {
      int streamId = far.findStream("acme", "gps").id();
      assertThat(producer.createSource(streamId).send("key", payload).join().status())
          .isEqualTo(SendStatus.APPLIED);
      try (OutputConsumer consumer =
          far.createConsumer(ConsumerOptions.of(streamId).withStopAtEnd(true))) {
        assertThat(consumer.poll(Duration.ofSeconds(60)).getFirst().payload()).isEqualTo(payload);
      }
    }
    assertThat(link.getConnectionCount()).isEqualTo(earlierConnectionCount + 1);
  }

  @Test
  void commandsSucceedOverASlowDistantLink() throws Exception {
    List<String> commands = COMMANDS.lines().toList();
    Path file =
        Files.writeString(
            directory.resolve("row.json"), "{\"key\": \"key\", \"state_base64\": \"AA==\"}\n");
    Path messages =
        Files.writeString(
            directory.resolve("messages.json"), "{\"key\": \"key\", \"payload\": 1}\n");
    try (PawlClient near = initCluster(63);
        Producer producer = near.createProducer()) {
      for (int index = 0; index < commands.size(); index++) {
        producer
            .openSource(createTenant(near, "t" + index), "first")
            .send(0, 0, Message.of("key", new byte[1]))
            .join();
      }
    }
    link.setConditions(TWO_MEGABITS_IN_BYTES, Duration.ofSeconds(1));

    List<CompletableFuture<CommandResult>> results = new ArrayList<>();
    for (String command : commands) {
      String line =
          command
              .replace("@", "t" + results.size())
              .replace("FILE", file.toString())
              .replace("MESSAGES", messages.toString());
      results.add(
          CompletableFuture.supplyAsync(() -> timeCommand(line), Thread::startVirtualThread));
    }
    assertThat(results).map(CompletableFuture::join).allSatisfy(CommandResult::assertSuccess);
  }

  private CommandResult timeCommand(String line) {
    long startNanos = System.nanoTime();
    CommandResult result =
        CommandResult.execute(
            "%s --address %s --token %s".formatted(line, config.address(), SECRET).split(" "));
    System.out.printf("%5.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, line);
    return result;
  }

  private PawlClient initCluster(int partitionCount) {
    PawlClient.callOnce(options, new InitCluster(List.of(config.toSpec()), partitionCount));
    return PawlClient.connect(options);
  }

  /** Returns the id of the tenant's stream. */
  private static int createTenant(PawlClient client, String tenant) throws Exception {
    client.getAdmin().createTenant(tenant);
    client.getAdmin().deployModule(tenant, "gps", "echo", WatCompiler.compile(ECHO_WAT), false);
    return client.findStream(tenant, "gps").id();
  }
}
