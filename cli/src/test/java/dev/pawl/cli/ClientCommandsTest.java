package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.Message;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The client commands, end to end. */
@Tag("slow")
class ClientCommandsTest extends ClientCommandsTestBase {
  @Test
  void sentMessagesReachStateOutputsAndLogs() throws IOException {
    sendPayloads("truck", "a", "b", "c");
    sendPayloads("@van", "d");

    assertThat(getState("truck")).isEqualTo("abc");
    assertThat(getState("@van")).isEqualTo("d");
    assertThat(run("instance", "list", module, "--json").parseColumn("key"))
        .containsExactlyInAnyOrder("truck", "@van");
    List<JsonNode> outputs = run("outputs", stream, "--json").parseRows();
    assertThat(outputs)
        .filteredOn(output -> output.get("key").asText().equals("truck"))
        .map(output -> decodeField(output, "payload_base64"))
        .containsExactly("a", "b", "c");
    assertThat(outputs.getFirst().fieldNames()).toIterable().contains("id", "module", "generation");
    assertThat(run("logs", stream, "--json").parseColumn("text")).contains("a", "d");
    assertThat(run("tenant", "usage", tenant, "--json").parseColumn("instance_count"))
        .containsExactly("2");
    JsonNode replay = run("instance", "replay", module, "truck", "--json").parseRecord();
    assertThat(replay.get("matches").asBoolean()).isTrue();
    assertThat(replay.get("steps")).hasSize(3);
  }

  @Test
  void sourceAppliesEachRowOnceAcrossANodeFailure() throws IOException {
    assertThat(sendCsv(0, 500).parseRecord().get("applied_count").asInt()).isEqualTo(500);
    cluster.kill(1);
    try {
      JsonNode grown = sendCsv(0, 800).parseRecord();
      assertThat(grown.get("applied_count").asInt()).isEqualTo(300);
      assertThat(grown.get("duplicate_count").asInt()).isEqualTo(500);
    } finally {
      cluster.start(1);
      cluster.waitUntilReady();
    }

    sendCsv(0, 799).assertFailure("SOURCE_MISMATCH", "ends before line 801");
    sendCsv(1, 900).assertFailure("SOURCE_MISMATCH", "differs");
    assertThat(run("outputs", stream, "--json").parseColumn("payload_base64"))
        .hasSize(800)
        .doesNotHaveDuplicates();
  }

  @Test
  void aSequenceFieldAppliesEachRowOnceAcrossOverlappingFiles() throws IOException {
    String first = writeFile("first.csv", "id,Report\nbus,2\nbus,1\nvan,1\n").toString();
    String second = writeFile("second.csv", "id;Report\nbus;1\nbus;3\n").toString();
    String[] send = {"send", stream, "--key-field", "id", "--json", "--sequence-field"};

    assertThat(run(concatenate(send, "absent", "--file", first)).err())
        .contains("no column \"absent\"");
    assertThat(run(concatenate(send, "id", "--file", first)).err())
        .contains("line 2", "must be an integer");
    assertThat(
            run(concatenate(send, "report", "--file", first))
                .parseRecord()
                .get("applied_count")
                .asInt())
        .isEqualTo(3);
    assertThat(
            run(concatenate(send, "report", "--file", second))
                .parseRecord()
                .get("duplicate_count")
                .asInt())
        .isEqualTo(1);
    assertThat(getState("bus").replaceAll("[^0-9]", "")).isEqualTo("213");
  }

  @Test
  void totalsAreExactAcrossEvictionsARestartAndAStreamsRemoval() throws IOException {
    sendCsv(0, 500).assertSuccess();
    String state = getState("bus-1");
    assertThat(
            run("instance", "evict", module, "--all", "--json")
                .parseRecord()
                .get("evicted_count")
                .asInt())
        .isEqualTo(37);
    assertThat(getState("bus-1")).isEqualTo(state);
    JsonNode before = run("tenant", "usage", tenant, "--json").parseRecord();
    cluster.killAll();
    cluster.startAll();
    cluster.waitUntilReady();
    sendCsv(0, 1000).assertSuccess();
    run("stream", "remove", stream, "--discard-unread").assertSuccess();

    JsonNode after = run("tenant", "usage", tenant, "--json").parseRecord();
    assertThat(after.get("stream").isNull()).isTrue();
    assertThat(before.get("applied_message_count").asInt()).isEqualTo(500);
    assertThat(after.get("applied_message_count").asInt()).isEqualTo(1000);
    assertThat(after.get("fuel_used").asLong())
        .isCloseTo(2 * before.get("fuel_used").asLong(), withinPercentage(5))
        .isPositive();
  }

