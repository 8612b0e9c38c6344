package dev.pawl.server;

import static dev.pawl.server.FormatFixture.EMPTY_KEY;
import static dev.pawl.server.FormatFixture.FLUSHED;
import static dev.pawl.server.FormatFixture.LOGGED;
import static dev.pawl.server.FormatFixture.MODULE;
import static dev.pawl.server.FormatFixture.OTHER_TENANT;
import static dev.pawl.server.FormatFixture.SCRIPT_MODULE;
import static dev.pawl.server.FormatFixture.SHARED_KEY;
import static dev.pawl.server.FormatFixture.STREAM;
import static dev.pawl.server.FormatFixture.SUBSCRIPTION;
import static dev.pawl.server.FormatFixture.TENANT;
import static dev.pawl.server.FormatFixture.createMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.Admin;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Message;
import dev.pawl.client.NamedSource;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.Principal;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes {@code target/format.zip}, the {@link FormatFixture} in the current format. It runs only
 * when it is named with {@code -Dtest}.
 */
class FormatFixtureGenerator {
  private static final int PARTITION_COUNT = 2;

  /** Longer than the store's commit delay, and shorter than the interval between flushes. */
  private static final Duration STORE_COMMIT_TIME = Duration.ofSeconds(4);

  private static final String SCRIPT =
      """
      export function onMessage(message, { state }) {
        if (message.text()) state.text = (state.text ?? "") + message.text();
      }
      """;

  /**
   * Appends a payload to the state, emits it and sets timer 7, or traps if it is empty. The timer
   * emits "timer", and an upgrade appends the module's version.
   */
  private static String createWat(int version) {
    return """
      (module
        (import "pawl" "input_size" (func $input_size (result i32)))
        (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
        (import "pawl" "state_size" (func $state_size (result i32)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
        (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1)
        (data (i32.const 0) "timer+v%d")
        (func $append (param $address i32) (param $length i32) (local $offset i32)
          (local.set $offset (call $state_size))
          (call $state_resize (i32.add (local.get $offset) (local.get $length)))
          (call $state_write (local.get $offset) (local.get $address) (local.get $length)))
        (func (export "on_message")
          (if (i32.eqz (call $input_size)) (then unreachable))
          (call $input_read (i32.const 16) (i32.const 0) (call $input_size))
          (call $append (i32.const 16) (call $input_size))
          (call $emit (i32.const 16) (call $input_size))
          (call $timer_set (i32.const 7) (i64.const %d)))
        (func (export "on_timer") (param i32) (call $emit (i32.const 0) (i32.const 5)))
        (func (export "state_version") (result i32) (i32.const %1$d))
        (func (export "on_upgrade") (param i32) (call $append (i32.const 5) (i32.const 3))))
      """
        .formatted(version, FormatFixture.TIMER_DEADLINE_MILLIS);
  }

  @Test
  void generateFixture(@TempDir Path directory) throws Exception {
    try (FixtureNode node = new FixtureNode(directory)) {
      NodeSpec spec = new NodeSpec(1, AddressProxy.ADVERTISED_ADDRESS, "");
      PawlClient.callOnce(
          node.getClientOptions(FixtureNode.OPERATOR_TOKEN),
          new InitCluster(List.of(spec), PARTITION_COUNT));
      try (PawlClient client = node.connect(FixtureNode.OPERATOR_TOKEN)) {
        writeData(client, directory);
      }
    }
    writeArchive(directory, Path.of("target", "format.zip"));
  }

  private static void writeData(PawlClient client, Path directory) throws Exception {
    Admin admin = client.getAdmin();
    admin.createTenant(TENANT);
    admin.createTenant(FormatFixture.OTHER_TENANT);
    admin.setQuotas(TENANT, FormatFixture.QUOTAS);
    admin.setQuotas(FormatFixture.OTHER_TENANT, FormatFixture.QUOTAS);
    Files.writeString(
        directory.resolve(FormatFixture.TOKEN_FILE),
        admin.createToken(TENANT, Principal.Role.CONSUME).secret());
    deployVersion(admin, 1);
    admin.deployModule(OTHER_TENANT, STREAM, SCRIPT_MODULE, SCRIPT.getBytes(UTF_8), false);
    int streamId = client.findStream(TENANT, STREAM).id();
    admin.createSubscription(streamId, SUBSCRIPTION, false);

    SlicesFixture.createStream(admin);

    sendMessages(client, streamId, FLUSHED);
    SlicesFixture.sendMessages(client, 0);
    ConsumerOptions options =
        ConsumerOptions.of(streamId).withSubscription(SUBSCRIPTION).withStopAtEnd(true);
    try (OutputConsumer consumer = client.createConsumer(options)) {
      assertThat(FormatFixture.readOutputs(consumer)).isNotEmpty();
      consumer.commit();
    }
    // A listing flushes each partition that has new instances.
    admin.forEachInstance(TENANT, STREAM, MODULE, _ -> {});
    Thread.sleep(STORE_COMMIT_TIME);

    deployVersion(admin, 2);
    sendMessages(client, streamId, LOGGED);
    sendScriptMessages(client);
    SlicesFixture.sendMessages(client, 1);
  }

  private static void sendScriptMessages(PawlClient client) {
    FormatFixture.sendToScript(client, SHARED_KEY, "first");
    FormatFixture.sendToScript(client, EMPTY_KEY, "first");
    client
        .getAdmin()
        .changeInstance(OTHER_TENANT, STREAM, SCRIPT_MODULE, EMPTY_KEY, Change.RESET, null);
    FormatFixture.sendToScript(client, EMPTY_KEY, "");
  }

  private static void deployVersion(Admin admin, int version) throws InvalidModuleException {
    admin.deployModule(TENANT, STREAM, MODULE, WatCompiler.compile(createWat(version)), false);
  }

  private static void sendMessages(PawlClient client, int streamId, String phase) {
    List<Message> messages =
        List.of(
            createMessage(phase + "-small", phase),
            createMessage(phase + "-large", FormatFixture.createLargePayload(phase)),
            createMessage(SHARED_KEY, FormatFixture.createLargePayload(phase)),
            createMessage(SHARED_KEY, ""));
    try (Producer producer = client.createProducer()) {
      NamedSource source = producer.openSource(streamId, phase);
      for (int sequence = 0; sequence < messages.size(); sequence++) {
        SendResult result = source.send(sequence, 100 + sequence, messages.get(sequence)).join();
        assertThat(result.isAcknowledged()).isTrue();
      }
      assertThat(producer.sendIdempotent(streamId, phase, FormatFixture.createBatch(phase)).join())
          .allMatch(SendResult::isAcknowledged);
    }
  }

  private static void writeArchive(Path directory, Path archivePath) throws IOException {
    Files.deleteIfExists(archivePath);
    try (ZipOutputStream archive =
        new ZipOutputStream(Files.newOutputStream(archivePath, StandardOpenOption.CREATE_NEW))) {
      for (Path file : FormatFixture.listFiles(directory)) {
        String name = directory.relativize(file).toString();
        if (name.equals(FormatFixture.TOKEN_FILE)
            || (name.startsWith("data/") && !name.endsWith(".spare"))) {
          archive.putNextEntry(new ZipEntry(name));
          Files.copy(file, archive);
        }
      }
    }
  }
}
