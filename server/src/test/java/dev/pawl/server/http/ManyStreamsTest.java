package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.Delegation;
import dev.pawl.client.Message;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.client.SendStatus;
import dev.pawl.client.StreamMessage;
import dev.pawl.protocol.CatalogRequest.ListTokens;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.Routing;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Sends to many streams and with many tokens through the one client of a node. */
@Tag("slow")
class ManyStreamsTest extends HttpTestBase {
  @Test
  void oneRequestReachesManyStreamsInOrder() throws Exception {
    List<Caller> tenants = List.of(createTenant("many-0"), createTenant("many-1"));
    String body =
        IntStream.range(0, 400)
            .mapToObj(
                index -> createMessage("many-" + index % 2 + "/gps", "key-" + index % 10, index))
            .collect(Collectors.joining(",", "[", "]"));

    assertThat(operator.callSuccessfully("POST", "/v1/messages", body)).contains("\"applied\":400");

    for (int key = 0; key < 10; key++) {
      assertThat(getState(tenants.get(key % 2), "key-" + key))
          .asString(UTF_8)
          .isEqualTo("" + (390 + key));
    }
    assertThat(readEventFields(tenants.getFirst(), "data", "")).hasSize(200);
  }

  @Test
  void aMissingStreamFailsOnlyItsOwnMessages() throws Exception {
    Caller caller = createTenant("missing");
    String body =
        createMessage("missing/none", "a", 1)
            + createMessage("missing/gps", "a", 2)
            + createMessage("nobody/gps", "a", 3);

    HttpResponse<String> response = operator.call("POST", "/v1/messages", body);

    assertProblem(response, 424, "PARTIALLY_APPLIED");
    assertThat(response.body())
        .contains("\"rejected_indexes\":[0,2],\"rejected_codes\":[\"NOT_FOUND\",\"NOT_FOUND\"]");
    assertThat(getState(caller, "a")).asString(UTF_8).isEqualTo("2");
  }

  @Test
  void aMessageWithAStreamIdDoesNotReachANamesake() throws Exception {
    createTenant("namesake");
    Caller sender = new Caller(2, createToken("namesake", "send").get("secret").asText(), "");
    String names = "[\"namesake/gps\",\"namesake/none\"]";
    String ids = sender.callSuccessfully("POST", "/v1/stream-ids", names);
    assertThat(ids.strip()).matches("\\{\"ids\":(\\[[1-9][0-9]*,0]),\"first_ids\":\\1}");
    String path = "namesake/gps@" + ids.substring(ids.indexOf('[') + 1, ids.indexOf(','));
    sender.callSuccessfully("POST", "/v1/messages", createMessage(path, "a", 1));
    operator.callSuccessfully("DELETE", "/v1/tenants/namesake?discard_unread=true", "");
    Caller namesake = createTenant("namesake");

    String body = createMessage("namesake/gps", "a", 2) + createMessage(path, "a", 3);
    assertThat(operator.call("POST", "/v1/messages", body).body())
        .contains("\"rejected_indexes\":[1],\"rejected_codes\":[\"NOT_FOUND\"]");
    assertThat(getState(namesake, "a")).asString(UTF_8).isEqualTo("2");
    assertThat(operator.callSuccessfully("POST", "/v1/stream-ids", names))
        .doesNotContain(ids.substring(0, ids.indexOf(',') + 1))
        .contains("\"first_ids\":[0,0]");
  }

  @Test
  void aLookupOfStreamIdsRefusesInvalidNamesAndOtherTenants() throws Exception {
    createTenant("lookup");
    createTenant("lookup-other");
    Caller sender = new Caller(2, createToken("lookup", "send").get("secret").asText(), "");
    for (String body : List.of("{}", "[1]", "[", "[][]", "[\"gps\"]", "[\"lookup/gps@x\"]")) {
      assertProblem(sender.call("POST", "/v1/stream-ids", body), 400, "INVALID_ARGUMENT");
    }
    assertProblem(
        sender.call("POST", "/v1/stream-ids", "[\"lookup-other/gps\"]"), 403, "PERMISSION_DENIED");
  }