  @Test
  void badLineLeavesNothingSent() throws IOException {
    Path file = writeFile("bad.jsonl", "{\"key\": \"a\", \"payload\": 1}\n{\"key\": \"b\"}\n");

    run("send", stream, "--file", file.toString()).assertFailure("INVALID_ARGUMENT", "line 2");
    run("send", stream, "--file", directory.resolve("absent").toString())
        .assertFailure("NOT_FOUND");
    run("send", tenant + "/absent", "--file", file.toString()).assertFailure("NOT_FOUND");
    assertThat(run("outputs", stream, "--json").parseRows()).isEmpty();
  }

  @Test
  void listFiltersProjectsAndCountsJsonStates() throws IOException {
    sendPayloads("fast", "{\\\"speed\\\": 93, \\\"fuel\\\": 1}");
    sendPayloads("slow", "{\\\"speed\\\": 40}");
    sendPayloads("binary", "abc");
    String[] list = {"instance", "list", module, "--where", "state.speed > 90", "--json"};

    CommandResult matches = run(list);
    assertThat(matches.parseColumn("key")).containsExactly("fast");
    assertThat(matches.parseColumn("layout")).containsExactly("1");
    assertThat(matches.err()).contains("unreadable instances: 1", "binary: the state is not JSON");
    assertThat(run(concatenate(list, "--fields", "speed")).parseRecord())
        .hasToString("{\"key\":\"fast\",\"fields\":{\"speed\":93}}");
    assertThat(run(concatenate(list, "--count")).parseRecord())
        .hasToString("{\"count\":1,\"unreadable_count\":1}");
    assertThat(run(concatenate(list, "--count", "--outdated")).parseColumn("count"))
        .containsExactly("0");
    run(concatenate(list, "--count", "--fields", "speed")).assertFailure("INVALID_ARGUMENT");
    run("instance", "list", module, "--where", "speed > 90")
        .assertFailure("INVALID_ARGUMENT", "the variables are key and state");
  }

  @Test
  void onlyASubscriptionConsumesOutputs() throws IOException {
    sendPayloads("truck", "a", "b");
    assertThat(run("outputs", stream, "--json").parseRows()).hasSize(2);
    CommandResult firstRead = run("outputs", stream, "--subscription", "alerts", "--json");
    assertThat(firstRead.parseRows()).hasSize(2);
    assertThat(firstRead.err()).contains("Created subscription 'alerts'");
    sendPayloads("truck", "c");

    assertThat(run("outputs", stream, "--subscription", "alerts", "--json").parseRows()).hasSize(1);
    assertThat(run("outputs", stream, "--json").parseRows()).hasSize(3);
    assertThat(run("outputs", "--all-tenants", "--json").parseColumn("tenant")).contains(tenant);
    run("subscription", "delete", stream, "alerts").assertSuccess();
    run("subscription", "create", stream, "sink", "--replace-default").assertSuccess();
    assertThat(run("subscription", "list", stream, "--json").parseColumn("name"))
        .containsExactly("sink");
  }

  @Test
  void webhookKeepsItsSecretUntilItIsRotated() throws IOException {
    String[] create = {"subscription", "create", stream, "alerts", "--json", "--replace-default"};
    String[] withWebhook = concatenate(create, "--webhook", "https://receiver.invalid/a");
    List<String> secret = run(withWebhook).parseColumn("secret");

    assertThat(secret).singleElement().asString().startsWith("whsec_");
    assertThat(run(withWebhook).parseColumn("secret")).isEqualTo(secret);
    assertThat(run(concatenate(withWebhook, "--rotate-secret")).parseColumn("secret"))
        .hasSize(1)
        .isNotEqualTo(secret);
    run(concatenate(create, "--webhook", "receiver.invalid")).assertFailure("INVALID_ARGUMENT");
    assertThat(run(concatenate(create, "--rotate-secret")).err()).contains("needs --webhook");
    assertThat(run("subscription", "list", stream, "--json").parseColumn("webhook"))
        .containsExactly("https://receiver.invalid/a");
  }

