package dev.pawl.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.ClientOptions;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.Limits;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.config.NodeConfig;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class SlowLinkTest {
  private static final int TWO_MEGABITS_IN_BYTES = 250_000;

  private static final String ECHO_WAT =
      """
      (module
        (import "pawl" "input_size" (func $input_size (result i32)))
        (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 16)
        (func (export "on_message")
          (call $input_read (i32.const 0) (i32.const 0) (call $input_size))
          (call $emit (i32.const 0) (call $input_size))))
      """;

  @Test
  void theLargestMessageCrossesASlowDistantLinkOnOneConnection(@TempDir Path directory)
      throws Exception {
    int nodePort;
    try (ServerSocket free = new ServerSocket(0)) {
      nodePort = free.getLocalPort();
    }
    byte[] payload = new byte[Limits.MAX_PAYLOAD_BYTES];
    new Random(1).nextBytes(payload);
    try (SlowLink link = new SlowLink(nodePort)) {
      String address = "127.0.0.1:" + link.getPort();
      String secret = "slow-link-test-secret";
      Path file = directory.resolve("node.properties");
      Files.writeString(
          file,
          "node-id=1\naddress=%s\nbind-address=127.0.0.1:%d\ndata-directory=data\ncluster-secret=%s\noperator-token=%s\ncore-count=1\nmemory-mib=512\n"
              .formatted(address, nodePort, secret, secret));
      NodeConfig config = NodeConfig.read(file);
      ClientOptions options = ClientOptions.of(List.of(address), secret);
      try (NodeServer node =
          new NodeServer(config, new SystemClock(), Throwable::printStackTrace)) {
        node.start();
        PawlClient.callOnce(options, new InitCluster(List.of(config.toSpec()), 1));
        try (PawlClient near = PawlClient.connect(options)) {
          near.getAdmin().createTenant("acme");
          near.getAdmin().deployModule("acme", "gps", "echo", WatCompiler.compile(ECHO_WAT), false);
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
            assertThat(consumer.poll(Duration.ofSeconds(60)).getFirst().payload())
                .isEqualTo(payload);
          }
        }

        assertThat(link.getConnectionCount()).isEqualTo(earlierConnectionCount + 1);
      }
    }
  }
}
