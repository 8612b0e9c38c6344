package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.protocol.Quotas;
import java.io.IOException;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class AdministrationCommandsTest extends ClientCommandsTestBase {
  @Test
  void concurrentCommandsForDifferentQuotasAllTakeEffect() throws IOException {
    List<String> names = Stream.of(Quotas.Kind.values()).map(Quotas.Kind::getFieldName).toList();

    names.stream()
        .gather(
            Gatherers.mapConcurrent(
                names.size(),
                name -> run("tenant", "quota", tenant, "--" + name.replace('_', '-'), "123456")))
        .toList()
        .forEach(CommandResult::assertSuccess);

    JsonNode quotas = run("tenant", "quota", tenant, "--json").parseRecord();
    assertThat(names).allMatch(name -> quotas.get(name).asLong() == 123_456);
  }

  @Test
  void tokenRevokesItself() throws IOException {
    JsonNode issued = run("token", "create", tenant, "--role", "admin", "--json").parseRecord();
    String token = issued.get("token").asText();

    run("token", "revoke", issued.get("id").asText(), "--token", token).assertSuccess();

    run("tenant", "list", "--token", token).assertFailure("UNAUTHENTICATED", "revoked");
  }

  @Test
  void consumeTokenCommitsAndReadTokenDoesNot() throws IOException {
    sendPayloads("truck", "a");
    String reader = createToken("read");
    String consumer = createToken("consume");

    assertThat(run("outputs", stream, "--json", "--token", reader).parseColumn("key")).hasSize(1);
    run("outputs", stream, "--subscription", "default", "--token", reader)
        .assertFailure("PERMISSION_DENIED", "CONSUME");

    String[] consume = {
      "outputs", stream, "--subscription", "default", "--json", "--token", consumer
    };
    assertThat(run(consume).parseColumn("key")).hasSize(1);
    assertThat(run(consume).parseColumn("key")).isEmpty();
  }

  @Test
  void erasedKeyLeavesEveryCommandAndItsResendIsADuplicate() throws IOException {
    sendCsv(0, 2).assertSuccess();
    sendPayloads("bus-0", "a", "!trap");

    assertThat(run("key", "erase", stream, "bus-0", "--json").parseColumn("key"))
        .containsExactly("bus-0");
    sendCsv(0, 2).assertSuccess();

    run("instance", "get", module, "bus-0").assertFailure("NOT_FOUND", "no instance");
    run("instance", "replay", module, "bus-0").assertFailure("NOT_FOUND", "no instance");
    assertThat(run("outputs", stream, "--json").parseColumn("key")).containsExactly("bus-1");
    assertThat(run("logs", stream, "--json").parseColumn("key")).doesNotContain("bus-0");
    assertThat(run("dead-letter", "list", stream, "--json").parseColumn("key")).isEmpty();

    sendPayloads("bus-0", "new");
    run("instance", "rebuild", module, "bus-0").assertSuccess();
    assertThat(getState("bus-0")).isEqualTo("new");
  }

  @Test
  void expiringTokenCreatesNoPermanentToken() throws IOException {
    String[] create = {"token", "create", tenant, "--role", "admin", "--json"};
    JsonNode expiring = run(concatenate(create, "--expires-in", "1h")).parseRecord();
    assertThat(expiring.hasNonNull("expires_at_millis")).isTrue();

    String[] delegate = concatenate(create, "--token", expiring.get("token").asText());
    assertThat(run(delegate).err()).contains("PERMISSION_DENIED", "shorter lifetime");
    assertThat(run(concatenate(delegate, "--expires-in", "2h")).err())
        .contains("PERMISSION_DENIED");
    run(concatenate(delegate, "--expires-in", "10m")).assertSuccess();

    assertThat(run("token", "list", tenant, "--json").parseRows())
        .as("tokens of the tenant")
        .allMatch(token -> token.hasNonNull("expires_at_millis"));
  }

  private String createToken(String role) throws IOException {
    return run("token", "create", tenant, "--role", role, "--json").parseColumn("token").getFirst();
  }
}