  @Test
  void aBatchIsCommittedOnlyOnceItsCommandHasSucceeded() throws IOException {
    sendCsv(0, 100).assertSuccess();
    List<String> printedBefore = run("outputs", stream, "--json").out().lines().toList();
    Path handled = directory.resolve("handled.jsonl");
    String[] outputs = {"outputs", stream, "--subscription", "default", "--exec"};

    CommandResult failed = run(concatenate(outputs, "exit 3"));
    assertThat(failed.err()).contains("status 3");
    assertThat(getPendingCount()).isEqualTo(100);

    run(concatenate(outputs, "cat >> " + handled, "--shard", "0/2")).assertSuccess();
    assertThat(Files.readAllLines(handled)).hasSize(100 - getPendingCount()).hasSizeBetween(1, 99);
    run(concatenate(outputs, "cat >> " + handled, "--shard", "1/2")).assertSuccess();
    assertThat(getPendingCount()).isZero();
    assertThat(Files.readAllLines(handled)).containsExactlyInAnyOrderElementsOf(printedBefore);
  }

  private int getPendingCount() throws IOException {
    return run("subscription", "list", stream, "--json").parseRecord().get("pending_count").asInt();
  }

  @Test
  void lastSubscriptionWithUnreadOutputsIsDeletedOnlyIfConfirmed() throws IOException {
    sendPayloads("truck", "a", "b");

    run("subscription", "delete", stream, "default")
        .assertFailure("CONFIRMATION_REQUIRED", "--discard-unread");
    assertThat(run("outputs", stream, "--subscription", "default", "--json").parseRows())
        .hasSize(2);
    run("subscription", "delete", stream, "default").assertSuccess();

    run("subscription", "create", stream, "late").assertSuccess();
    sendPayloads("truck", "c");
    run("subscription", "delete", stream, "late", "--discard-unread").assertSuccess();
    assertThat(run("subscription", "list", stream, "--json").parseRows()).isEmpty();
  }

  @Test
  void resubmittingAllContinuesPastDeadLettersThatCannotRunOrTrapAgain() throws IOException {
    String removed = stream + "/removed";
    run("module", "deploy", removed, directory.resolve("appender.wat").toString()).assertSuccess();
    sendPayloads("truck", "a", "!b", "!c");
    run("module", "remove", removed).assertSuccess();

    run("dead-letter", "resubmit", stream, "--all")
        .assertFailure("no longer has module", "CALLBACK_TRAPPED", "4 of 4 dead letters failed");
    deployAppender('?').assertSuccess();
    run("dead-letter", "resubmit", stream, "--all")
        .assertFailure("error: OUTCOME_UNKNOWN", "2 of 4 dead letters failed");

    assertThat(getState("truck")).isEqualTo("a!b!c");
    assertThat(run("dead-letter", "list", stream, "--json").parseColumn("module"))
        .containsExactly("removed", "removed");
  }

  @Test
  void changesInstances() throws IOException {
    sendPayloads("truck", "a");
    run("instance", "evict", module, "truck").assertSuccess();
    assertThat(getState("truck")).isEqualTo("a");
    String generation =
        run("instance", "get", module, "truck", "--json").parseColumn("generation").getFirst();

    run("instance", "reset", module, "truck", "--if-generation", generation).assertSuccess();
    sendPayloads("truck", "b");
    run("instance", "delete", module, "truck", "--if-generation", generation)
        .assertFailure("GENERATION_MISMATCH");
    assertThat(getState("truck")).isEqualTo("b");
    run("instance", "delete", module, "truck").assertSuccess();
    run("instance", "get", module, "truck").assertFailure("NOT_FOUND");
  }

  @Test
  void resubmitsADeadLetterToAFixedModule() throws IOException {
    sendPayloads("truck", "a", "!b", "!c");
    List<String> ids = run("dead-letter", "list", stream, "--json").parseColumn("id");
    assertThat(ids).hasSize(2);
    deployAppender('?').assertSuccess();

    run("dead-letter", "resubmit", stream, ids.get(0)).assertSuccess();
    run("dead-letter", "discard", stream, ids.get(1)).assertSuccess();
    assertThat(getState("truck")).isEqualTo("a!b");
    run("dead-letter", "resubmit", stream, ids.get(0)).assertFailure("NOT_FOUND");
    assertThat(run("dead-letter", "list", stream, "--json").parseRows()).isEmpty();
  }

