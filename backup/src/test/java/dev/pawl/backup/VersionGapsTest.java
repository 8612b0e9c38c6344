package dev.pawl.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.Rollout;
import java.util.List;
import org.junit.jupiter.api.Test;

class VersionGapsTest {
  private static final ModuleDefinition MODULE =
      new ModuleDefinition(
          1,
          "m",
          List.of(createVersion(1, "first"), createVersion(2, "second")),
          new Rollout(2, 1, 10, Rollout.State.RUNNING, null));

  @Test
  void moduleWithNoLostVersionIsUnchanged() {
    assertThat(VersionGaps.skipLostVersions(MODULE, 2)).isEqualTo(MODULE);
  }

  @Test
  void currentVersionAndItsRolloutSkipLostNumbers() {
    ModuleDefinition restored = VersionGaps.skipLostVersions(MODULE, 3);

    assertThat(restored.findVersion(3)).isEmpty();
    assertThat(restored.getCurrentVersion()).isEqualTo(createVersion(4, "second"));
    assertThat(restored.findRunningRollout())
        .isEqualTo(new Rollout(4, 1, 10, Rollout.State.RUNNING, null));
  }

  private static Version createVersion(int number, String sha256) {
    return new Version(number, sha256, 0, 0, 1, 0, 0, 0, false);
  }
}