  @Test
  void aMessageOutsideTheTokensRightsRefusesTheWholeRequest() throws Exception {
    Caller own = createTenant("scope");
    Caller other = createTenant("scope-other");
    Caller reader = new Caller(2, createToken("scope", "read").get("secret").asText(), "");
    String first = createMessage("scope/gps", "a", 1);

    for (String stream : List.of("scope-other/gps", "nobody/gps")) {
      assertProblem(
          own.withPrefix("").call("POST", "/v1/messages", first + createMessage(stream, "a", 2)),
          403,
          "PERMISSION_DENIED");
    }
    assertProblem(reader.call("POST", "/v1/messages", first), 403, "PERMISSION_DENIED");
    assertProblem(
        reader.withPrefix(own.prefix()).call("POST", "/messages", MESSAGE),
        403,
        "PERMISSION_DENIED");
    for (String invalid :
        List.of(createMessage("gps", "a", 2), createMessage("scope/a/b", "a", 2), MESSAGE)) {
      assertProblem(
          operator.call("POST", "/v1/messages", first + invalid), 400, "INVALID_ARGUMENT");
    }

    assertThat(readEventFields(own, "data", "")).isEmpty();
    assertThat(readEventFields(other, "data", "")).isEmpty();
  }

  @Test
  void aDevicesOwnJsonNamesItsKey() throws Exception {
    Caller caller = createTenant("device");

    caller.callSuccessfully(
        "POST", "/messages?key_field=device.id", "{\"device\": {\"id\": 7}, \"v\": 1.50}");

    assertThat(getState(caller, "7"))
        .asString(UTF_8)
        .isEqualTo("{\"device\":{\"id\":7},\"v\":1.50}");
    assertProblem(caller.call("POST", "/messages?key_field=id", "{}"), 400, "INVALID_ARGUMENT");
  }

  @Test
  void aSequenceAppliesOnceInAnyBatchAndOnAnyPath() throws Exception {
    Caller caller = createTenant("sequences");
    String template = "{\"stream\":\"sequences/gps\",\"key\":\"7\",\"sequence\":%s,\"payload\":0}";
    String largest = template.formatted("\"" + Long.MAX_VALUE + "\"");

    assertThat(
            operator.callSuccessfully(
                "POST", "/v1/messages", template.formatted(5) + template.formatted(3) + largest))
        .contains("\"applied\":3,\"duplicates\":0");
    assertThat(
            caller.callSuccessfully(
                "POST",
                "/messages",
                template.formatted(4)
                    + template.formatted(3)
                    + largest
                    + template.formatted("null")))
        .contains("\"applied\":2,\"duplicates\":2");
    String fields = "/messages?key_field=a.id&sequence_field=a.n";
    String unused = "{\"a\":{\"id\":7,\"n\":0}}";
    assertThat(caller.callSuccessfully("POST", fields, unused + unused))
        .contains("\"applied\":1,\"duplicates\":1");
    String reused = "{\"a\":{\"n\":5,\"id\":7},\"boot\":2}";
    assertProblem(caller.call("POST", fields, reused), 422, "SOURCE_MISMATCH");
    assertThat(caller.callSuccessfully("POST", fields + "&sequence_epoch_field=boot", reused))
        .contains("\"applied\":1");
    assertProblem(
        caller.call("POST", "/messages", template.formatted("8,\"seq\":8")),
        400,
        "INVALID_ARGUMENT");

    for (String invalid :
        List.of("-1", "1.0", "1e3", "9223372036854775808", "\"\"", "[1]", "true")) {
      assertProblem(
          caller.call("POST", "/messages", template.formatted(invalid)), 400, "INVALID_ARGUMENT");
    }
    assertProblem(
        caller.call("POST", "/messages?key_field=id&sequence_field=n", "{\"id\":7}"),
        400,
        "INVALID_ARGUMENT");
    assertProblem(
        caller.call("POST", "/messages", template.formatted(9), "Idempotency-Key", "k"),
        400,
        "INVALID_ARGUMENT");
    assertThat(readEventFields(caller, "data", "")).hasSize(7);
    String missing = template.formatted(1).replace("/gps", "/none");
    assertProblem(
        operator.call("POST", "/v1/messages", missing + template.formatted(9)),
        404,
        "PARTIALLY_APPLIED");
  }

