package dev.pawl.server;

import static dev.pawl.server.TenantFixture.KEY;
import static dev.pawl.server.TenantFixture.MODULE;
import static dev.pawl.server.TenantFixture.STREAM;
import static dev.pawl.server.TenantFixture.SUBSCRIPTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.Admin;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Cursor;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Removals that would discard data which nobody has received. */
@Tag("slow")
@Timeout(180)
class CheckedRemovalsTest {
  private static final String DEFAULT = Subscription.DEFAULT_NAME;
  private static final int FORWARDED_PAYLOAD_BYTES = 2;

  private static LocalCluster cluster;
  private static PawlClient client;

  /** It has unread outputs and a dead letter. */
  private final TenantFixture tenant = new TenantFixture(client, "acme");

  private final Admin admin = tenant.admin;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(3));
    client = cluster.connect();
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @AfterEach
  void removeTenants() {
    admin.listTenants().forEach(it -> admin.removeTenant(it.name(), /* discardsUnread= */ true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalIsRefusedUntilOutputsAndDeadLettersAreProcessed(boolean removesTenant) {
    new TenantFixture(client, "other");
    Runnable removal =
        removesTenant
            ? () -> admin.removeTenant(tenant.name)
            : () -> admin.removeStream(tenant.name, STREAM, /* discardsForwarded= */ true);
    commitAll(DEFAULT);
    assertRefused(removal, "outputs of stream acme/s", "--discard-unread");

    commitAll(SUBSCRIPTION);
    assertRefused(removal, "would discard 1 dead letters;", "discard_unread=true");

    discardDeadLetters();
    removal.run();
    assertThat(admin.listStreams(null)).extracting(StreamDefinition::tenant).containsOnly("other");
  }

  @Test
  void confirmedRemovalDiscardsUnreadOutputs() {
    admin.removeStream(tenant.name, STREAM, false, /* discardsUnread= */ true);

    assertThat(admin.listStreams(tenant.name)).isEmpty();
  }

  @Test
  void messagesThatWaitForAStreamKeepItAndItsTenant() {
    admin.deployModule(tenant.name, "next", MODULE, TenantFixture.compileModule(""), false);
    admin.removeModule(tenant.name, "next", MODULE);
    tenant.sendMessage(KEY, FORWARDED_PAYLOAD_BYTES);
    commitAll(DEFAULT);
    commitAll(SUBSCRIPTION);
    discardDeadLetters();

    assertRefused(
        () -> admin.removeStream(tenant.name, "next"), "1 forwarded", "--discard-forwarded");
    assertRefused(() -> admin.removeTenant(tenant.name), "1 forwarded", "--discard-unread");

    admin.removeStream(tenant.name, "next", /* discardsForwarded= */ true);
    admin.removeTenant(tenant.name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "replace", "webhook", "replace all"})
  void subscriptionThatIsBehindStaysUntilItCatchesUp(String kind) {
    int streamId = tenant.streamId;
    int allStreams = PartitionRequest.ALL_STREAMS;
    Runnable removal =
        switch (kind) {
          case "delete" -> () -> admin.deleteSubscription(streamId, DEFAULT);
          case "replace" -> () -> admin.createSubscription(streamId, SUBSCRIPTION, true);
          case "webhook" ->
              () -> admin.setWebhook(streamId, SUBSCRIPTION, "http://127.0.0.1/", true, false);
          default -> () -> admin.createSubscription(allStreams, "all", true);
        };
    admin.createSubscription(allStreams, "all", false);
    Cursor cursor = tenant.readOutputs(SUBSCRIPTION);
    commitAll(SUBSCRIPTION);
    try (OutputConsumer consumer =
        client.createConsumer(
            ConsumerOptions.of(allStreams).withSubscription("all").withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        consumer.poll(Duration.ofSeconds(1));
      }
      admin.commitCursor(allStreams, "all", consumer.getCursor());
    }
    // Every subscription retains this one.
    tenant.sendMessage(KEY, 0);

    try {
      assertRefused(removal, "acme/s", "--discard-unread");
      admin.commitCursor(streamId, DEFAULT, cursor);
      removal.run();
    } finally {
      admin.deleteSubscription(allStreams, "all", /* discardsUnread= */ true);
    }

    assertThat(admin.listSubscriptions(streamId))
        .extracting(Subscription::name)
        .containsExactly(SUBSCRIPTION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void defaultIsReplacedByANewSubscriptionOrWithAConfirmation(boolean isConfirmed) {
    commitAll(SUBSCRIPTION);

    admin.createSubscription(
        tenant.streamId, isConfirmed ? SUBSCRIPTION : "new", true, isConfirmed);

    assertThat(admin.listSubscriptions(tenant.streamId))
        .extracting(Subscription::name)
        .doesNotContain(DEFAULT);
  }

  private void commitAll(String subscription) {
    admin.commitCursor(tenant.streamId, subscription, tenant.readOutputs(subscription));
  }

  private void discardDeadLetters() {
    List<String> ids = new ArrayList<>();
    admin.forEachDeadLetter(tenant.name, STREAM, letter -> ids.add(letter.getId()));
    admin.removeDeadLetters(
        tenant.name, STREAM, ids, true, (_, failure) -> assertThat(failure).isNull());
  }

  private static void assertRefused(Runnable removal, String... expectedTexts) {
    assertThatThrownBy(removal::run)
        .hasMessageContainingAll(expectedTexts)
        .isInstanceOfSatisfying(
            PawlException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CONFIRMATION_REQUIRED));
  }
}
