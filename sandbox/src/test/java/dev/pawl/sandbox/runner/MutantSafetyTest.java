package dev.pawl.sandbox.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Whatever the verifier accepts must be safe to run; see {@link MutantRunner}. {@code
 * -Dpawl.differential.scale=N} runs N times as many seeds, from {@code -Dpawl.differential.seed}.
 */
@Tag("slow")
class MutantSafetyTest {
  private static final int SCALE = Integer.getInteger("pawl.differential.scale", 1);
  private static final int SEED_COUNT = 100 * SCALE;

  @Test
  void acceptedMutantsAreSafeToRun(@TempDir Path directory) throws Exception {
    assumeTrue(NativePlatform.findObstacle() == null, NativePlatform::findObstacle);
    Path output = directory.resolve("output.txt");
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:+UseSerialGC",
                "-Xmx256m",
                "-cp",
                ManagementFactory.getRuntimeMXBean().getClassPath(),
                MutantRunner.class.getName(),
                Long.getLong("pawl.differential.seed", 0).toString(),
                Integer.toString(SEED_COUNT))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    boolean hasExited = child.waitFor(3L * SCALE, TimeUnit.MINUTES);
    child.destroyForcibly();

    assertThat(hasExited && child.exitValue() == 0).as(Files.readString(output)).isTrue();
    Properties counts = new Properties();
    try (var reader = Files.newBufferedReader(output)) {
      counts.load(reader);
    }
    assertThat(Long.parseLong(counts.getProperty("returned"))).isGreaterThan(10L * SEED_COUNT);
    assertThat(counts).containsKeys("UNCHECKED_ACCESS", "UNWRITTEN_SLOT", "TARGET", "FUEL_CHARGE");
  }
}
