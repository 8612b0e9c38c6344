package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.engine.changes.ChangeResults;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.wire.Sha256;
import dev.pawl.sandbox.WatCompiler;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class AdministrationApiTest extends HttpTestBase {
  @Test
  void patchChangesOnlyTheNamedQuotasOrNone() throws Exception {
    Caller tenant = createTenant("quotas").withPrefix("/v1/tenants/quotas");
    String path = "/v1/tenants/quotas/quotas";

    operator.callSuccessfully("PATCH", path, "{\"timer_count\": 7}");
    operator.callSuccessfully("PATCH", path, "{\"source_count\": 8}");
    for (String rest :
        List.of(
            "\"x\": 1}",
            "\"state_bytes\": -1}",
            "\"state_bytes\": 1.5}",
            "\"timer_count\": 2}",
            "")) {
      assertThat(operator.call("PATCH", path, "{\"timer_count\": 1, " + rest).statusCode())
          .as(rest)
          .isEqualTo(400);
    }
    assertThat(tenant.call("PATCH", "/quotas", "{\"timer_count\": 1}").statusCode()).isEqualTo(403);

    JsonNode quotas = tenant.getJson("/quotas");
    assertThat(quotas.get("timer_count").asLong()).isEqualTo(7);
    assertThat(quotas.get("source_count").asLong()).isEqualTo(8);
    assertThat(quotas.get("state_bytes").asLong()).isEqualTo(Quotas.DEFAULT.stateBytes());
  }

  @Test
  void streamTokenIsConfinedAndItsChangesAreAuditedUnderItsName() throws Exception {
    Caller admin = createTenant("audited");
    Caller tenant = admin.withPrefix("/v1/tenants/audited");
    List<Caller> callers = new ArrayList<>();
    for (String stream : List.of("gps", "other")) {
      String token =
          tenant.callSuccessfully("POST", "/tokens?role=admin&name=alice&stream=" + stream, "");
      callers.add(new Caller(1, JSON.readTree(token).get("secret").asText(), admin.prefix()));
    }

    callers.getFirst().callSuccessfully("POST", "/messages", MESSAGE);
    callers.getFirst().callSuccessfully("DELETE", "/keys/k", "");
    assertProblem(callers.getLast().call("POST", "/messages", MESSAGE), 403, "PERMISSION_DENIED");
    assertProblem(callers.getLast().call("DELETE", "/keys/k", ""), 403, "PERMISSION_DENIED");

    JsonNode entries = tenant.getJson("/audit").get("entries");
    JsonNode erasure = entries.get(entries.size() - 1);
    assertThat(erasure.get("token_name").asText()).isEqualTo("alice");
    assertThat(erasure.get("detail").asText())
        .isEqualTo("key hash " + admin.getJson("/keys/k/hash").get("key_hash").asText());
    assertProblem(tenant.call("GET", "/audit?page_token=x", ""), 400, "INVALID_ARGUMENT");
  }

  @Test
  void onlyAnAdministratorPutsAndImportsStates() throws Exception {
    Caller admin = createTenant("repair");
    Caller reader =
        new Caller(1, createToken("repair", "read").get("secret").asText(), admin.prefix());
    String path = "/modules/echo/instances";
    String lines = "{\"key\": \"a\", \"state_base64\": \"AQI=\"}\n";

    admin.callSuccessfully("PUT", path + "/b", "text");
    admin.callSuccessfully("POST", path, lines);
    assertProblem(
        admin.call("PUT", path + "/b?if_etag=absent", "late"), 409, "GENERATION_MISMATCH");
    assertProblem(admin.call("PUT", path + "/b?if_generation=0", "late"), 400, "INVALID_ARGUMENT");
    assertProblem(
        admin.call("POST", path, lines.replace("AQI=", "AQ==") + "{"), 400, "INVALID_ARGUMENT");
    assertProblem(reader.call("PUT", path + "/b", "other"), 403, "PERMISSION_DENIED");
    assertProblem(reader.call("POST", path, lines), 403, "PERMISSION_DENIED");
    assertThat(getState(admin, "a")).containsExactly(1, 2);
    assertThat(getState(admin, "b")).asString(UTF_8).isEqualTo("text");
  }

  @Test
  void importListsItsConflicts() throws Exception {
    Caller admin = createTenant("conflicts");
    String path = "/modules/echo/instances";
    admin.callSuccessfully("PUT", path + "/a", "a");
    admin.callSuccessfully("PUT", path + "/b", "b");
    JsonNode second = admin.getJson(path + "/b");
    String lines = admin.getJson(path + "/a") + "\n" + second;
    admin.callSuccessfully("PUT", path + "/b?if_etag=" + second.get("etag").asText(), "later");

    var response = admin.call("POST", path, lines, "Idempotency-Key", "import");

    assertProblem(response, 409, "PARTIALLY_APPLIED");
    assertThat(response.body()).contains("\"imported_count\":1", "\"conflict_lines\":[2]");
    assertThat(admin.call("POST", path, lines, "Idempotency-Key", "import").statusCode())
        .isNotIn(200, 204);
    assertProblem(admin.call("POST", path, lines), 409, "GENERATION_MISMATCH");
    assertThat(getState(admin, "b")).asString(UTF_8).isEqualTo("later");
    admin.callSuccessfully("POST", path + "?overwrite=true", lines);
    assertThat(getState(admin, "b")).asString(UTF_8).isEqualTo("b");
  }

  @Test
  void partialImportWithoutAnIdempotencyKeyGetsNoRetriableStatus() throws Exception {
    Caller admin = createTenant("partial-import");
    String path = "/modules/echo/instances";
    admin.callSuccessfully("PUT", path + "/a", "a");
    String lines = admin.getJson(path + "/a") + "\n{\"key\": \"b\", \"state_base64\": \"AQ==\"}";
    admin.callSuccessfully("PUT", path + "/a", "later");

    var response = admin.call("POST", path, lines);

    assertProblem(response, 424, "PARTIALLY_APPLIED");
    assertThat(response.body()).contains("\"imported_count\":1", "\"conflict_lines\":[1]");
  }

  @Test
  void putComparesTheStatesHash() throws Exception {
    Caller admin = createTenant("state-hash");
    String path = "/modules/echo/instances/k";
    admin.callSuccessfully("PUT", path, "a");
    String generation = "&if_generation=" + admin.getJson(path).get("generation");
    String current = path + "?if_state_sha256=" + Sha256.computeHex(new byte[] {'a'});
    String stale = path + "?if_state_sha256=" + Sha256.computeHex(new byte[0]);

    assertProblem(admin.call("PUT", stale + generation, "b"), 409, "GENERATION_MISMATCH");
    assertProblem(admin.call("PUT", current, "b"), 400, "INVALID_ARGUMENT");
    assertProblem(admin.call("PUT", current + "0" + generation, "b"), 400, "INVALID_ARGUMENT");
    admin.callSuccessfully("PUT", current + generation, "c");
    assertThat(getState(admin, "k")).asString(UTF_8).isEqualTo("c");
  }

  @Test
  void onlyAnAdministratorRebuildsInstances() throws Exception {
    Caller admin = createTenant("rebuild");
    Caller reader =
        new Caller(1, createToken("rebuild", "read").get("secret").asText(), admin.prefix());
    String path = "/modules/echo/instances/k";
    admin.callSuccessfully("POST", "/messages", MESSAGE);
    long generation = admin.getJson(path).get("generation").asLong();

    assertThat(admin.call("POST", path + "/rebuild?dry_run=true", "").body())
        .contains("\"is_changed\":false", "\"input_count\":1");
    assertProblem(reader.call("POST", path + "/rebuild", ""), 403, "PERMISSION_DENIED");
    assertProblem(reader.call("POST", "/modules/echo/rebuild", ""), 403, "PERMISSION_DENIED");
    assertProblem(admin.call("POST", path + "2/rebuild", ""), 404, "NOT_FOUND");
    assertProblem(admin.call("POST", "/modules/other/rebuild", ""), 404, "NOT_FOUND");

    assertThat(admin.call("POST", "/modules/echo/rebuild", "").body())
        .contains("\"rebuilt_count\":1");
    assertThat(admin.getJson(path).get("generation").asLong()).isGreaterThan(generation);
  }

  @Test
  void administratorBacktestsAFileAndReaderReplaysAnOutput() throws Exception {
    Caller admin = createTenant("backtest");
    Caller reader =
        new Caller(1, createToken("backtest", "read").get("secret").asText(), admin.prefix());
    String path = "/modules/echo/backtest";
    String silent = "export function onMessage() {}";
    admin.callSuccessfully("POST", "/messages", MESSAGE);

    assertThat(admin.call("POST", path + "?since=1h", silent).body())
        .contains("\"removed_output_count\":1", "\"type\":\"removed\",\"key\":\"k\"");
    assertThat(admin.call("POST", "/modules/echo/rebuild?since=1h", "").body())
        .contains("\"rebuilt_count\":1");
    assertProblem(reader.call("POST", path + "?since=1h", silent), 403, "PERMISSION_DENIED");
    assertProblem(admin.call("POST", path, silent), 400, "INVALID_ARGUMENT");
    String outputId =
        reader
            .callSuccessfully("GET", "/outputs?follow=false", "")
            .replaceAll("(?s).*\"id\":\"([0-9-]+)\".*", "$1");
    assertThat(
            reader
                .getJson("/modules/echo/replay?output_id=" + outputId)
                .get("steps")
                .get(0)
                .get("outputs"))
        .hasSize(1);
    assertThat(
            reader
                .getJson("/modules/echo/instances/k/replay?verbose=true")
                .get("matches")
                .asBoolean())
        .isTrue();
    assertProblem(admin.call("POST", path + "?since=soon", silent), 400, "INVALID_ARGUMENT");
  }

  @Test
  void onlyAnAdministratorErasesAKey() throws Exception {
    Caller admin = createTenant("erasure");
    Caller consumer =
        new Caller(1, createToken("erasure", "consume").get("secret").asText(), admin.prefix());
    admin.callSuccessfully("POST", "/messages", MESSAGE);

    assertProblem(consumer.call("DELETE", "/keys/k", ""), 403, "PERMISSION_DENIED");
    admin.callSuccessfully("DELETE", "/keys/unknown", "");
    assertThat(readEventFields(admin, "id", "")).hasSize(1);
    admin.callSuccessfully("DELETE", "/keys/k", "");

    assertProblem(admin.call("GET", "/modules/echo/instances/k", ""), 404, "NOT_FOUND");
    assertThat(readEventFields(admin, "data", "")).isEmpty();
  }

  @Test
  void consumeTokenCommitsAndReadTokenDoesNot() throws Exception {
    Caller admin = createTenant("roles");
    admin.callSuccessfully("POST", "/messages", MESSAGE);
    Caller reader =
        new Caller(1, createToken("roles", "read").get("secret").asText(), admin.prefix());
    Caller consumer =
        new Caller(1, createToken("roles", "consume").get("secret").asText(), admin.prefix());
    String cursor = readEventFields(reader, "id", "&subscription=default").getFirst();

    assertThat(reader.call("PUT", "/subscriptions/default/cursor", cursor).statusCode())
        .isEqualTo(403);
    assertThat(readEventFields(consumer, "data", "&subscription=default")).hasSize(1);
    consumer.callSuccessfully("PUT", "/subscriptions/default/cursor", cursor);
    assertThat(readEventFields(consumer, "data", "&subscription=default")).isEmpty();
  }

  @Test
  void defaultQuotasApplyToEveryTenantWithoutItsOwnValue() throws Exception {
    Caller tenant = createTenant("inherits").withPrefix("");
    createTenant("pinned");
    String defaults = "{\"module_bytes\": %d}".formatted(Quotas.DEFAULT.moduleBytes());
    operator.callSuccessfully("PATCH", "/v1/tenants/pinned/quotas", defaults);

    operator.callSuccessfully("PATCH", "/v1/quotas", "{\"module_bytes\": 1000000}");
    operator.callSuccessfully("PUT", "/v1/tenants/later", "");

    for (String path : List.of("", "/tenants/inherits", "/tenants/later")) {
      assertThat(operator.getJson("/v1" + path + "/quotas").get("module_bytes").asLong())
          .isEqualTo(1_000_000);
    }
    assertThat(operator.getJson("/v1/tenants/pinned/quotas").get("module_bytes").asLong())
        .isEqualTo(Quotas.DEFAULT.moduleBytes());
    assertProblem(tenant.call("PATCH", "/v1/quotas", defaults), 403, "PERMISSION_DENIED");
  }

  @Test
  void listsTokensVersionsAndUsageAndRemovesAStream() throws Exception {
    Caller caller = createTenant("lists");
    Caller tenant = caller.withPrefix("/v1/tenants/lists");
    caller.callSuccessfully("POST", "/messages", MESSAGE);
    JsonNode wide = JSON.readTree(operator.callSuccessfully("POST", "/v1/tokens?role=read", ""));

    assertThat(tenant.getJson("/tokens").get("tokens"))
        .singleElement()
        .asString()
        .doesNotContain("secret");
    assertThat(operator.getJson("/v1/tokens").findValuesAsText("id"))
        .contains(wide.get("id").asText());
    assertThat(caller.withPrefix("").getJson("/v1/tokens").get("tokens")).hasSize(1);
    assertProblem(
        caller.withPrefix("").call("POST", "/v1/tokens?role=read", ""), 403, "PERMISSION_DENIED");
    assertThat(caller.getJson("/modules/echo/versions").findValuesAsText("version"))
        .containsExactly("1");
    assertThat(tenant.getJson("/usage").at("/streams/0/instance_count").asInt()).isEqualTo(1);
    caller.callSuccessfully("POST", "/modules/echo/instances/k/evict", "");
    assertThat(caller.getJson("/modules/echo/instances/k/replay").get("matches").asBoolean())
        .isTrue();

    caller.callSuccessfully("DELETE", "?discard_unread=true", "");
    assertProblem(caller.call("POST", "/messages", MESSAGE), 404, "NOT_FOUND");
  }

  @Test
  void resubmitsAndDiscardsDeadLetters() throws Exception {
    Caller caller = createTenant("letters");
    // The payload exceeds the module's memory.
    String trapping = "{\"key\":\"k\",\"payload\":\"" + "x".repeat(70_000) + "\"}";
    caller.callSuccessfully("POST", "/messages", trapping + trapping);
    List<String> ids = caller.getJson("/dead-letters").findValuesAsText("id");

    assertProblem(
        caller.call("POST", "/dead-letters/" + ids.getFirst() + "/resubmit", ""),
        422,
        "CALLBACK_TRAPPED");
    caller.callSuccessfully("DELETE", "/dead-letters/" + ids.getLast(), "");

    assertThat(caller.getJson("/dead-letters").findValuesAsText("id"))
        .hasSize(1)
        .doesNotContainAnyElementsOf(ids);
    assertThat(caller.callSuccessfully("POST", "/dead-letters/resubmit-all", ""))
        .contains("\"removed_count\":0,\"failed_counts\":{\"CALLBACK_TRAPPED\":1}");
    assertThat(caller.callSuccessfully("POST", "/dead-letters/discard-all", ""))
        .contains("\"removed_count\":1,\"failed_counts\":{}");
  }

  @Test
  void describesAndChangesNodes() throws Exception {
    Caller tenant = createTenant("nodes").withPrefix("");
    assertThat(operator.getJson("/v1/cluster").get("partition_replica_ids"))
        .hasSize(6)
        .allSatisfy(ids -> assertThat(ids).map(JsonNode::asInt).containsExactlyInAnyOrder(1, 2, 3));
    assertThat(
            operator
                .call("POST", "/v1/cluster/upgrade?disconnect_old_clients=true", "")
                .body()
                .toString())
        .contains("\"cluster_version\":" + ClusterFeature.LATEST_VERSION);
    assertThat(tenant.call("POST", "/v1/cluster/upgrade", "").statusCode()).isEqualTo(403);
    JsonNode node = operator.getJson("/v1/cluster").at("/nodes/0");
    String spec = "{\"address\":%s,\"zone\":%s}".formatted(node.get("address"), node.get("zone"));

    assertThat(operator.call("PUT", "/v1/nodes/1", spec).statusCode()).isEqualTo(202);
    assertThat(operator.call("DELETE", "/v1/nodes/1/drain", "").statusCode()).isEqualTo(202);
    assertThat(operator.getJson("/v1/nodes").findValuesAsText("assigned_replica_count"))
        .containsExactly("6", "6", "6");
    assertThat(operator.call("PUT", "/v1/nodes/1/address", "{\"address\":\"127.0.0.1:1\"}").body())
        .contains("still runs at");
    for (String path : List.of("/v1/nodes/9/drain", "/v1/nodes/9")) {
      assertProblem(
          operator.call(path.endsWith("drain") ? "PUT" : "DELETE", path, ""), 404, "NOT_FOUND");
    }
    assertProblem(operator.call("PUT", "/v1/nodes/1/address", spec), 400, "INVALID_ARGUMENT");
    assertProblem(tenant.call("DELETE", "/v1/nodes/1", ""), 403, "PERMISSION_DENIED");
  }

  @Test
  void changeThatIsRepeatedWithItsChangeIdAppliesOnce() throws Exception {
    Caller admin = createTenant("repeating");
    String changeId =
        JSON.readTree(admin.withPrefix("").callSuccessfully("POST", "/v1/change-ids", ""))
            .get("change_id")
            .asText();
    HttpRequest reset =
        admin.createRequest(
            "PUT",
            "/modules/echo?reset_state=true&change_id=" + changeId,
            WatCompiler.compile(ECHO_WAT));
    String expected = HTTP.send(reset, BodyHandlers.ofString()).body();
    admin.callSuccessfully("POST", "/messages", MESSAGE);

    assertThat(HTTP.send(reset, BodyHandlers.ofString()).body())
        .isEqualTo(expected)
        .contains("\"version\":2");
    assertThat(getState(admin, "k")).asString().isEqualTo("v");
    assertProblem(
        admin.call("DELETE", "/modules/echo?change_id=" + changeId, ""),
        409,
        "GENERATION_MISMATCH");
    assertProblem(
        admin.call("DELETE", "/modules/echo?change_id=invalid", ""), 400, "INVALID_ARGUMENT");
  }

  @Test
  void erasureThatIsRepeatedWithItsIdempotencyKeyAppliesOnce() throws Exception {
    Caller admin = createTenant("repeated-erasure");
    String[] header = {"Idempotency-Key", "erasure-1"};
    int firstStatus = admin.call("DELETE", "/keys/k", "", header).statusCode();
    admin.callSuccessfully("POST", "/messages", MESSAGE);

    int secondStatus = admin.call("DELETE", "/keys/k", "", header).statusCode();

    int readStatus = admin.call("GET", "/modules/echo/instances/k", "").statusCode();
    assertThat(List.of(firstStatus, secondStatus, readStatus))
        .as("statuses of both erasures and the read")
        .isSubsetOf(200, 204);
  }

  @Test
  void rollbackWithAnOlderChangeIdLeavesALaterDeployInForce() throws Exception {
    Caller admin = createTenant("delayed-rollback");
    String rollback = "/modules/echo/rollback?change_id=" + createChangeId(admin);
    byte[] binary = WatCompiler.compile(ECHO_WAT.replace("\"memory\") 1", "\"memory\") 2"));
    HttpRequest deploy = admin.createRequest("PUT", "/modules/echo", binary);
    assertThat(HTTP.send(deploy, BodyHandlers.ofString()).body()).contains("\"version\":2");

    assertThat(admin.call("POST", rollback, "").statusCode())
        .as("status of the delayed rollback")
        .isEqualTo(409);
  }

  @Test
  void retryMatchesAClaimOfAPayloadWithWhitespace() throws Exception {
    Caller admin = createTenant("upgraded-retry");
    String[] header = {"Idempotency-Key", "batch-1"};
    // A string keeps its whitespace, so this claims the bytes that 0.1.0 took from the JSON array.
    admin.callSuccessfully("POST", "/messages", "{\"key\":\"k\",\"payload\":\"[1, 2]\"}", header);

    HttpResponse<String> retry =
        admin.call("POST", "/messages", "{\"key\":\"k\",\"payload\":[1, 2]}", header);

    assertThat(retry.statusCode()).as(retry.body()).isEqualTo(200);
    assertThat(retry.body()).contains("\"duplicates\":1");
    assertThat(
            admin
                .call("POST", "/messages", "{\"key\":\"k\",\"payload\":[1, 3]}", header)
                .statusCode())
        .isEqualTo(422);
  }

  @Test
  void putAndImportThatAreRepeatedWithTheirKeysKeepALaterState() throws Exception {
    Caller admin = createTenant("repeated-put");
    String path = "/modules/echo/instances";
    String line = "{\"key\":\"k\",\"state_base64\":\"AA==\"}";
    admin.callSuccessfully("PUT", path + "/k", "first", "Idempotency-Key", "put");
    admin.callSuccessfully("POST", path, line, "Idempotency-Key", "import");
    admin.callSuccessfully("PUT", path + "/k", "later");
    String expected = admin.callSuccessfully("GET", path + "/k", "");

    assertThat(admin.call("PUT", path + "/k", "first", "Idempotency-Key", "put").statusCode())
        .isEqualTo(204);
    assertThat(admin.call("POST", path, line, "Idempotency-Key", "import").statusCode())
        .isEqualTo(204);
    assertThat(admin.call("PUT", path + "/k", "other", "Idempotency-Key", "put").statusCode())
        .isEqualTo(422);

    assertThat(admin.callSuccessfully("GET", path + "/k", "")).isEqualTo(expected);
  }

  @Test
  void repeatedDeleteGetsItsFirstResult() throws Exception {
    Caller admin = createTenant("repeated-delete");
    String path = "/modules/echo/instances/k";
    assertThat(admin.call("DELETE", path, "", "Idempotency-Key", "early").statusCode())
        .isEqualTo(404);
    admin.callSuccessfully("POST", "/messages", MESSAGE);

    assertThat(admin.call("DELETE", path, "", "Idempotency-Key", "early").statusCode())
        .isEqualTo(404);
    admin.callSuccessfully("DELETE", path, "", "Idempotency-Key", "late");
    admin.callSuccessfully("DELETE", path, "", "Idempotency-Key", "late");
  }

  @Test
  void changeWithMoreStepsThanAPartitionRemembersRecordsItsCompletion() throws Exception {
    createTenant("many-steps").callSuccessfully("POST", "/messages", MESSAGE);
    try (PawlClient client = cluster.connect()) {
      Admin admin = client.getAdmin().withIdempotencyKey("k", "secret");
      Supplier<String> steps =
          () -> {
            IntStream.range(0, 1_100)
                .parallel()
                .forEach(
                    _ ->
                        client
                            .getAdmin()
                            .changeInstance("many-steps", "gps", "echo", "k", Change.EVICT, null));
            return "applied";
          };

      assertThat(admin.applyOnce("many-steps", "gps", new byte[0], true, steps)).isNotNull();
      assertThat(admin.applyOnce("many-steps", "gps", new byte[0], true, steps)).isNull();
    }
  }

  @Test
  void repeatOfAResubmissionWithFailuresReportsNoSuccess() throws Exception {
    Caller admin = createTenant("repeated-resubmission");
    // The payload exceeds the module's memory.
    admin.callSuccessfully(
        "POST", "/messages", "{\"key\":\"k\",\"payload\":\"" + "x".repeat(70_000) + "\"}");
    String[] header = {"Idempotency-Key", "resubmission"};
    assertThat(admin.call("POST", "/dead-letters/resubmit-all", "", header).body())
        .contains("CALLBACK_TRAPPED");

    assertThat(admin.call("POST", "/dead-letters/resubmit-all", "", header).body())
        .contains("CHANGE_EXPIRED");
  }

  @Test
  void repeatOfAFailedChangeReportsNoSuccess() throws Exception {
    Caller admin = createTenant("repeated-failure");
    String[] header = {"Idempotency-Key", "deletion"};
    assertThat(admin.call("DELETE", "/sources/missing", "", header).statusCode()).isEqualTo(404);

    assertThat(admin.call("DELETE", "/sources/missing", "", header).body())
        .contains("CHANGE_EXPIRED");
  }

  @Test
  void tokenCreationThatIsRepeatedWithItsChangeIdNamesTheFirstToken() throws Exception {
    Caller admin = createTenant("repeated-token").withPrefix("");
    String path = "/v1/tenants/repeated-token/tokens";
    String create = path + "?role=read&change_id=" + createChangeId(admin);
    String tokenId = JSON.readTree(admin.callSuccessfully("POST", create, "")).get("id").asText();
    String expected = admin.callSuccessfully("GET", path, "");

    assertThat(admin.call("POST", create, "").body()).contains("CHANGE_EXPIRED", tokenId);
    assertThat(admin.callSuccessfully("GET", path, "")).isEqualTo(expected);
  }

  @Test
  void promotionOrAbortWithAnOlderChangeIdLeavesALaterRolloutRunning() throws Exception {
    Caller admin = createTenant("delayed-abort");
    String query = "?change_id=" + createChangeId(admin);
    byte[] binary = WatCompiler.compile(ECHO_WAT.replace("\"memory\") 1", "\"memory\") 2"));
    HttpRequest deploy = admin.createRequest("PUT", "/modules/echo?percent=10", binary);
    assertThat(HTTP.send(deploy, BodyHandlers.ofString()).body()).contains("\"version\":2");

    assertThat(admin.call("POST", "/modules/echo/promote" + query, "").statusCode()).isEqualTo(409);
    assertThat(admin.call("POST", "/modules/echo/abort" + query, "").statusCode()).isEqualTo(409);
    admin.callSuccessfully("POST", "/modules/echo/abort?change_id=" + createChangeId(admin), "");
  }

  private static String createChangeId(Caller admin) throws Exception {
    String issued = admin.withPrefix("").callSuccessfully("POST", "/v1/change-ids", "");
    return JSON.readTree(issued).get("change_id").asText();
  }

  @Test
  void afterAnErasureARetryIsADuplicateAndAHigherEpochApplies() throws Exception {
    Caller admin = createTenant("restarted-counter");
    String message = "{\"key\":\"k\",\"sequence_epoch\":%d,\"sequence\":0,\"payload\":\"%s\"}";
    admin.callSuccessfully("POST", "/messages", message.formatted(0, "old device"));
    admin.callSuccessfully("DELETE", "/keys/k", "");

    assertThat(admin.callSuccessfully("POST", "/messages", message.formatted(0, "old device")))
        .contains("\"duplicates\":1");
    assertThat(admin.call("GET", "/modules/echo/instances/k", "").statusCode()).isEqualTo(404);

    assertThat(admin.callSuccessfully("POST", "/messages", message.formatted(1, "new device")))
        .contains("\"applied\":1");
    assertThat(admin.call("GET", "/modules/echo/instances/k", "").statusCode()).isEqualTo(200);
  }

  @Test
  void changeIdCreatesNoRemovedStreamAndRepeatsADeletionsResult() throws Exception {
    Caller admin = createTenant("removing-once");
    String query =
        "?change_id="
            + JSON.readTree(admin.withPrefix("").callSuccessfully("POST", "/v1/change-ids", ""))
                .get("change_id")
                .asText();
    admin.callSuccessfully("DELETE", "/subscriptions/default" + query, "");
    int repeatStatus = admin.call("DELETE", "/subscriptions/default" + query, "").statusCode();
    admin.callSuccessfully("DELETE", "?discard_unread=true", "");

    int deployStatus =
        admin.call("PUT", "/modules/echo" + query, "export function onMessage() {}").statusCode();

    assertThat(new int[] {repeatStatus, deployStatus}).containsExactly(204, 409);
  }

  @Test
  void cursorOfADeletedSubscriptionCommitsToAnotherButNotToANamesake() throws Exception {
    Caller admin = createTenant("replacing");
    admin.callSuccessfully("POST", "/messages", MESSAGE);
    String cursor =
        admin
            .callSuccessfully("GET", "/outputs?subscription=default&follow=false", "")
            .lines()
            .filter(line -> line.startsWith("id: "))
            .findFirst()
            .orElseThrow()
            .substring("id: ".length());
    admin.callSuccessfully("PUT", "/subscriptions/alerts?replace_default=true", "");

    admin.callSuccessfully("PUT", "/subscriptions/alerts/cursor", cursor);

    admin.callSuccessfully("PUT", "/subscriptions/default", "");
    assertProblem(admin.call("PUT", "/subscriptions/default/cursor", cursor), 404, "NOT_FOUND");
  }

  @Test
  void resetThatIsRepeatedWithItsIdempotencyKeyAppliesOnce() throws Exception {
    Caller admin = createTenant("resetting");
    String reset = "/modules/echo/instances/k/reset";
    String[] header = {"Idempotency-Key", "reset-1"};
    admin.callSuccessfully("POST", "/messages", MESSAGE);
    admin.callSuccessfully("POST", reset, "", header);
    assertThat(getState(admin, "k")).isEmpty();
    admin.callSuccessfully("POST", "/messages", MESSAGE);

    admin.callSuccessfully("POST", reset, "", header);
    assertProblem(
        admin.call("DELETE", "/modules/echo/instances/k", "", header), 422, "SOURCE_MISMATCH");
    try (PawlClient client = cluster.connect()) {
      int streamId = client.findStream("resetting", "gps").id();
      int partition = client.getStreamRouting(streamId).getPartition(new byte[] {'k'});
      var eviction = new ChangeInstance(streamId, "echo", "k", Change.EVICT, null);
      for (int count = 0; count <= ChangeResults.MAX_COUNT; count += 64) {
        PawlClient.await(
            PawlClient.collectResults(
                Stream.generate(() -> client.call(partition, eviction)).limit(64).toList()));
      }
    }
    assertProblem(admin.call("POST", reset, "", header), 409, "CHANGE_EXPIRED");
    assertThat(getState(admin, "k")).asString().isEqualTo("v");
  }
}
