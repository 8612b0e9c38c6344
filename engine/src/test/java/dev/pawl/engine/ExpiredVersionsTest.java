package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the expiry and collection of versions change nothing that an instance computes. */
class ExpiredVersionsTest {
  private final PartitionFixture fixture = new PartitionFixture(1 << 20);
  private final ModuleFixture module = new ModuleFixture(fixture);

  ExpiredVersionsTest() {
    module.deployBinary("append a", false);
    fixture.send(1, "k", "$version");
  }

  @Test
  void droppedBinaryKeepsItsLayout() {
    module.deployBinary("append U", true);
    module.deployBinary("append c", false);
    module.changeConfig(10);
    module.migrateInstances();
    module.collectVersions();
    assertThat(module.getDefinition().versions())
        .flatMap(Version::listBinaryHashes)
        .doesNotContain("append a", "append U");

    module.deployBinary("append U", true);

    assertThat(fixture.getState("k")).isEqualTo("aU");
    assertThatThrownBy(() -> module.deployBinary("append a", false))
        .hasMessageContaining("the binary was version 1, with layout 1");
  }

  @Test
  void collectorRunsNoUpgradeOfARedeployedBinary() {
    module.deployBinary("append U", true);
    module.restoreVersion(1, false);
    module.changeConfig(10);
    module.deployBinary("append U", true);

    module.collectVersions();
    module.restoreVersion(0, false);

    assertThat(fixture.getState("k")).isEqualTo("a");
    assertThat(fixture.getInstance("k").moduleVersion()).isEqualTo(15);
  }

  @Test
  void collectorAppliesNoRecentForcedRollback() {
    module.deployBinary("append U", true);
    assertThat(fixture.getState("k")).isEqualTo("aU");
    module.restoreVersion(1, false);
    module.changeConfig(10);
    module.restoreVersion(13, true);

    module.collectVersions();
    module.deployBinary("append U", true);

    assertThat(fixture.getState("k")).isEqualTo("aU");
  }

  @Test
  void previousVersionIsTheLastOfMergedVersions() {
    module.changeConfig(2);
    module.deployBinary("append $previous", true);
    module.restoreVersion(3, false);
    module.changeConfig(9);

    module.deployBinary("append $previous", true);

    assertThat(fixture.getState("k")).isEqualTo("av3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "collection", "trap invalid", "$version"})
  void rebuildRestoresAStateThatAnEarlierRebuildLeftEmpty(String event) {
    module.deployBinary("log ignored", false);
    assertThat(((Rebuilt) module.rebuildInstance("k")).after().state()).isEmpty();
    if (!event.equals("read") && !event.equals("collection")) {
      fixture.send(1, "k", event);
    }
    module.restoreVersion(1, false);
    if (event.equals("read")) {
      assertThat(fixture.getState("k")).isEmpty();
    } else if (event.equals("collection")) {
      module.changeConfig(10);
      module.collectVersions();
    }
    fixture.restart();

    module.rebuildInstance("k");

    assertThat(fixture.getState("k")).isEqualTo(event.equals("$version") ? "aa" : "a");
    assertThat(fixture.getUsage().instanceCount()).isOne();
  }

  @Test
  void messageKeepsTheGenerationOfAnEmptyInstance() {
    module.deployBinary("log ignored", false);
    long generation = ((Rebuilt) module.rebuildInstance("k")).after().generation();

    fixture.send(1, "k", "$version");

    assertThat(fixture.getInstance("k").generation()).isEqualTo(generation);
  }

  @Test
  void replayOfAnEmptyInstanceHasEveryMessageBeforeAndAfterItsReset() {
    fixture.call(new ChangeInstance(1, "m", "k", Change.RESET, null));
    module.deployBinary("log ignored", false);
    for (int sequence = 0; sequence < 5; sequence++) {
      fixture.send(1, "k", "$version");
    }

    assertThat(fixture.call(new ReplayInstance(1, "m", "k")).stepCount()).isEqualTo(1 + 5);
  }

  @Test
  void messageDeletesAnEmptyInstanceWhileOlderNodesMayApplyIt() {
    fixture.changeCatalog(catalog -> catalog.setClusterVersion(2));
    module.deployBinary("log ignored", false);
    module.rebuildInstance("k");

    fixture.send(1, "k", "$version");

    assertThat(fixture.getUsage().instanceCount()).isZero();
  }
}
