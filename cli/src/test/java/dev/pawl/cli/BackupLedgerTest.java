package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.backup.ClusterAccess;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores of backups that erasures and revocations have followed. */
@Timeout(180)
@Tag("slow")
class BackupLedgerTest {
  private static final String MODULE = "acme/gps/tracker";

  /** The stream {@code next} has no module, so forwarded messages wait for it. */
  private static final String TRACKER =
      """
      export function onMessage(m, c) {
        const [command, argument] = m.text().split(' ');
        if (command === 'trap') throw new Error('trap');
        if (command === 'forward') c.send('next', argument, m.text());
        if (command === 'wait') c.setTimer(1, 4102444800000);
        c.state.command = command;
        c.emit(command);
      }
      export function onTimer() {}
      """;

  private static final String ACCEPT = "--accept-incomplete-ledger";

  @TempDir Path directory;
  private LocalCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void sameClusterOmitsAllOfTheKeysThatWereErasedAfterTheCut() throws IOException {
    createTenant(1);
    JsonNode token = createToken("acme", "--role=send");
    send("recreated", "first");
    run("key", "erase", "acme/gps", "recreated");
    send("recreated", "wait");
    send("kept", "forward kept");
    send("kept", "forward receiver");
    send("secret-bus", "forward other");
    send("secret-bus", "trap");
    sendSequenced("first").assertSuccess();
    String id = createBackup();
    run("key", "erase", "acme/gps", "secret-bus");
    run("key", "erase", "acme/next", "receiver");

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      run("tenant", "remove", "acme", "--discard-unread");
      assertThat(
              restore(id, "--json").assertSuccess().parseRecord().get("ledger_end_millis").isNull())
          .isTrue();

      assertThat(listKeys(MODULE)).containsExactlyInAnyOrder("kept", "recreated");
      assertThat(run("outputs", "acme/gps", "--json").parseColumn("key"))
          .containsOnly("kept", "recreated");
      assertThat(run("dead-letter", "list", "acme/gps", "--json").parseRows()).isEmpty();
      assertThat(sendSequenced("other").assertSuccess().parseColumn("applied_count"))
          .as("a repeat of a sequence whose payload's hash is erased")
          .containsExactly("0");
      checkToken(token).assertSuccess();
    }
    deploy("acme/next/sink", "export function onMessage(m, c) { c.emit(m.text()); }");
    // A stream cannot be removed while its forwarded messages wait.
    waitUntilSuccess(() -> tryRun("stream", "remove", "acme/gps", "--discard-unread"));
    assertThat(run("outputs", "acme/next", "--json").parseColumn("key")).containsOnly("kept");
  }

  @Test
  void erasureInANamesakeNeedsConfirmation() throws IOException {
    createTenant(1);
    send("erased", "first");
    String id = createBackup();
    run("stream", "remove", "acme/gps", "--discard-unread", "--discard-forwarded");
    deploy(MODULE, TRACKER);
    run("key", "erase", "acme/gps", "erased");
    run("tenant", "remove", "acme", "--discard-unread");

    restore(id).assertFailure("CONFIRMATION_REQUIRED", "erased keys", ACCEPT);
    assertThat(restore(id, ACCEPT).assertSuccess().err()).contains("Repeat any later erasures");
  }

  @Test
  void newClusterAppliesTheLedgersOfLaterBackupsAndSuspendsTokens() throws IOException {
    createTenant(1);
    JsonNode kept = createToken("acme", "--role=send");
    JsonNode revoked = createToken("acme", "--role=send");
    JsonNode clusterWide = createToken("--all-tenants", "--role=admin");
    JsonNode revokedClusterWide = createToken("--all-tenants", "--role=admin");
    for (String key : List.of("kept", "erased", "erased-later")) {
      send(key, "first");
    }
    String id = createBackup();
    run("key", "erase", "acme/gps", "erased");
    run("token", "revoke", revoked.get("id").asText());
    run("token", "revoke", revokedClusterWide.get("id").asText());
    createBackup();
    replaceCluster();

    restore(id).assertFailure("CONFIRMATION_REQUIRED", "erased keys", ACCEPT);
    assertThat(run("tenant", "list", "--json").parseRows()).isEmpty();
    assertThat(restore(id, ACCEPT).assertSuccess().err())
        .contains("Repeat any later erasures", "pawl token resume --all");

    assertThat(listKeys(MODULE)).containsExactlyInAnyOrder("kept", "erased-later");
    assertThat(run("token", "list", "--json").parseColumn("suspended"))
        .containsExactly("true", "true");
    checkToken(kept).assertFailure("UNAUTHENTICATED", "pawl token resume");
    run("token", "resume", kept.get("id").asText());
    checkToken(kept).assertSuccess();
    checkToken(clusterWide).assertFailure("suspended");
    assertThat(run("token", "resume", "--all", "--json").parseColumn("resumed_count"))
        .containsExactly("1");
    checkToken(clusterWide).assertSuccess();
    checkToken(revoked).assertFailure("revoked");
    checkToken(revokedClusterWide).assertFailure("revoked");

    run("key", "erase", "acme/gps", "erased-later");
    run("tenant", "remove", "acme", "--discard-unread");
    restore(id, ACCEPT).assertSuccess();
    assertThat(listKeys(MODULE)).containsExactly("kept");
  }

  @Test
  void suspendingTheSendersOfTimersNeedsConfirmation() throws Exception {
    createTenant(1);
    JsonNode token = createToken("acme", "--role=send");
    String idWithoutTimers = createBackup();
    send("bus", "wait");
    String id = createBackup();
    replaceCluster();

    restore(id).assertFailure("CONFIRMATION_REQUIRED", "timers", "--resume-tokens", ACCEPT);
    restore(id, "--resume-tokens").assertSuccess();
    checkToken(token).assertSuccess();

    run("tenant", "remove", "acme", "--discard-unread");
    assertThat(restore(idWithoutTimers, "--json").parseColumn("suspended_token_count"))
        .containsExactly("1");
    assertThat(post("/v1/tenants/acme/resume-tokens")).contains("\"resumed_count\":1");
    assertThat(post("/v1/tokens/" + token.get("id").asText() + "/resume"))
        .contains("\"resumed_count\":0");
    assertThat(post("/v1/resume-tokens")).contains("\"resumed_count\":0");
    checkToken(token).assertSuccess();
  }

  @Test
  void tokensWhoseRevocationsALossMayHaveUndoneReturnSuspended() throws IOException {
    createTenant(3);
    cluster.stop(1);
    List<JsonNode> tokens =
        List.of(createToken("acme", "--role=send"), createToken("--all-tenants", "--role=admin"));
    String id = createBackup();
    tokens.forEach(token -> run("token", "revoke", token.get("id").asText()));
    cluster.killAll();
    cluster.wipe(2);
    cluster.wipe(3);
    cluster.startAll();
    waitUntilSuccess(() -> tryRun("cluster", "proceed-without", "2", "3", "--accept-data-loss"));
    cluster.waitUntilReady();
    run("tenant", "remove", "acme", "--discard-unread");

    restore(id).assertSuccess();

    tokens.forEach(token -> checkToken(token).assertFailure("UNAUTHENTICATED", "suspended"));
  }

  @Test
  void tokenThatWasRevokedAndRemovedBeforeClusterVersion3ReturnsSuspended() throws IOException {
    String setting = "max-cluster-version";
    cluster = LocalCluster.startTemporary(createSpec(1, 1).withSetting(setting, "2"));
    run("tenant", "create", "acme");
    JsonNode token = createToken("acme", "--role=admin");
    String id = createBackup();
    run("token", "revoke", token.get("id").asText());
    run("tenant", "remove", "acme", "--discard-unread");
    cluster.stop(1);
    Path config = cluster.getDirectory().resolve("config/node-1/node.properties");
    Files.writeString(config, Files.readString(config).replaceAll(setting + ".*", ""));
    cluster.start(1);
    cluster.waitUntilReady();
    try (PawlClient client = cluster.connect()) {
      ClusterAccess access = ClusterAccess.of(client);
      Polling.waitUntil(
          Duration.ofMinutes(1),
          () -> access.callCatalog(new ExportCatalog()).clusterVersion() > 2);
    }

    restore(id).assertSuccess();

    checkToken(token).assertFailure("UNAUTHENTICATED", "suspended");
  }

  private void createTenant(int nodeCount) throws IOException {
    cluster = LocalCluster.startTemporary(createSpec(nodeCount, 2));
    run("tenant", "create", "acme");
    deploy(MODULE, TRACKER);
    deploy("acme/next/removed", TRACKER);
    run("module", "remove", "acme/next/removed");
  }

  private void replaceCluster() throws IOException {
    cluster.close();
    cluster = LocalCluster.startTemporary(createSpec(1, 3));
  }

  private static LocalClusterSpec createSpec(int nodeCount, int partitionCount) {
    return LocalClusterSpec.ofNodes(nodeCount)
        .withSmallFootprint()
        .withPartitionCount(partitionCount);
  }

  private JsonNode createToken(String scope, String role) throws IOException {
    return run("token", "create", scope, role, "--json").parseRecord();
  }

  private CommandResult checkToken(JsonNode token) {
    return tryRun("tenant", "list", "--token", token.get("token").asText());
  }

  private String post(String path) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(cluster.getConfig(1).findHttpUrl().orElseThrow() + path))
            .header("Authorization", "Bearer " + cluster.getClientOptions().token())
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private String createBackup() throws IOException {
    return run("backup", "create", getTargetOption(), "--json").parseColumn("id").getFirst();
  }

  private CommandResult restore(String id, String... options) {
    String[] command = {"backup", "restore", getTargetOption(), "--backup", id};
    return tryRun(ClientCommandsTestBase.concatenate(command, options));
  }

  private String getTargetOption() {
    return "--target=" + directory.resolve("target");
  }

  private List<String> listKeys(String module) throws IOException {
    return run("instance", "list", module, "--json").parseColumn("key");
  }

  private void deploy(String module, String script) throws IOException {
    run("module", "deploy", module, writeFile("module.js", script));
  }

  private void send(String key, String payload) throws IOException {
    String line = "{\"key\": \"%s\", \"payload\": \"%s\"}".formatted(key, payload);
    run("send", "acme/gps", "--file", writeFile("input.jsonl", line));
  }

  private CommandResult sendSequenced(String payload) throws IOException {
    String line =
        "{\"key\": \"secret-bus\", \"payload\": \"%s\", \"sequence\": 1}".formatted(payload);
    return tryRun("send", "acme/gps", "--json", "--file", writeFile("input.jsonl", line));
  }

  private String writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content).toString();
  }

  private static void waitUntilSuccess(Supplier<CommandResult> command) throws IOException {
    if (!Polling.waitUntil(Duration.ofMinutes(1), () -> command.get().exitStatus() == 0)) {
      command.get().assertSuccess();
    }
  }

  private CommandResult run(String... arguments) {
    return tryRun(arguments).assertSuccess();
  }

  private CommandResult tryRun(String... arguments) {
    return CommandResult.execute(
        ClientCommandsTestBase.concatenate(arguments, "--data-dir=" + cluster.getDirectory()));
  }
}
