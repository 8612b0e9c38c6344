package dev.pawl.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.Admin;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Message;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.Principal;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a {@link FormatFixture} of cluster version 5 stores in addition: a narrow stream in an added
 * partition. Its inputs are compressed, its outputs fill blocks, and its states are sliding
 * windows, whose deltas are edits. It has a webhook, a token and entries in the audit log.
 */
final class SlicesFixture {
  private static final String STREAM = "narrow";
  private static final String MODULE = "window";
  private static final String WEBHOOK_URL = "https://alerts.invalid/pawl";
  private static final int ADDED_PARTITION = 3;
  private static final List<String> KEYS = List.of("a", "b");
  private static final int ROUNDS_PER_PHASE = 30;
  private static final int WINDOW_SIZE = 20;
  private static final String SCRIPT =
      """
      export function onMessage(message, context) {
        const line = message.text().trim();
        context.state = [...(Array.isArray(context.state) ? context.state : []), line].slice(-%d);
        context.emit(line);
      }
      """
          .formatted(WINDOW_SIZE);

  private SlicesFixture() {}

  static void createStream(Admin admin) {
    admin.addPartitions(ADDED_PARTITION);
    admin.deployVersion(
        new DeployModule(FormatFixture.OTHER_TENANT, STREAM, MODULE, SCRIPT.getBytes(UTF_8), false)
            .withSliceCount(1));
    int streamId = admin.describeStream(FormatFixture.OTHER_TENANT, STREAM).id();
    admin.setWebhook(streamId, "alerts", WEBHOOK_URL, false, false);
    admin.createToken(FormatFixture.OTHER_TENANT, Principal.Role.SEND, null, "gateway", STREAM);
  }

  /** Sends the rounds of phase 0, which is flushed, or of phase 1, which stays in the log. */
  static void sendMessages(PawlClient client, int phase) {
    int streamId = client.findStream(FormatFixture.OTHER_TENANT, STREAM).id();
    try (Producer producer = client.createProducer()) {
      for (int round = phase * ROUNDS_PER_PHASE; round < (phase + 1) * ROUNDS_PER_PHASE; round++) {
        String payload = createLine(round) + " ".repeat(1000);
        List<Message> batch =
            KEYS.stream().map(key -> FormatFixture.createMessage(key, payload)).toList();
        assertThat(producer.sendIdempotent(streamId, "round-" + round, batch).join())
            .allMatch(SendResult::isAcknowledged);
      }
    }
    if (phase == 0) {
      client.getAdmin().forEachInstance(FormatFixture.OTHER_TENANT, STREAM, MODULE, _ -> {});
    }
  }

  static void checkStream(PawlClient client) {
    Admin admin = client.getAdmin();
    String tenant = FormatFixture.OTHER_TENANT;
    assertThat(admin.listSlices(tenant, STREAM))
        .extracting(status -> status.slice().partition())
        .containsExactly(ADDED_PARTITION);
    assertThat(admin.describeSubscriptions(client.findStream(tenant, STREAM).id()))
        .extracting(Admin.SubscriptionStatus::webhookUrl)
        .contains(WEBHOOK_URL);
    assertThat(admin.listTokens(tenant))
        .extracting(token -> token.name() + "/" + token.stream())
        .containsExactly("gateway/" + STREAM);
    assertThat(admin.listAuditEntries(tenant))
        .extracting(entry -> entry.change().target())
        .anyMatch(target -> target.endsWith(STREAM + "/" + MODULE));
    List<String> lines =
        IntStream.range(0, 2 * ROUNDS_PER_PHASE).mapToObj(SlicesFixture::createLine).toList();
    String window = String.join("\",\"", lines.subList(lines.size() - WINDOW_SIZE, lines.size()));
    ConsumerOptions options =
        ConsumerOptions.of(client.findStream(tenant, STREAM).id()).withStopAtEnd(true);
    for (String key : KEYS) {
      assertThat(admin.getInstance(tenant, STREAM, MODULE, key).state())
          .asString(UTF_8)
          .isEqualTo("[\"" + window + "\"]");
      assertThat(admin.replayInstance(tenant, STREAM, MODULE, key))
          .matches(replay -> replay.isMatch() && replay.stepCount() == lines.size());
      try (OutputConsumer consumer = client.createConsumer(options)) {
        assertThat(FormatFixture.readOutputs(consumer))
            .filteredOn(output -> output.key().equals(key))
            .extracting(output -> new String(output.payload(), UTF_8))
            .isEqualTo(lines.stream().map(line -> '"' + line + '"').toList());
      }
    }
  }

  private static String createLine(int round) {
    return "report " + Long.toHexString(round * 0x9e3779b97f4a7c15L) + " of round " + round;
  }
}
