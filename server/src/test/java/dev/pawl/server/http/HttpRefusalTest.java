package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.Quotas;
import dev.pawl.sandbox.WatCompiler;
import java.io.ByteArrayInputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Requests that are refused, whole or in part. */
@Tag("slow")
class HttpRefusalTest extends HttpTestBase {
  private static final String INSTANCES = "/modules/echo/instances/";

  @Test
  void onlyARequestThatIsSafeToRepeatGetsAStatusThatClientsRetry() throws Exception {
    Caller caller = createTenantWithOneInstancePerPartition("partial");

    HttpResponse<String> partial = caller.call("POST", "/messages", createBatch(100));
    assertProblem(partial, 424, "PARTIALLY_APPLIED");
    assertThat(partial.headers().firstValue("Retry-After")).isEmpty();
    JsonNode problem = JSON.readTree(partial.body());
    assertThat(problem.get("cause_code").asText()).isEqualTo("QUOTA_EXCEEDED");
    assertThat(problem.get("applied").intValue()).isEqualTo(6);
    assertThat(problem.get("rejected_indexes")).hasSize(94);
    assertThat(readEventFields(caller, "data", "")).hasSize(6);

    HttpResponse<String> refused = caller.call("POST", "/messages", MESSAGE);
    assertProblem(refused, 429, "QUOTA_EXCEEDED");
    assertThat(refused.headers().firstValue("Retry-After")).hasValue("1");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertProblem(
          caller.call("POST", "/messages", createBatch(100), "Idempotency-Key", "upload"),
          429,
          "PARTIALLY_APPLIED");
    }
    assertThat(readEventFields(caller, "data", "")).hasSize(12);
  }

  @Test
  void aRefusalFailsTheRestOfItsBatchAndNoOtherRequest() throws Exception {
    Caller caller = createTenantWithOneInstancePerPartition("isolated");
    caller.callSuccessfully("POST", "/messages", MESSAGE);
    caller.call("POST", "/messages", createBatch(100));
    // Refused new keys reach every partition, before many messages of the existing key.
    String refusedBatch =
        createBatch(100).replace("key-", "new-")
            + IntStream.range(0, 9_900).mapToObj(_ -> MESSAGE).collect(Collectors.joining());

    for (int round = 0; round < 10; round++) {
      List<CompletableFuture<HttpResponse<String>>> others = new ArrayList<>();
      CompletableFuture<HttpResponse<String>> refused = postAsync(caller, refusedBatch);
      while (!refused.isDone() && others.size() < 100) {
        others.add(postAsync(caller, MESSAGE));
        Thread.sleep(1);
      }
      assertThat(JSON.readTree(refused.join().body()).get("applied").intValue()).isZero();
      assertThat(others).allSatisfy(other -> assertThat(other.join().statusCode()).isEqualTo(200));
    }
  }

  @Test
  void quotedAndUnquotedIdempotencyKeysAreTheSameKey() throws Exception {
    Caller caller = createTenant("quoted");
    caller.callSuccessfully("POST", "/messages", MESSAGE, "Idempotency-Key", "a\"b\\c");
    assertThat(
            caller.callSuccessfully(
                "POST", "/messages", MESSAGE, "Idempotency-Key", "\"a\\\"b\\\\c\""))
        .contains("\"applied\":0,\"duplicates\":1");
    for (String key : List.of("\"\"", "\"open", "\"a\"b\"")) {
      assertInvalid(caller.call("POST", "/messages", MESSAGE, "Idempotency-Key", key));
    }
    assertInvalid(
        caller.call("POST", "/messages", MESSAGE, "Idempotency-Key", "a", "Idempotency-Key", "b"));
    assertThat(readEventFields(caller, "data", "")).hasSize(1);
  }

  @Test
  void invalidUtf8InAUrlNamesNoOtherKey() throws Exception {
    Caller caller = createTenant("utf8");
    caller.callSuccessfully("POST", "/messages", "{\"key\":\"\\ufffd\",\"payload\":\"v\"}");

    for (String key : List.of("%FF", "%C3", "%C0%AF", "%ED%A0%80")) {
      assertInvalid(caller.call("GET", INSTANCES + key, ""));
      assertInvalid(caller.call("DELETE", INSTANCES + key, ""));
      assertThat(caller.call("GET", "/outputs?follow=false&subscription=" + key, "").body())
          .contains("invalid UTF-8");
    }
    assertThat(getState(caller, "%EF%BF%BD")).asString(UTF_8).isEqualTo("v");
  }

  @Test
  void inputThatWouldBeIgnoredIsRefused() throws Exception {
    Caller caller = createTenant("ignored");
    caller.callSuccessfully("POST", "/messages", MESSAGE);
    String reset = INSTANCES + "k/reset";

    for (String header : List.of("If-Match", "If-None-Match", "If-Unmodified-Since")) {
      assertProblem(caller.call("POST", reset, "", header, "\"0\""), 412, "PRECONDITION_FAILED");
    }
    assertProblem(
        caller.call("GET", INSTANCES + "k", "", "If-Match", "\"0\""), 412, "PRECONDITION_FAILED");
    assertInvalid(caller.call("POST", reset, "{\"if_generation\": 0}"));
    assertInvalid(postChunked(caller, reset, "{\"if_generation\": 0}"));
    assertInvalid(caller.call("POST", INSTANCES + "k/evict", "", "Idempotency-Key", "evict-1"));
    assertInvalid(caller.call("POST", reset + "?if_generation=0&if_generation=999999", ""));
    assertInvalid(operator.call("PUT", "/v1/tenants/ignored", "{\"quotas\": {}}"));
    assertThat(getState(caller, "k")).asString(UTF_8).isEqualTo("v");

    caller.callSuccessfully("GET", INSTANCES + "k", "", "If-None-Match", "\"0\"");
    assertThat(postChunked(caller, reset, "").statusCode()).isEqualTo(204);
  }

  @Test
  void encodedOrPartialBodyIsRefused() throws Exception {
    Caller caller = createTenant("encoded");
    String path = INSTANCES + "k";
    caller.callSuccessfully("PUT", path, "plain", "Content-Encoding", "identity");

    assertInvalid(caller.call("PUT", path, "compressed", "Content-Encoding", "gzip"));
    assertInvalid(caller.call("PUT", path, "part", "Content-Range", "bytes 4-7/8"));
    assertInvalid(caller.call("POST", "/messages", MESSAGE, "Content-Encoding", "br"));

    assertThat(getState(caller, "k")).asString(UTF_8).isEqualTo("plain");
  }

  private static Caller createTenantWithOneInstancePerPartition(String tenant) throws Exception {
    Caller caller = createTenant(tenant);
    Quotas defaults = Quotas.DEFAULT;
    try (PawlClient client = cluster.connect()) {
      client
          .getAdmin()
          .setQuotas(
              tenant,
              new Quotas(
                  defaults.messagesPerSecond(),
                  defaults.fuelPerSecond(),
                  // A share is rounded up, and this leaves nothing to borrow.
                  1,
                  defaults.stateBytes(),
                  defaults.timerCount(),
                  defaults.backlogBytes(),
                  defaults.sourceCount(),
                  defaults.moduleBytes()));
      // A deploy waits until every partition works with the current catalog.
      client.getAdmin().deployModule(tenant, "gps", "echo", WatCompiler.compile(ECHO_WAT), true);
    }
    return caller;
  }

  private static CompletableFuture<HttpResponse<String>> postAsync(Caller caller, String body) {
    return HTTP.sendAsync(
        caller.createRequest("POST", "/messages", body.getBytes(UTF_8)), BodyHandlers.ofString());
  }

  private static HttpResponse<String> postChunked(Caller caller, String path, String body)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(caller.createRequest("POST", path, new byte[0]), (_, _) -> true)
            .POST(
                BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body.getBytes(UTF_8))))
            .build();
    return HTTP.send(request, BodyHandlers.ofString());
  }

  private static void assertInvalid(HttpResponse<String> response) throws Exception {
    assertProblem(response, 400, "INVALID_ARGUMENT");
  }
}
