package dev.pawl.control.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.ConnectorBindings;
import dev.pawl.control.catalog.Mutation;
import dev.pawl.control.catalog.Row.ClusterRow;
import dev.pawl.control.catalog.Row.CountersRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.protocol.CatalogBackup.SavedTenant;
import dev.pawl.protocol.CatalogRequest.BeginRestore;
import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.FindSink;
import dev.pawl.protocol.CatalogRequest.FinishRestore;
import dev.pawl.protocol.CatalogRequest.ListWebhooks;
import dev.pawl.protocol.CatalogRequest.RegisterSink;
import dev.pawl.protocol.CatalogRequest.ReleaseSourceStart;
import dev.pawl.protocol.CatalogRequest.ResolveRoute;
import dev.pawl.protocol.CatalogRequest.RouteTarget;
import dev.pawl.protocol.CatalogRequest.SetSourceStart;
import dev.pawl.protocol.CatalogRequest.SetWebhook;
import dev.pawl.protocol.CatalogRequest.WebhookPage;
import dev.pawl.protocol.CatalogRequest.WebhookTarget;
import dev.pawl.protocol.CatalogRequest.WebhookUrl;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ConnectorBinding.SinkName;
import dev.pawl.protocol.values.ConnectorBinding.SourceStart;
import dev.pawl.protocol.values.Webhook;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectorCommandsTest {
  private static final String URL = "https://receiver.invalid:8443/path?key=1";

  private Catalog catalog = Catalog.EMPTY;
  private Principal principal = Principal.OPERATOR;

  @BeforeEach
  void createTenant() {
    setClusterVersion(4);
    commit(it -> new TenantCommands(it, principal).createTenant("acme"));
  }

  @Test
  void streamIsANamesakeOnlyAfterARemovalOrADeadLetter() {
    resolve("waiting", /* writesDeadLetters= */ false);
    resolve("rejected", /* writesDeadLetters= */ true);
    createStream("removed");
    removeStream("removed");
    assertThat(resolve("removed", true).isAfterRemoval()).isTrue();
    assertThat(resolve("rejected", true).isAfterRemoval()).isFalse();

    List<String> names = List.of("new", "waiting", "rejected", "removed");
    names.forEach(this::createStream);

    assertThat(names)
        .map(name -> resolve(name, true).isNamesake())
        .containsExactly(false, false, true, true);
    assertThat(catalog.getConnectorBindings().getRows()).asString().doesNotContain("acme");
  }

  @Test
  void startIsWrittenOnceAndGoesWithItsStream() {
    int streamId = createStream("gps");
    SourceStart first = new SourceStart(streamId, "kafka/in/gps/0", 10, true, 0, false);
    setStart(first);
    setStart(new SourceStart(streamId, "kafka/other/gps/0", 5, true, 0, false));

    assertThat(setStart(new SourceStart(streamId, first.source(), 20, true, 0, false)))
        .isEqualTo(first);
    assertThat(resolve("gps", true).starts()).containsExactly(first);
    removeStream("gps");
    assertThat(catalog.getConnectorBindings().getRows()).hasSize(1);
    assertThatThrownBy(() -> setStart(first)).hasMessageContaining("does not exist");
  }

  @Test
  void releasedStartIsLoweredOnceAndNeverRaised() {
    int streamId = createStream("gps");
    var release = new ReleaseSourceStart(streamId, Sources.getNamedId("source"));
    assertThat(runCommand(it -> it.releaseSourceStart(release)).exists()).isFalse();
    setStart(new SourceStart(streamId, "source", 10, true, 10, false));

    for (long proposed : new long[] {5, 20}) {
      assertThat(runCommand(it -> it.releaseSourceStart(release)).exists()).isTrue();
      setStart(new SourceStart(streamId, "source", proposed, false, proposed, false));

      assertThat(setStart(new SourceStart(streamId, "source", 1, true, 1, false)))
          .isEqualTo(new SourceStart(streamId, "source", 5, true, 5, false));
    }
  }

  @Test
  void removalProvesNothingAfterAnAcceptedLoss() {
    createStream("gps");
    removeStream("gps");
    createStream("gps");
    assertThat(resolve("gps", true).isAfterRemoval()).isTrue();

    catalog = catalog.apply(List.of(new Mutation(new CountersRow(99, 99, 99, 99, 99, 99), false)));

    assertThat(resolve("gps", true).isAfterRemoval()).isFalse();
  }

  @Test
  void removalProvesNothingAfterARestoreOfItsTenant() {
    createStream("gps");
    commit(it -> new TenantCommands(it, principal).removeTenant("acme"));
    assertThat(resolve("gps", true).isAfterRemoval()).isTrue();

    var tenants = List.of(new SavedTenant(1, "acme", Quotas.DEFAULT, List.of()));
    int tenantId =
        commit(it -> new BackupCommands(it).beginRestore(new BeginRestore(tenants, List.of())))
            .firstTenantId();
    commit(it -> new BackupCommands(it).finishRestore(new FinishRestore(tenantId, null), 0));

    assertThat(resolve("gps", true).isAfterRemoval()).isFalse();
  }

  @Test
  void everyStreamIsANamesakeOnceANameIsEvicted() {
    createStream("oldest");
    removeStream("oldest");
    for (int index = 0; index < ConnectorBindings.MAX_NAME_COUNT + 10; index++) {
      resolve("missing-" + index, true);
    }
    createStream("oldest");

    assertThat(resolve("oldest", true).isNamesake()).isTrue();
    assertThat(catalog.getConnectorBindings().getRows())
        .hasSizeLessThanOrEqualTo(ConnectorBindings.MAX_NAME_COUNT + 2);
  }

  @Test
  void tokenOfAnotherTenantLearnsAndWritesNothing() {
    int streamId = createStream("gps");
    principal = new Principal(99, Principal.Role.SEND);

    assertThat(resolve("missing", true).refusal().code()).isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThatThrownBy(() -> setStart(new SourceStart(streamId, "source", 1, true, 0, false)))
        .hasMessageContaining("does not exist");
    assertThatThrownBy(() -> findSink(streamId)).hasMessageContaining("does not exist");
    assertThat(catalog.getConnectorBindings().getRows()).isEmpty();
  }

  @Test
  void sinkIsRegisteredUntilItsSubscriptionIsDeleted() {
    int streamId = createStream("gps");
    createSubscription(streamId);
    SinkName unregistered = findSink(streamId);
    SinkName registered = registerSink(unregistered);

    assertThat(registerSink(unregistered)).as("a repeat").isEqualTo(registered);
    assertThat(registerSink(registered).version()).isGreaterThan(registered.version());
    commit(it -> new SubscriptionCommands(it, principal, streamId).delete("kafka"));
    createSubscription(streamId);
    assertThat(findSink(streamId)).isEqualTo(unregistered);
  }

  @Test
  void webhookKeepsItsSecretUntilARotationAndGoesWithItsSubscription() {
    int streamId = createStream("gps");
    assertThatThrownBy(() -> setWebhook(streamId, "hook", URL, false))
        .hasMessageContaining("cluster version 5");
    setClusterVersion(5);
    long emptyDigest = listWebhooks("", null).digest();
    Webhook first = setWebhook(streamId, "hook", URL, false);
    long digest = listWebhooks("", emptyDigest).digest();

    assertThat(setWebhook(streamId, "hook", URL, false)).isEqualTo(first);
    assertThat(listWebhooks("", digest)).isEqualTo(new WebhookPage(List.of(), "", digest));
    assertThat(setWebhook(streamId, "hook", URL + "2", false))
        .isEqualTo(new Webhook(URL + "2", first.secret()));
    Webhook rotated = setWebhook(streamId, "hook", URL, true);
    assertThat(rotated.secret()).isNotEqualTo(first.secret());
    assertThat(listWebhooks("", digest).targets())
        .map(WebhookTarget::webhook)
        .containsExactly(rotated);

    commit(it -> new SubscriptionCommands(it, principal, streamId).delete("hook"));
    commit(it -> new SubscriptionCommands(it, principal, streamId).create("hook", false));
    assertThat(listWebhooks("", null)).isEqualTo(new WebhookPage(List.of(), "", emptyDigest));
  }

  @Test
  void onlyAnAdministratorSeesThePathOfAWebhook() {
    setClusterVersion(5);
    int streamId = createStream("gps");
    setWebhook(streamId, "hook", URL, false);
    for (Principal.Role role : List.of(Principal.Role.ADMIN, Principal.Role.CONSUME)) {
      Principal reader = new Principal(Principal.ALL_TENANTS, role);
      assertThat(commit(it -> new SubscriptionCommands(it, reader, streamId).list()).webhookUrls())
          .map(WebhookUrl::url)
          .containsExactly(role == Principal.Role.ADMIN ? URL : "https://receiver.invalid:8443");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "receiver.invalid",
        "file:///a",
        "http:///a",
        "http://user:password@receiver.invalid",
        "http://receiver.invalid:65536",
        "http://receiver.invalid/a#b",
        "http://receiver.invalid/a b",
        "http://receiver.invalid/\r\nHeader:1"
      })
  void malformedUrlIsRefused(String url) {
    setClusterVersion(5);
    int streamId = createStream("gps");
    assertThatThrownBy(() -> setWebhook(streamId, "hook", url, false))
        .hasMessageContaining("a webhook's URL has the form");
  }

  @Test
  void webhooksAreLimitedPerTenantAndListedInPages() {
    setClusterVersion(5);
    int streamId = 0;
    for (int index = 0; index < WebhookCommands.MAX_WEBHOOKS_PER_TENANT; index++) {
      streamId = createStream("gps" + index);
      setWebhook(streamId, "hook", URL, false);
    }
    int lastStreamId = streamId;
    assertThatThrownBy(() -> setWebhook(lastStreamId, "other", URL, false))
        .hasMessageContaining("256 webhooks per tenant");

    WebhookPage first = listWebhooks("", null);
    WebhookPage second = listWebhooks(first.nextPageToken(), null);
    assertThat(second.nextPageToken()).isEmpty();
    assertThat(Stream.concat(first.targets().stream(), second.targets().stream()))
        .doesNotHaveDuplicates()
        .hasSize(WebhookCommands.MAX_WEBHOOKS_PER_TENANT);
  }

  private Webhook setWebhook(int streamId, String name, String url, boolean rotatesSecret) {
    var request =
        new SetWebhook(
            new CreateSubscription(streamId, name, false), Webhook.generate(url), rotatesSecret);
    return commit(it -> new WebhookCommands(it, principal).setWebhook(request));
  }

  private WebhookPage listWebhooks(String pageToken, Long knownDigest) {
    var request = new ListWebhooks(pageToken, knownDigest);
    return commit(it -> new WebhookCommands(it, principal).listWebhooks(request));
  }

  @Test
  void clusterVersion3StoresNoBinding() {
    setClusterVersion(3);
    createStream("gps");
    removeStream("gps");

    assertThatThrownBy(() -> resolve("gps", true)).hasMessageContaining("cluster version 4");
    assertThat(catalog.getConnectorBindings().getRows()).isEmpty();
  }

  private void createSubscription(int streamId) {
    commit(it -> new SubscriptionCommands(it, principal, streamId).create("kafka", false));
  }

  private SinkName findSink(int streamId) {
    return runCommand(it -> it.findSink(new FindSink(streamId, "kafka", "out")));
  }

  private SinkName registerSink(SinkName replaced) {
    return runCommand(it -> it.registerSink(new RegisterSink(replaced)));
  }

  private SourceStart setStart(SourceStart start) {
    return runCommand(it -> it.setSourceStart(new SetSourceStart(start)));
  }

  private RouteTarget resolve(String stream, boolean writesDeadLetters) {
    var request = new ResolveRoute("acme", stream, "kafka/in/gps/", writesDeadLetters);
    return runCommand(it -> it.resolveRoute(request));
  }

  private int createStream(String name) {
    int tenantId = catalog.findTenant("acme").id();
    update(
        it ->
            it.put(
                new StreamRow(
                    new StreamDefinition(
                        it.allocateStreamId(),
                        tenantId,
                        "acme",
                        name,
                        false,
                        List.of(),
                        List.of()))));
    return catalog.getLastStreamId();
  }

  private void removeStream(String name) {
    commit(it -> new ModuleCommands(it, principal).removeStream("acme", name));
  }

  private void setClusterVersion(int version) {
    update(it -> it.put(new ClusterRow(1, new Partitioner(1, 2, 1), 1, 0, version)));
  }

  private <R> R runCommand(Function<ConnectorCommands, R> command) {
    return commit(it -> command.apply(new ConnectorCommands(it, principal)));
  }

  private void update(Consumer<Transaction> change) {
    commit(
        transaction -> {
          change.accept(transaction);
          return transaction;
        });
  }

  private <R> R commit(Function<Transaction, R> command) {
    Transaction transaction = new Transaction(catalog);
    R result = command.apply(transaction);
    catalog = catalog.apply(transaction.finish());
    return result;
  }
}
