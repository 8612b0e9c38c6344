package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.Output;
import dev.pawl.sandbox.WatCompiler;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class HttpApiTest extends HttpTestBase {
  @Test
  void aRepeatedDeployOrRollbackSaysThatNothingChanged() throws Exception {
    Caller caller = createTenant("versions");
    byte[] other = WatCompiler.compile(ECHO_WAT.replaceFirst("\\)\\s*$", "(func))"));
    try (PawlClient client = cluster.connect()) {
      assertThat(
              client.getAdmin().deployVersion("versions", "gps", "echo", other, false).isChanged())
          .isTrue();
      assertThat(
              client.getAdmin().deployVersion("versions", "gps", "echo", other, false).isChanged())
          .isFalse();
    }

    assertThat(caller.callSuccessfully("POST", "/modules/echo/rollback", ""))
        .contains("\"version\":3", "\"changed\":true");
    assertThat(caller.callSuccessfully("POST", "/modules/echo/rollback?version=1", ""))
        .contains("\"version\":3", "\"changed\":false");
    assertProblem(
        caller.call("POST", "/modules/echo/rollback?version=x", ""), 400, "INVALID_ARGUMENT");
  }

  @Test
  void deployRunsItsWarmUpMessage() throws Exception {
    Caller caller = createTenant("warm");
    // Every byte of this binary is ASCII.
    String wasm =
        new String(
            WatCompiler.compile(
                "(module (memory (export \"memory\") 1) (func (export \"on_message\") unreachable))"),
            UTF_8);

    assertThat(caller.call("PUT", "/modules/other?warm_up=x", wasm).body())
        .contains("warm-up message 1 trapped");
    caller.callSuccessfully("PUT", "/modules/other", wasm);
  }

  @Test
  void configurationIsSetReadAndEmptied() throws Exception {
    Caller caller = createTenant("configs");

    assertThat(caller.callSuccessfully("PUT", "/modules/echo/config", "{\"limit\": 1}"))
        .contains("\"version\":2", "\"config_bytes\":12");
    assertThat(caller.callSuccessfully("GET", "/modules/echo/config", ""))
        .isEqualTo("{\"limit\": 1}");
    assertThat(caller.callSuccessfully("PUT", "/modules/echo/config", ""))
        .contains("\"version\":3", "\"config_bytes\":0");
    assertProblem(caller.call("PUT", "/modules/other/config", "x"), 404, "NOT_FOUND");
  }

  @Test
  void payloadsArriveAsFromTheCommandLineAndInstancesCanBeManaged() throws Exception {
    Caller caller = createTenant("instances");
    String body =
        """
        [{"key": "a/b é+", "payload": {"x": 1.50, "é": [1e400]}}, {"payload": "é", "key": "text"}]
        {"key": "binary", "payload_base64": "AP8="} {"key": 7, "payload": 1.0}
        """;
    assertThat(caller.callSuccessfully("POST", "/messages", "\uFEFF" + body))
        .contains("\"applied\":4");
    assertThat(getState(caller, "7")).asString(UTF_8).isEqualTo("1.0");
    caller.callSuccessfully("DELETE", "/modules/echo/instances/7", "");

    String instances = "/modules/echo/instances";
    assertThat(getState(caller, "a%2Fb%20%C3%A9+"))
        .asString(UTF_8)
        .isEqualTo("{\"x\":1.50,\"é\":[1e400]}");
    assertThat(getState(caller, "text")).asString(UTF_8).isEqualTo("é");
    assertThat(getState(caller, "binary")).containsExactly(0, -1);

    caller.callSuccessfully("POST", instances + "/text/reset", "");
    assertThat(getState(caller, "text")).isEmpty();
    assertProblem(
        caller.call("DELETE", instances + "/text?if_generation=0", ""), 409, "GENERATION_MISMATCH");
    caller.callSuccessfully("DELETE", instances + "/binary", "");

    JsonNode page = caller.getJson(instances);
    List<String> keys = new ArrayList<>(page.findValuesAsText("key"));
    while (page.hasNonNull("next_page_token")) {
      page = caller.getJson(instances + "?page_token=" + page.get("next_page_token").asText());
      keys.addAll(page.findValuesAsText("key"));
    }
    assertThat(keys).containsExactlyInAnyOrder("a/b é+", "text");
  }

  @Test
  void anIdempotencyKeyAppliesABatchOnceAcrossNodes() throws Exception {
    Caller caller = createTenant("idempotent");
    Caller otherNode = new Caller(3, caller.token(), caller.prefix());
    String[] header = {"Idempotency-Key", "batch-1"};
    caller.callSuccessfully("POST", "/messages", createBatch(20), header);
    assertThat(otherNode.callSuccessfully("POST", "/messages", createBatch(20), header))
        .contains("\"applied\":0,\"duplicates\":20");
    assertProblem(caller.call("POST", "/messages", createBatch(1), header), 422, "SOURCE_MISMATCH");
    assertThat(readEventFields(caller, "data", "")).hasSize(20);
  }

  @Test
  void twoRequestsWithoutAnIdentityAreTwoMessages() throws Exception {
    Caller caller = createTenant("repeated-batch");
    caller.callSuccessfully("POST", "/messages", MESSAGE);

    caller.callSuccessfully("POST", "/messages", MESSAGE);

    assertThat(readEventFields(caller, "data", "")).as("outputs after the repeat").hasSize(2);
  }

  @Test
  void aReusedKeyIsRefusedWholeInEveryPartitionAndAfterFailovers() throws Exception {
    Caller caller = createTenant("reused");
    // With 20 keys, each node leads the partition of some claim.
    List<String> keys = IntStream.range(0, 20).mapToObj(index -> "upload-" + index).toList();
    for (String key : keys) {
      caller.callSuccessfully("POST", "/messages", MESSAGE, "Idempotency-Key", key);
    }
    for (int killedNodeId : cluster.getNodeIds()) {
      cluster.kill(killedNodeId);
      try {
        Caller survivor = new Caller(killedNodeId % 3 + 1, caller.token(), caller.prefix());
        for (String key : keys) {
          // The first batch reached one partition, and this one reaches all.
          assertProblem(
              survivor.call("POST", "/messages", createBatch(60), "Idempotency-Key", key),
              422,
              "SOURCE_MISMATCH");
          assertThat(
                  survivor.callSuccessfully("POST", "/messages", MESSAGE, "Idempotency-Key", key))
              .contains("\"applied\":0,\"duplicates\":1");
        }
      } finally {
        cluster.start(killedNodeId);
        cluster.waitUntilReady();
      }
    }
    assertThat(readEventFields(caller, "data", "")).hasSize(keys.size());
  }

  @Test
  void oneOfSeveralConcurrentBatchesUnderAKeyApplies() throws Exception {
    Caller caller = createTenant("race");
    List<CompletableFuture<HttpResponse<String>>> responses = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      Caller sender = new Caller(index % 3 + 1, caller.token(), caller.prefix());
      byte[] body = createBatch(2).replace("key-", index + "-").getBytes(UTF_8);
      responses.add(
          HTTP.sendAsync(
              sender.createRequest("POST", "/messages", body, "Idempotency-Key", "shared"),
              BodyHandlers.ofString()));
    }
    assertThat(responses.stream().map(response -> response.join().statusCode()))
        .containsOnly(200, 422)
        .containsOnlyOnce(200);
    assertThat(readEventFields(caller, "data", "")).hasSize(2);
  }

  @Test
  void aSendReachesTheStreamThatNowHasTheName() throws Exception {
    Caller caller = createTenant("recreated");
    try (PawlClient client = cluster.connect()) {
      for (String[] headers : new String[][] {{}, {"Idempotency-Key", "upload"}}) {
        caller.callSuccessfully("POST", "/messages", MESSAGE);
        client.getAdmin().removeStream("recreated", "gps", false, /* discardsUnread= */ true);
        client
            .getAdmin()
            .deployModule("recreated", "gps", "echo", WatCompiler.compile(ECHO_WAT), false);
        caller.callSuccessfully("POST", "/messages", createBatch(5), headers);
        assertThat(readEventFields(caller, "data", "")).hasSize(5);
      }
      client.getAdmin().removeStream("recreated", "gps", false, /* discardsUnread= */ true);
    }
    assertProblem(caller.call("POST", "/messages", MESSAGE), 404, "NOT_FOUND");
  }

  @Test
  void outputsResumeFromAnEventIdOrACommittedCursor() throws Exception {
    Caller caller = createTenant("resume");
    caller.callSuccessfully("POST", "/messages", createBatch(40));
    String events = caller.callSuccessfully("GET", "/outputs?follow=false", "");
    List<String> outputs = getEventFields(events, "data");
    assertThat(outputs).hasSize(40).doesNotHaveDuplicates();
    String cursor = getEventFields(events, "id").get(14);

    assertThat(readEventFields(caller, "data", "", "Last-Event-ID", cursor))
        .containsExactlyInAnyOrderElementsOf(outputs.subList(15, 40));
    caller.callSuccessfully("PUT", "/subscriptions/default/cursor", cursor);
    assertThat(readEventFields(caller, "data", "&subscription=default"))
        .containsExactlyInAnyOrderElementsOf(outputs.subList(15, 40));
  }

  @Test
  void everyEventIdExpiresOnceALaterOutputIsDropped() throws Exception {
    Caller caller = createTenant("expiry");
    caller.callSuccessfully("POST", "/messages", createBatch(10));
    List<String> ids = readEventFields(caller, "id", "");
    caller.callSuccessfully("PUT", "/subscriptions/default/cursor", ids.getLast());

    for (String query : List.of("?follow=false", "?subscription=default")) {
      for (String id : ids.subList(0, 9)) {
        assertProblem(
            caller.call("GET", "/outputs" + query, "", "Last-Event-ID", id), 410, "CURSOR_EXPIRED");
      }
    }
    assertThat(readEventFields(caller, "id", "", "Last-Event-ID", ids.getLast())).isEmpty();
  }

  @Test
  void aConsumerThatDiscardsPagesStillReadsEveryOutputOnce() throws Exception {
    createTenant("buffer").callSuccessfully("POST", "/messages", createBatch(100));
    List<Output> outputs = new ArrayList<>();
    try (PawlClient client = cluster.connect();
        OutputConsumer consumer =
            client.createConsumer(
                ConsumerOptions.of(client.findStream("buffer", "gps").id())
                    .withBufferBytes(0)
                    .withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        // Lets the pages of several partitions arrive between polls.
        Thread.sleep(50);
        outputs.addAll(consumer.poll(Duration.ofSeconds(1)));
      }
    }
    assertThat(outputs).extracting(Output::key).hasSize(100).doesNotHaveDuplicates();
  }

  @Test
  void aFollowedStreamDeliversNewOutputsUntilItsTokenIsRevoked() throws Exception {
    Caller caller = createTenant("follow");
    JsonNode token = createToken("follow", "read");
    Caller reader = new Caller(2, token.get("secret").asText(), caller.prefix());
    try (Stream<String> lines =
        HTTP.send(reader.createRequest("GET", "/outputs", new byte[0]), BodyHandlers.ofLines())
            .body()) {
      Iterator<String> data = lines.filter(line -> line.startsWith("data: ")).iterator();
      caller.callSuccessfully("POST", "/messages", MESSAGE);
      assertThat(data.next()).contains("\"key\":\"k\"");
      assertProblem(reader.call("POST", "/messages", MESSAGE), 403, "PERMISSION_DENIED");
      operator.callSuccessfully("DELETE", "/v1/tokens/" + token.get("id").asText(), "");
      assertThat(data.next()).contains("UNAUTHENTICATED");
      assertThat(data.hasNext()).isFalse();
    }
  }

  @Test
  void aTenantsTokenReachesNothingOfAnotherTenant() throws Exception {
    Caller owner = createTenant("owner");
    owner.callSuccessfully("POST", "/messages", MESSAGE);
    String cursor = readEventFields(owner, "id", "").getFirst();
    JsonNode ownersToken = createToken("owner", "read");
    Caller other = createTenant("other");
    assertProblem(
        other.call("GET", "/outputs", "", "Last-Event-ID", cursor), 400, "INVALID_ARGUMENT");

    Caller root = other.withPrefix("");
    String requests =
        """
        GET /metrics
        GET /v1/cluster
        GET $STREAM/dead-letters
        GET $STREAM/logs
        GET $TENANT
        PUT $TENANT
        DELETE $TENANT
        POST $TENANT/tokens?role=admin
        DELETE /v1/tokens/$TOKEN
        POST /v1/tokens/$TOKEN/resume
        POST $TENANT/resume-tokens
        POST /v1/resume-tokens
        GET $TENANT/streams
        POST $STREAM/messages
        GET $STREAM/outputs
        PUT $STREAM/subscriptions/default/cursor
        GET $STREAM/modules/echo
        PUT $STREAM/modules/echo
        DELETE $STREAM/modules/echo
        GET $STREAM/modules/echo/instances
        GET $STREAM/modules/echo/instances/k
        DELETE $STREAM/modules/echo/instances/k
        POST $STREAM/modules/echo/instances/k/reset
        """
            .replace("$STREAM", owner.prefix())
            .replace("$TENANT", "/v1/tenants/owner")
            .replace("$TOKEN", ownersToken.get("id").asText());
    for (String request : requests.lines().toList()) {
      String[] parts = request.split(" ", 2);
      assertThat(root.call(parts[0], parts[1], "").statusCode()).as(request).isIn(403, 404);
    }
    assertThat(root.getJson("/v1/tenants").findValuesAsText("name")).containsExactly("other");
    assertThat(getState(new Caller(2, ownersToken.get("secret").asText(), owner.prefix()), "k"))
        .asString(UTF_8)
        .isEqualTo("v");
  }

  @Test
  void trafficHasOnlyTheTenantsThatTheTokenMayRead() throws Exception {
    Caller busy = createTenant("busy");
    Caller quiet = createTenant("quiet").withPrefix("");
    var isMeasured = new AtomicBoolean();
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> load =
          executor.submit(
              () -> {
                while (!isMeasured.get()) {
                  busy.callSuccessfully("POST", "/messages", createBatch(10));
                }
                return null;
              });
      try {
        for (Caller reader : List.of(operator, busy.withPrefix(""))) {
          JsonNode traffic;
          do {
            traffic = reader.getJson("/v1/traffic");
          } while (traffic.get("applied_per_second").asLong() == 0);
          assertThat(traffic.findValuesAsText("name")).containsExactly("busy");
        }
        JsonNode traffic = quiet.getJson("/v1/traffic");
        assertThat(traffic.get("tenants")).isEmpty();
        assertThat(traffic.findValuesAsText("applied_per_second")).containsOnly("0");
        assertThat(traffic.get("ack_p99_millis").isNull()).isTrue();
      } finally {
        isMeasured.set(true);
      }
      load.get();
    }
    Caller sender = new Caller(1, createToken("busy", "send").get("secret").asText(), "");
    assertProblem(sender.call("GET", "/v1/traffic", ""), 403, "PERMISSION_DENIED");
  }

  @Test
  void deadLettersArriveInPages() throws Exception {
    Caller caller = createTenant("traps");
    // The payloads exceed the module's memory.
    String payload = "x".repeat(70_000);
    for (int index = 0; index < 20; index++) {
      caller.callSuccessfully(
          "POST", "/messages", "{\"key\":\"k%d\",\"payload\":\"%s\"}".formatted(index, payload));
    }
    JsonNode page = caller.getJson("/dead-letters");
    List<String> keys = new ArrayList<>(page.findValuesAsText("key"));
    assertThat(keys).hasSizeBetween(1, 19);
    while (page.hasNonNull("next_page_token")) {
      page = caller.getJson("/dead-letters?page_token=" + page.get("next_page_token").asText());
      keys.addAll(page.findValuesAsText("key"));
    }
    assertThat(keys).hasSize(20).doesNotHaveDuplicates();
  }

  @Test
  void invalidRequestsAreRefusedWithNoEffect() throws Exception {
    Caller caller = createTenant("invalid");
    for (String suffix :
        List.of(
            "{",
            "[1]",
            "{\"key\":\"k\"}",
            "{\"key\":null,\"payload\":1}",
            "{\"key\":\"\\ud800\",\"payload\":1}",
            "{\"key\":\"k\",\"payload_base64\":\"!\"}")) {
      assertProblem(caller.call("POST", "/messages", MESSAGE + suffix), 400, "INVALID_ARGUMENT");
    }
    assertProblem(caller.call("POST", "/messages", createBatch(10_001)), 413, "TOO_LARGE");
    assertProblem(
        caller.call("POST", "/messages", MESSAGE + " ".repeat(Exchange.MAX_BODY_BYTES)),
        413,
        "TOO_LARGE");
    assertProblem(caller.call("PUT", "/modules/echo", "text"), 400, "INVALID_MODULE");
    assertProblem(caller.call("GET", "/outputs?folow=false", ""), 400, "INVALID_ARGUMENT");
    assertProblem(caller.call("GET", "/messages", ""), 405, "METHOD_NOT_ALLOWED");
    assertProblem(caller.call("GET", "/unknown", ""), 404, "NOT_FOUND");
    assertProblem(
        new Caller(2, "unknown", caller.prefix()).call("POST", "/messages", MESSAGE),
        401,
        "UNAUTHENTICATED");
    assertThat(readEventFields(caller, "data", "")).isEmpty();
  }

  @Test
  void healthChecksNeedNoTokenAndMetricsCountMessages() throws Exception {
    Caller anonymous = new Caller(1, "unknown", "");
    while (anonymous.call("GET", "/readyz", "").statusCode() != 200) {
      Thread.sleep(100);
    }
    assertThat(anonymous.callSuccessfully("GET", "/healthz", "")).contains("alive");
    assertThat(anonymous.callSuccessfully("GET", "/openapi.yaml", "")).startsWith("openapi: 3.1");
    assertProblem(anonymous.call("GET", "/metrics", ""), 401, "UNAUTHENTICATED");

    createTenant("metrics").callSuccessfully("POST", "/messages", createBatch(30));
    String series =
        "pawl_tenant_messages_applied_total{tenant_id=\"%s\"} "
            .formatted(operator.getJson("/v1/tenants/metrics").get("id"));
    long appliedCount = 0;
    for (int nodeId : cluster.getNodeIds()) {
      String text =
          new Caller(nodeId, operator.token(), "").callSuccessfully("GET", "/metrics", "");
      appliedCount += getSuffixes(text, series).stream().mapToLong(Long::parseLong).sum();
    }
    // A message is counted again if leadership changes before it commits.
    assertThat(appliedCount).isBetween(30L, 90L);
    assertThat(operator.callSuccessfully("GET", "/metrics/usage", ""))
        .contains(
            "pawl_usage_messages_applied_total{tenant=\"metrics\"} 30\n",
            "pawl_subscription_pending_outputs{tenant=\"metrics\",stream=");
    Caller tenant = new Caller(1, createTenant("unprivileged").token(), "");
    for (String path : List.of("/metrics/usage", "/v1/usage")) {
      assertProblem(tenant.call("GET", path, ""), 403, "PERMISSION_DENIED");
    }
  }
}
