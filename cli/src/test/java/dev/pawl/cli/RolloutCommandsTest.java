package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.AbortRollout;
import dev.pawl.protocol.CatalogRequest.PromoteRollout;
import dev.pawl.protocol.Routing;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RolloutCommandsTest extends ClientCommandsTestBase {
  @Test
  void largerShareIncludesTheSmallerAndStatsCompareBothVersions() throws IOException {
    assertThat(deployAppender('?', "--percent", "30").out()).contains("30% of the keys");
    sendCsv(0, 37).assertSuccess();
    List<String> firstKeys = listKeysOnVersion(2);

    assertThat(firstKeys).hasSizeBetween(5, 18);
    assertThat(getStats().get("versions").findValues("output_count"))
        .map(JsonNode::asInt)
        .containsExactly(37 - firstKeys.size(), firstKeys.size());
    assertThat(run("instance", "list", module, "--outdated", "--json").parseRows()).isEmpty();

    run("module", "promote", module, "--percent", "70").assertSuccess();
    assertThat(listKeysOnVersion(2)).containsAll(firstKeys).hasSizeBetween(19, 32);
    assertThat(run("module", "promote", module).out())
        .startsWith("The rollout")
        .contains("is complete");
    assertThat(run("module", "promote", module).out()).startsWith("Nothing changed");
    assertThat(listKeysOnVersion(2)).hasSize(37);
    assertThat(run("module", "abort", module).err()).contains("pawl module rollback");
  }

  @Test
  void refusesWhatWouldGiveAKeyASecondBoundary() throws IOException {
    assertThat(run("module", "promote", module).err()).contains("has no rollout");
    assertThat(deployAppender('?', "--percent", "0").err()).contains("from 1 to 100");
    assertThat(deployAppender('?', "--percent", "5", "--reset-state").err())
        .contains("applies to all keys");
    deployAppender('?', "--percent", "30").assertSuccess();

    assertThat(deployAppender('?', "--percent", "30").out()).startsWith("Nothing changed");
    assertThat(run("module", "promote", module, "--percent", "20").err()).contains("cannot shrink");
    assertThat(
            List.of(
                deployAppender('#'),
                run("module", "rollback", module, "2"),
                run("module", "config", "set", module, writeFile("config", "a").toString())))
        .allSatisfy(result -> assertThat(result.err()).contains("is rolling version 2 out"));

    assertThat(run("module", "abort", module).out()).contains("Version 3 restores version 1");
    assertThat(run("module", "abort", module).out()).startsWith("Nothing changed");
    assertThat(run("module", "promote", module).err()).contains("was aborted");
  }

  @Test
  void delayedRequestsLeaveALaterRolloutAlone() throws IOException {
    deployAppender('?', "--percent", "30").assertSuccess();
    run("module", "abort", module).assertSuccess();
    deployAppender('#', "--percent", "1").assertSuccess();

    try (PawlClient client = cluster.connect()) {
      for (CatalogRequest<?> request :
          List.of(
              new PromoteRollout(tenant, "gps", "appender", 100, 2),
              new AbortRollout(tenant, "gps", "appender", 2))) {
        assertThatThrownBy(() -> PawlClient.await(client.call(Routing.CATALOG_GROUP, request)))
            .hasMessageContaining("version 4 of module appender started after this request");
      }
    }
  }

  @Test
  void trappingVersionStopsByItselfAndSaysWhy() throws Exception {
    deployAppender('{', "--percent", "30").assertSuccess();
    sendCsv(0, 740).assertSuccess();
    while (getStats().at("/rollout/state").asText().equals("running")) {
      Thread.sleep(100);
    }

    assertThat(run("module", "stats", module).out())
        .contains("stopped by itself at 30%: version 2 trapped in");
    assertThat(run("module", "promote", module).err())
        .contains("was stopped: version 2 trapped in");
    sendCsv(0, 777).assertSuccess();
    assertThat(listKeysOnVersion(3)).hasSize(37);
  }

  @Test
  void abortedVersionTakesNoInstanceThatAnEarlierRolloutLeftBehind() throws IOException {
    sendCsv(0, 37).assertSuccess();
    deploySecondLayout("first", 70);
    List<String> convertedKeys = listKeysOnVersion(2);
    run("module", "abort", module).assertSuccess();
    deploySecondLayout("second", 10);
    List<String> shareKeys = listKeysOnVersion(4);

    run("module", "abort", module).assertSuccess();

    assertThat(shareKeys).isNotEmpty().hasSizeLessThan(convertedKeys.size());
    assertThat(listKeysOnVersion(4)).isEqualTo(shareKeys);
    run("module", "rollback", module, "4").assertSuccess();
    assertThat(listKeysOnVersion(6)).hasSize(37);
  }

  private void deploySecondLayout(String data, int percent) throws IOException {
    String wat =
        """
        (module (memory (export "memory") 1) (data (i32.const 0) "%s")
          (func (export "state_version") (result i32) (i32.const 2))
          (func (export "on_upgrade") (param i32))
          (func (export "on_message")))
        """
            .formatted(data);
    String file = writeFile("rule.wat", wat).toString();
    run("module", "deploy", module, file, "--percent", String.valueOf(percent)).assertSuccess();
  }

  private JsonNode getStats() throws IOException {
    return run("module", "stats", module, "--json").parseRecord();
  }

  private List<String> listKeysOnVersion(int version) throws IOException {
    return run("instance", "list", module, "--json").parseRows().stream()
        .filter(row -> row.get("module_version").asInt() == version)
        .map(row -> row.get("key").asText())
        .toList();
  }
}
