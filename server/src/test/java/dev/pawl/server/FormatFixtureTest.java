package dev.pawl.server;

import static dev.pawl.server.FormatFixture.EMPTY_KEY;
import static dev.pawl.server.FormatFixture.FLUSHED;
import static dev.pawl.server.FormatFixture.LOGGED;
import static dev.pawl.server.FormatFixture.MODULE;
import static dev.pawl.server.FormatFixture.OTHER_TENANT;
import static dev.pawl.server.FormatFixture.SCRIPT_MODULE;
import static dev.pawl.server.FormatFixture.SHARED_KEY;
import static dev.pawl.server.FormatFixture.STREAM;
import static dev.pawl.server.FormatFixture.TENANT;
import static dev.pawl.server.FormatFixture.createLargePayload;
import static dev.pawl.server.FormatFixture.createMessage;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.pawl.client.Admin;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Message;
import dev.pawl.client.NamedSource;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.server.local.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens the stored data directory of each supported format, and reads all of it as a client. */
@Timeout(300)
@Tag("slow")
class FormatFixtureTest {
  /** Version 2 appends "+v2" when it first meets an instance of version 1. */
  private static final Map<String, String> STATES_BY_KEY =
      Map.of(
          "flushed-small",
          "flushed+v2",
          "flushed-large",
          createLargePayload(FLUSHED) + "+v2",
          "flushed-batch",
          "flushed+v2",
          "logged-small",
          "logged",
          "logged-large",
          createLargePayload(LOGGED),
          "logged-batch",
          "logged",
          SHARED_KEY,
          createLargePayload(FLUSHED) + "+v2" + createLargePayload(LOGGED));

  @TempDir Path directory;
  private PawlClient client;
  private Admin admin;
  private int streamId;

  @ParameterizedTest
  @CsvSource({
    "format-1.zip, 1, 1, false",
    "format-1.zip, 1, 1, true",
    "format-2.zip, 2, 2, false",
    "cluster-version-3.zip, 2, 3, false",
    "release-0.2.0.zip, 2, 3, false",
    "release-0.2.0.zip, 2, 3, true",
    "release-0.3.0.zip, 2, 5, false"
  })
  void readsEverythingThatWasStored(
      String archive, int formatVersion, int clusterVersion, boolean isUpgraded)
      throws IOException {
    FormatFixture.extractArchive(archive, directory);
    checkOnlyFirstPhaseIsFlushed();
    if (isUpgraded) {
      upgradeCluster();
    }
    try (FixtureNode node = new FixtureNode(directory);
        PawlClient operator = node.connect(FixtureNode.OPERATOR_TOKEN)) {
      client = operator;
      admin = client.getAdmin();
      streamId = client.findStream(TENANT, STREAM).id();
      checkTenants(node);
      checkSourceMarks(FLUSHED);
      checkSourceMarks(LOGGED);
      checkInstances();
      checkOutputs();
      checkDeadLetters(formatVersion);
      if (clusterVersion >= 3) {
        checkScriptInstances(clusterVersion == 3 ? 3 : 4);
      }
      if (clusterVersion >= 5) {
        SlicesFixture.checkStream(client);
      }
      checkTimersFire(node);
      checkModuleVersions();
    }
  }

  /** Returns once the store has no binary left, so that the next start reads rows without them. */
  private void upgradeCluster() throws IOException {
    try (FixtureNode node = new FixtureNode(directory);
        PawlClient operator = node.connect(FixtureNode.OPERATOR_TOKEN)) {
      operator.getAdmin().upgradeCluster(false);
      assertThat(
              Polling.waitUntil(
                  Duration.ofMinutes(1), () -> node.getCatalog().getBinaries().isEmpty()))
          .isTrue();
      operator.getAdmin().createTenant("after-the-upgrade");
      assertThat(
              Polling.waitUntil(
                  Duration.ofMinutes(1), () -> readStateFiles().contains("after-the-upgrade")))
          .isTrue();
      operator.getAdmin().removeTenant("after-the-upgrade", /* discardsUnread= */ true);
    }
  }

  private void checkOnlyFirstPhaseIsFlushed() throws IOException {
    assertThat(readStateFiles())
        .contains("flushed-small", "flushed-large", "flushed-batch")
        .doesNotContain(LOGGED);
  }

  private String readStateFiles() throws IOException {
    StringBuilder content = new StringBuilder();
    for (Path file : FormatFixture.listFiles(directory.resolve("data/state"))) {
      try {
        content.append(Files.readString(file, ISO_8859_1));
      } catch (NoSuchFileException _) {
        // A merge of the running node has replaced it.
      }
    }
    return content.toString();
  }

