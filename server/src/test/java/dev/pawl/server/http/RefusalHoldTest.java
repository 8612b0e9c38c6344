package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.RefusalScope;
import dev.pawl.protocol.NodeRequest.ReportRefusal;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.sandbox.WatCompiler;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refusal that most partitions do not see holds the timers of all, and no other tenant's. */
@Tag("slow")
class RefusalHoldTest extends HttpTestBase {
  private static final int KEY_COUNT = 40;

  /** Has a state, and alerts 500 ms after a message that has a payload. */
  private static final String ALERT_WAT =
      """
      (module
        (import "pawl" "input_size" (func $input_size (result i32)))
        (import "pawl" "now_millis" (func $now_millis (result i64)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1)
        (func (export "on_message")
          (call $state_resize (i32.const 1))
          (if (call $input_size)
            (then (call $timer_set (i32.const 1) (i64.add (call $now_millis) (i64.const 500))))))
        (func (export "on_timer") (param i32) (call $emit (i32.const 0) (i32.const 1))))
      """;

  private interface Attempt {
    void run() throws Exception;
  }

  @Test
  void refusedIdempotencyKey() throws Exception {
    Caller caller = createAlertingTenant("claim");
    setQuota("claim", "source_count", 0);

    assertTimersWait(
        "claim",
        caller,
        () -> assertRefused(caller, "/messages", createBatch(KEY_COUNT), "Idempotency-Key", "a"));
  }

  @Test
  void sourceThatSomePartitionsRefuseToOpen() throws Exception {
    Caller caller = createAlertingTenant("open");
    caller.callSuccessfully(
        "POST", "/messages", "{\"key\":\"key-0\",\"payload\":\"\"}", "Idempotency-Key", "a");
    setQuota("open", "source_count", 1);

    try (PawlClient client = connect(caller.token());
        Producer producer = client.createProducer()) {
      int streamId = client.findStream("open", "gps").id();
      assertTimersWait(
          "open",
          caller,
          () ->
              assertThatThrownBy(() -> producer.openSource(streamId, "file"))
                  .hasMessageContaining("source-count"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partlyRefusedBatch(boolean hasSequences) throws Exception {
    String tenant = "partial-" + hasSequences;
    Caller caller = createAlertingTenant(tenant);
    setQuota(tenant, "instance_count", 1);
    String batch = createReports(0, "") + createReport("new", 0, "");

    assertTimersWait(
        tenant,
        caller,
        hasSequences
            ? () -> assertRefused(caller, "/messages", batch)
            : () ->
                assertRefused(
                    caller,
                    "/messages",
                    batch.replace(",\"sequence\":0", ""),
                    "Idempotency-Key",
                    "a"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bodyThatTheNodeHasNoMemoryFor(boolean pathNamesStream) throws Exception {
    String tenant = "body-" + pathNamesStream;
    Caller caller = createAlertingTenant(tenant);
    URI uri = URI.create(caller.getNodeUrl());
    try (Socket upload = new Socket(uri.getHost(), uri.getPort())) {
      String head =
          "POST %s/messages HTTP/1.1\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
              .formatted(caller.prefix(), caller.token(), Exchange.MAX_BODY_BYTES);
      upload.getOutputStream().write(head.getBytes(UTF_8));
      assertThat(upload.getInputStream().readNBytes(12)).asString(UTF_8).endsWith("100");
      Caller sender = pathNamesStream ? caller : caller.withPrefix("/v1");

      assertTimersWait(tenant, caller, () -> assertRefused(sender, "/messages", MESSAGE));
    }
  }

  @Test
  void onlyATokenThatMaySendToAStreamHoldsItsTimers() throws Exception {
    Caller victim = createAlertingTenant("victim");
    try (PawlClient admin = connect(victim.token());
        PawlClient reader = connect(createToken("victim", "read").get("secret").asText());
        PawlClient other = connect(createAlertingTenant("other").token())) {
      var stream = admin.findStream("victim", "gps");
      var report = new ReportRefusal(stream.id());
      var notice = new HoldTimers(List.of(new RefusalScope(stream.tenantId(), stream.id())));
      victim.callSuccessfully("POST", "/messages", createReports(1, "x"));

      // Any hold would be renewed for ever.
      while (countAlerts(victim) < KEY_COUNT) {
        PawlClient.await(other.callAnyNode(report));
        PawlClient.await(other.callAnyNode(new ReportRefusal(PartitionRequest.ALL_STREAMS)));
        assertThatThrownBy(() -> PawlClient.await(other.callAnyNode(notice)))
            .isInstanceOf(PawlException.class);
        assertThatThrownBy(() -> PawlClient.await(reader.callAnyNode(report)))
            .isInstanceOf(PawlException.class);
        assertProblem(
            new Caller(2, "wrong", victim.prefix()).call("POST", "/messages", MESSAGE),
            401,
            "UNAUTHENTICATED");
        Thread.sleep(50);
      }
    }
  }

  /** Repeats {@code attempt} until the later timers of another tenant have all fired. */
  private static void assertTimersWait(String tenant, Caller caller, Attempt attempt)
      throws Exception {
    Caller bystander = createAlertingTenant(tenant + "-bystander");
    attempt.run();
    new Caller(1, caller.token(), caller.prefix())
        .callSuccessfully("POST", "/messages", createReports(1, "x"));
    bystander.callSuccessfully("POST", "/messages", createReports(1, "x"));

    while (countAlerts(bystander) < KEY_COUNT) {
      attempt.run();
      Thread.sleep(100);
    }

    assertThat(countAlerts(caller)).as("alerts").isZero();
  }

  private static void assertRefused(Caller caller, String path, String body, String... headers)
      throws Exception {
    var response = caller.call("POST", path, body, headers);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(429);
  }

  private static int countAlerts(Caller caller) throws Exception {
    return readEventFields(caller, "data", "").size();
  }

  /** Creates a tenant that has instances in every partition, and no timer. */
  private static Caller createAlertingTenant(String tenant) throws Exception {
    Caller caller = createTenant(tenant);
    deployModule(caller, ALERT_WAT);
    caller.callSuccessfully("POST", "/messages", createReports(0, ""));
    return caller;
  }

  private static void deployModule(Caller caller, String wat) throws Exception {
    var request = caller.createRequest("PUT", "/modules/echo", WatCompiler.compile(wat));
    assertThat(HTTP.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
  }

  private static void setQuota(String tenant, String name, long limit) throws Exception {
    operator.callSuccessfully(
        "PATCH", "/v1/tenants/" + tenant + "/quotas", "{\"%s\":%d}".formatted(name, limit));
  }

  private static PawlClient connect(String token) {
    return PawlClient.connect(ClientOptions.of(cluster.getClientOptions().addresses(), token));
  }

  private static String createReports(long sequence, String payload) {
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> createReport("key-" + index, sequence, payload))
        .collect(Collectors.joining());
  }

  private static String createReport(String key, long sequence, String payload) {
    return "{\"key\":\"%s\",\"payload\":\"%s\",\"sequence\":%d}\n"
        .formatted(key, payload, sequence);
  }
}