  @Test
  void managesModulesStreamsAndTenants() throws IOException {
    sendPayloads("truck", "a");
    deployAppender('?').assertSuccess();
    run("module", "rollback", module).assertSuccess();
    List<String> hashes = run("module", "versions", module, "--json").parseColumn("sha256");
    assertThat(hashes).hasSize(3).endsWith(hashes.getFirst());
    assertThat(getState("truck")).isEqualTo("a");

    deployAppender('?', "--reset-state").assertSuccess();
    run("instance", "get", module, "truck").assertFailure("NOT_FOUND");
    run("module", "deploy", module, writeFile("bad.wasm", "text").toString())
        .assertFailure("INVALID_MODULE");
    run("module", "deploy", module, writeFile("bad.wat", "(module").toString())
        .assertFailure("INVALID_MODULE");
    assertThat(run("module", "list", stream, "--json").parseColumn("module"))
        .containsExactly("appender");
    run("module", "remove", module).assertSuccess();
    assertThat(run("module", "list", tenant, "--json").parseRows()).isEmpty();
    run("stream", "remove", stream, "--discard-unread").assertSuccess();
    assertThat(run("stream", "list", tenant, "--json").parseRows()).isEmpty();
    run("tenant", "remove", tenant, "--discard-unread").assertSuccess();
    assertThat(run("tenant", "list", "--json").parseColumn("tenant")).doesNotContain(tenant);
  }

  @Test
  void quotaRefusalNamesTheQuotaAndResumesOnceItIsRaised() throws IOException {
    run("tenant", "quota", tenant, "--instance-count", "1").assertSuccess();
    sendCsv(0, 200, "--timeout", "3s").assertFailure("QUOTA_EXCEEDED", "instance", "resume");

    run("tenant", "quota", tenant, "--instance-count", "6000").assertSuccess();
    assertThat(sendCsv(0, 200).parseRecord().get("acknowledged_count").asInt()).isEqualTo(200);
    assertThat(run("outputs", stream, "--json").parseColumn("payload_base64"))
        .hasSize(200)
        .doesNotHaveDuplicates();
  }

  @Test
  void hotKeyBorrowsTheWholeQuotaAndOtherPartitionsKeepTheirShares() throws IOException {
    run("tenant", "quota", tenant, "--state-bytes", "6000").assertSuccess();
    byte[] payload = new byte[100];

    try (PawlClient client = cluster.connect();
        Producer retrying = client.createProducer(ProducerOptions.DEFAULT.withQuotaRetries(true));
        Producer failing = client.createProducer(ProducerOptions.DEFAULT.withQuotaRetries(false))) {
      int streamId = client.findStream(tenant, "gps").id();
      List<Message> messages = Collections.nCopies(60, Message.of("hot", payload));
      assertThat(retrying.sendBatch(streamId, messages).join())
          .allMatch(result -> result.failure() == null);
      assertThat(failing.sendBatch(streamId, messages).join().getFirst().failure())
          .asString()
          .contains("QUOTA_EXCEEDED", "state-bytes");
      EphemeralSource source = failing.createSource(streamId);
      assertThat(
              IntStream.range(0, 30).mapToObj(index -> source.send("key-" + index, payload).join()))
          .anyMatch(result -> result.failure() == null);
    }
    assertThat(getState("hot")).hasSize(6_000);
  }

  @Test
  void tokenIsLimitedToItsRoleUntilItIsRevoked() throws IOException {
    JsonNode issued = run("token", "create", tenant, "--role", "send", "--json").parseRecord();
    String token = issued.get("token").asText();
    assertThat(run("token", "list", tenant, "--json").assertSuccess().out())
        .contains(issued.get("id").asText())
        .doesNotContain(token);

    sendCsv(0, 10, "--token", token).assertSuccess();
    run("outputs", stream, "--token", token).assertFailure("PERMISSION_DENIED");
    run("token", "revoke", issued.get("id").asText()).assertSuccess();
    sendCsv(0, 20, "--token", token).assertFailure("UNAUTHENTICATED");
  }

  @Test
  void keysAndPayloadsCannotControlTheTerminal() throws IOException {
    sendPayloads("\\u001b[2J", "\\u009b\\u202e");

    for (CommandResult result :
        List.of(
            run("outputs", stream),
            run("instance", "list", module),
            run("logs", stream),
            run("logs", stream, "--json"))) {
      assertThat(result.assertSuccess().out())
          .containsIgnoringCase("\\u001b[2J")
          .matches("[ -~\n]+");
    }
  }
}
