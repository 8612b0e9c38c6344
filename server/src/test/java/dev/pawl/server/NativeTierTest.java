package dev.pawl.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeTierTest {
  @TempDir Path directory;

  @Test
  void crashesOfProcessesWithTheSamePidAreAllRemembered() throws IOException {
    Files.writeString(
        directory.resolve("hs_err_pid2.log"), "XMM[15]=0x0000000000000000 0x0000000000000009");
    for (long moduleId : new long[] {5, -6}) {
      Files.writeString(
          directory.resolve("hs_err_pid1.log"),
          "XMM[15]=0x7061776c2d69643a 0x%016x".formatted(moduleId));
      assertThat(NativeTier.readCrashedModuleIds(directory)).contains(moduleId);
    }

    assertThat(NativeTier.readCrashedModuleIds(directory)).containsExactlyInAnyOrder(5L, -6L);
    assertThat(NativeTier.readCrashedModuleIds(directory.resolve("absent"))).isEmpty();
  }
}
