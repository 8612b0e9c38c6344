package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.Quotas;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class HttpApiTest {
  /** Stores each payload as its state, and emits it. */
  private static final String ECHO_WAT =
      """
      (module
        (import "pawl" "input_size" (func $input_size (result i32)))
        (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1)
        (func (export "on_message")
          (call $input_read (i32.const 0) (i32.const 0) (call $input_size))
          (call $state_resize (call $input_size))
          (call $state_write (i32.const 0) (i32.const 0) (call $input_size))
          (call $emit (i32.const 0) (call $input_size))))
      """;

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final String MESSAGE = "{\"key\":\"k\",\"payload\":\"v\"}";

  private static LocalCluster cluster;
  private static Caller operator;

  /** Sends requests with one token, to the paths under {@code prefix} on one node. */
  private record Caller(int nodeId, String token, String prefix) {
    Caller withPrefix(String newPrefix) {
      return new Caller(nodeId, token, newPrefix);
    }

    HttpRequest createRequest(String method, String path, byte[] body, String... headers) {
      URI uri = URI.create(cluster.getConfig(nodeId).findHttpUrl().orElseThrow() + prefix + path);
      HttpRequest.Builder builder =
          HttpRequest.newBuilder(uri)
              .method(method, BodyPublishers.ofByteArray(body))
              .header("Authorization", "Bearer " + token);
      return (headers.length == 0 ? builder : builder.headers(headers)).build();
    }

    HttpResponse<String> call(String method, String path, String body, String... headers)
        throws Exception {
      return HTTP.send(
          createRequest(method, path, body.getBytes(UTF_8), headers), BodyHandlers.ofString());
    }

    String callSuccessfully(String method, String path, String body, String... headers)
        throws Exception {
      HttpResponse<String> response = call(method, path, body, headers);
      assertThat(response.statusCode()).as(response.body()).isIn(200, 204);
      return response.body();
    }

    JsonNode getJson(String path) throws Exception {
      return JSON.readTree(callSuccessfully("GET", path, ""));
    }
  }

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(3).withSmallFootprint().withPartitionCount(6));
    operator = new Caller(1, cluster.getClientOptions().token(), "");
  }

  @AfterAll
  static void stopCluster() {
    HTTP.shutdownNow();
    cluster.close();
  }

  @Test
  void payloadsArriveUnchangedAndInstancesCanBeManaged() throws Exception {
    Caller caller = createTenant("instances");
    String body =
        """
        [{"key": "a/b é+", "payload": {"x": 1.50, "é": [1e400]}}, {"payload": "é", "key": "text"}]
        {"key": "binary", "payload_base64": "AP8="}
        """;
    assertThat(caller.callSuccessfully("POST", "/messages", body)).contains("\"applied\":3");

    String instances = "/modules/echo/instances";
    assertThat(getState(caller, "a%2Fb%20%C3%A9+"))
        .asString(UTF_8)
        .isEqualTo("{\"x\": 1.50, \"é\": [1e400]}");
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
        GET $TENANT
        PUT $TENANT
        DELETE $TENANT
        POST $TENANT/tokens?role=admin
        DELETE /v1/tokens/$TOKEN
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
  void invalidRequestsAreRefusedWithNoEffect() throws Exception {
    Caller caller = createTenant("invalid");
    for (String suffix :
        List.of(
            "{",
            "[1]",
            "{\"key\":\"k\"}",
            "{\"key\":1,\"payload\":1}",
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
  void aQuotaRefusalNamesTheMessagesAndARetryDelay() throws Exception {
    operator.callSuccessfully("PUT", "/v1/tenants/quota", "");
    Quotas defaults = Quotas.DEFAULT;
    try (PawlClient client = cluster.connect()) {
      client
          .getAdmin()
          .setQuotas(
              "quota",
              new Quotas(
                  defaults.messagesPerSecond(),
                  defaults.fuelPerSecond(),
                  6,
                  defaults.stateBytes(),
                  defaults.timerCount(),
                  defaults.backlogBytes(),
                  defaults.sourceCount(),
                  defaults.moduleBytes()));
    }
    Caller caller = createTenant("quota");
    HttpResponse<String> response = caller.call("POST", "/messages", createBatch(100));
    assertProblem(response, 429, "QUOTA_EXCEEDED");
    assertThat(response.headers().firstValue("Retry-After")).hasValue("1");
    JsonNode problem = JSON.readTree(response.body());
    int appliedCount = problem.get("applied").intValue();
    assertThat(problem.get("rejected_indexes")).hasSize(100 - appliedCount);
    assertThat(readEventFields(caller, "data", "")).hasSize(appliedCount);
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
  }

  /** Creates a tenant with the module gps/echo, and returns its administrator on node 2. */
  private static Caller createTenant(String tenant) throws Exception {
    operator.callSuccessfully("PUT", "/v1/tenants/" + tenant, "");
    Caller caller =
        new Caller(
            2,
            createToken(tenant, "admin").get("secret").asText(),
            "/v1/tenants/" + tenant + "/streams/gps");
    HttpResponse<String> response =
        HTTP.send(
            caller.createRequest("PUT", "/modules/echo", WatCompiler.compile(ECHO_WAT)),
            BodyHandlers.ofString());
    assertThat(response.body()).contains("\"version\":1");
    return caller;
  }

  private static JsonNode createToken(String tenant, String role) throws Exception {
    return JSON.readTree(
        operator.callSuccessfully("POST", "/v1/tenants/" + tenant + "/tokens?role=" + role, ""));
  }

  private static String createBatch(int messageCount) {
    return IntStream.range(0, messageCount)
        .mapToObj(index -> "{\"key\":\"key-%d\",\"payload\":%d}".formatted(index, index))
        .collect(Collectors.joining(",", "[", "]"));
  }

  private static byte[] getState(Caller caller, String encodedKey) throws Exception {
    return caller
        .getJson("/modules/echo/instances/" + encodedKey)
        .get("state_base64")
        .binaryValue();
  }

  private static List<String> readEventFields(
      Caller caller, String name, String query, String... headers) throws Exception {
    return getEventFields(
        caller.callSuccessfully("GET", "/outputs?follow=false" + query, "", headers), name);
  }

  private static List<String> getEventFields(String events, String name) {
    return getSuffixes(events, name + ": ");
  }

  private static List<String> getSuffixes(String text, String prefix) {
    return text.lines()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(prefix.length()))
        .toList();
  }

  private static void assertProblem(HttpResponse<String> response, int status, String code)
      throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    assertThat(response.headers().firstValue("Content-Type")).hasValue("application/problem+json");
    assertThat(JSON.readTree(response.body()).get("code").asText()).isEqualTo(code);
  }
}