  private void checkTenants(FixtureNode node) throws IOException {
    assertThat(admin.listTenants())
        .extracting(Tenant::name, Tenant::quotas)
        .containsExactlyInAnyOrder(
            tuple(TENANT, FormatFixture.QUOTAS),
            tuple(FormatFixture.OTHER_TENANT, FormatFixture.QUOTAS));
    assertThat(admin.listTokens(TENANT))
        .as("a read token, which could commit in version 1")
        .extracting(Token::role)
        .containsExactly(Principal.Role.CONSUME);
    try (PawlClient reader =
        node.connect(Files.readString(directory.resolve(FormatFixture.TOKEN_FILE)))) {
      assertThat(reader.getAdmin().listTenants()).extracting(Tenant::name).containsExactly(TENANT);
      assertThatThrownBy(
              () ->
                  reader.getAdmin().removeStream(TENANT, STREAM, false, /* discardsUnread= */ true))
          .isInstanceOfSatisfying(
              PawlException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED));
    }
  }

  private void checkSourceMarks(String phase) {
    try (Producer producer = client.createProducer()) {
      NamedSource source = producer.openSource(streamId, phase);
      assertThat(source.getMarks())
          .extracting(SourceMark::sequence, SourceMark::checksum)
          .contains(tuple(3L, 103));
      assertThat(source.send(0, 100, createMessage(phase + "-small", phase)).join().status())
          .isEqualTo(SendStatus.DUPLICATE);

      // The key's claim refuses another batch, and an ephemeral mark deduplicates the same one.
      List<Message> otherBatch = List.of(createMessage("other", "other"));
      assertThat(producer.sendIdempotent(streamId, phase, otherBatch).join())
          .extracting(result -> result.failure().code())
          .containsExactly(ErrorCode.SOURCE_MISMATCH);
      assertThat(producer.sendIdempotent(streamId, phase, FormatFixture.createBatch(phase)).join())
          .extracting(SendResult::status)
          .containsExactly(SendStatus.DUPLICATE);
    }
  }

  private void checkInstances() {
    Map<String, String> statesByKey = new HashMap<>();
    admin.forEachInstance(
        TENANT,
        STREAM,
        MODULE,
        instance -> {
          statesByKey.put(instance.key(), new String(instance.state(), UTF_8));
          assertThat(instance.moduleVersion()).isEqualTo(2);
          assertThat(instance.timers())
              .containsExactly(new Timer(7, FormatFixture.TIMER_DEADLINE_MILLIS));
        });
    assertThat(statesByKey).isEqualTo(STATES_BY_KEY);
  }

  private void checkScriptInstances(int requiredClusterVersion) {
    assertThat(admin.describeStream(OTHER_TENANT, STREAM).getRequiredClusterVersion())
        .isEqualTo(requiredClusterVersion);
    assertThat(admin.getInstance(OTHER_TENANT, STREAM, SCRIPT_MODULE, EMPTY_KEY).state()).isEmpty();
    FormatFixture.sendToScript(client, SHARED_KEY, "+second");
    Replay replay = admin.replayInstance(OTHER_TENANT, STREAM, SCRIPT_MODULE, SHARED_KEY);
    assertThat(replay).extracting(Replay::isMatch, Replay::stepCount).containsExactly(true, 2L);
    assertThat(replay.storedState()).asString(UTF_8).isEqualTo("{\"text\":\"first+second\"}");
  }

  private void checkOutputs() {
    ConsumerOptions options = ConsumerOptions.of(streamId).withStopAtEnd(true);
    assertThat(readOutputs(options))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(listOutputs(FLUSHED).stream(), listOutputs(LOGGED).stream()).toList());
    assertThat(readOutputs(options.withSubscription(FormatFixture.SUBSCRIPTION)))
        .containsExactlyInAnyOrderElementsOf(listOutputs(LOGGED));
  }

  private void checkDeadLetters(int formatVersion) {
    // Since format 2, recorded time advances while the generator's wall clock stands still.
    long startMillis = FormatFixture.CREATED_AT_MILLIS;
    long endMillis = startMillis + (formatVersion == 1 ? 0 : 60_000);
    assertThat(admin.listDeadLetters(TENANT, STREAM, null).deadLetters())
        .allSatisfy(deadLetter -> assertThat(deadLetter.reason()).contains("unreachable"))
        .allSatisfy(
            deadLetter -> assertThat(deadLetter.timeMillis()).isBetween(startMillis, endMillis))
        .extracting(DeadLetter::key, DeadLetter::moduleVersion)
        .containsExactly(tuple(SHARED_KEY, 1), tuple(SHARED_KEY, 2));
  }

  private void checkTimersFire(FixtureNode node) {
    node.setEpochMillis(FormatFixture.TIMER_DEADLINE_MILLIS + 1);
    List<String> keys = new ArrayList<>();
    try (OutputConsumer consumer = client.createConsumer(ConsumerOptions.of(streamId))) {
      while (keys.size() < STATES_BY_KEY.size()) {
        consumer.poll(Duration.ofSeconds(1)).stream()
            .filter(output -> new String(output.payload(), UTF_8).equals("timer"))
            .map(Output::key)
            .forEach(keys::add);
      }
    }
    assertThat(keys).containsExactlyInAnyOrderElementsOf(STATES_BY_KEY.keySet());
  }

  private void checkModuleVersions() {
    assertThat(admin.getModule(TENANT, STREAM, MODULE).versions())
        .extracting(ModuleDefinition.Version::number, ModuleDefinition.Version::layout)
        .containsExactly(tuple(1, 1), tuple(2, 2));
    assertThat(admin.replayInstance(TENANT, STREAM, MODULE, SHARED_KEY).isMatch()).isTrue();
    admin.rollBackModule(TENANT, STREAM, MODULE, 1);
    assertThat(admin.getUsage(TENANT, STREAM).failedUpgradeCount()).isEqualTo(STATES_BY_KEY.size());
    String script = "export const stateVersion = 2; export function onMessage() {}";
    admin.deployModule(TENANT, STREAM, MODULE, script.getBytes(UTF_8), false);
    Instance instance = admin.getInstance(TENANT, STREAM, MODULE, "logged-small");
    assertThat(instance.state()).asString(UTF_8).isEqualTo("logged");
    assertThat(instance.moduleVersion()).isEqualTo(4);
  }

  private List<String> readOutputs(ConsumerOptions options) {
    try (OutputConsumer consumer = client.createConsumer(options)) {
      return FormatFixture.readOutputs(consumer).stream()
          .map(output -> output.key() + "=" + new String(output.payload(), UTF_8))
          .toList();
    }
  }

  private static List<String> listOutputs(String phase) {
    return List.of(
        phase + "-small=" + phase,
        phase + "-batch=" + phase,
        phase + "-large=" + createLargePayload(phase),
        SHARED_KEY + "=" + createLargePayload(phase));
  }
}