  @Test
  void aSendFollowsAStreamThatIsCreatedAgain() throws Exception {
    for (int round = 0; round < 3; round++) {
      Caller caller = createTenant("again");
      for (int nodeId : cluster.getNodeIds()) {
        new Caller(nodeId, operator.token(), caller.prefix())
            .callSuccessfully("POST", "/messages", MESSAGE);
      }
      assertThat(readEventFields(caller, "data", "")).hasSize(3);
      operator.callSuccessfully("DELETE", "/v1/tenants/again?discard_unread=true", "");
    }
  }

  /** The delegation stands for a gateway whose copy of the catalog has missed the revocation. */
  @Test
  void theServingNodeRefusesARevokedTokenThatTheGatewayAccepts() throws Exception {
    Caller admin = createTenant("stale");
    String tokenId = createToken("stale", "admin").get("id").asText();
    AtomicBoolean isRevocationKnown = new AtomicBoolean();
    Delegation delegation =
        new Delegation() {
          @Override
          public String getTokenId() {
            return tokenId;
          }

          @Override
          public boolean isRevoked() {
            return isRevocationKnown.get();
          }
        };
    List<Message> messages = List.of(Message.of("k", new byte[] {1}));
    try (PawlClient client = cluster.connect();
        Producer producer = client.createProducer()) {
      int streamId = client.findStream("stale", "gps").id();
      PawlClient view = client.delegate(delegation);
      assertThat(producer.delegate(delegation).sendBatch(streamId, messages).join())
          .allMatch(SendResult::isAcknowledged);
      assertThatThrownBy(() -> view.getAdmin().createTenant("forbidden"))
          .hasMessageContaining("outside the tenant");
      var retained =
          client
              .call(1, new ReadOutputs(streamId, null, PartitionRequest.STORED_CURSOR, 0, 0))
              .join();
      var poll = view.call(1, new ReadOutputs(streamId, null, retained.nextCursor(), 20_000, 0));

      client.getAdmin().revokeToken(tokenId);
      var send = producer.delegate(delegation).sendBatch(streamId, messages);
      var sequenced =
          producer
              .delegate(delegation)
              .sendBatch(List.of(new StreamMessage(streamId, 1, Message.of("other", new byte[1]))));
      var list = view.call(Routing.CATALOG_GROUP, new ListTokens("stale"));
      admin.callSuccessfully("POST", "/messages", createBatch(100));
      Thread.sleep(300);
      isRevocationKnown.set(true);

      assertThat(send.join().getFirst().status()).isEqualTo(SendStatus.REJECTED);
      assertThat(send.join().getFirst().failure().code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
      assertThat(sequenced.join().getFirst().status()).isEqualTo(SendStatus.REJECTED);
      assertThatThrownBy(poll::join).hasMessageContaining("revoked");
      assertThatThrownBy(list::join).hasMessageContaining("revoked");
      assertThat(readEventFields(admin, "data", "")).hasSize(101);
      assertThat(producer.sendBatch(streamId, messages).join())
          .allMatch(SendResult::isAcknowledged);
    }
  }

  private static String createMessage(String stream, String key, int payload) {
    return "{\"stream\":\"%s\",\"key\":\"%s\",\"payload\":%d}".formatted(stream, key, payload);
  }
}
