package dev.pawl.sandbox.runner;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under {@code ulimit -v}, the tier's reservations leave the JVM room to grow. */
class AddressSpaceLimitTest {
  private static final int RLIMIT_AS = 9;

  /**
   * Limits this process to its size plus the argument's MiB, and reserves as a node does. It prints
   * the number of executors that got their space, and the MiB that are left.
   */
  public static void main(String[] arguments) throws Throwable {
    long limitBytes = readSizeBytes() + (Long.parseLong(arguments[0]) << 20);
    Linker linker = Linker.nativeLinker();
    linker
        .downcallHandle(
            linker.defaultLookup().findOrThrow("setrlimit"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS))
        .invoke(RLIMIT_AS, Arena.global().allocateFrom(JAVA_LONG, limitBytes, limitBytes));
    int spaceCount = NativePlatform.findObstacle() == null ? reserveAllSpaces() : 0;
    System.out.print(spaceCount + " " + ((limitBytes - readSizeBytes()) >> 20));
  }

  private static int reserveAllSpaces() {
    for (int count = 0; ; count++) {
      try {
        var _ = new GuestSpace();
      } catch (VirtualMemory.UnavailableException _) {
        return count;
      }
    }
  }

  private static long readSizeBytes() throws IOException {
    String sizes = Files.readString(Path.of("/proc/self/statm"));
    return Long.parseLong(sizes.substring(0, sizes.indexOf(' '))) * VirtualMemory.PAGE_BYTES;
  }

  /** The limits are just above the first region, both regions, and both with two executors. */
  @ParameterizedTest
  @CsvSource({"2560, 0", "18944, 0", "36864, 1"})
  void reservationsLeaveAMargin(long addedMib, int expectedSpaceCount) throws Exception {
    assumeTrue(NativePlatform.findObstacle() == null);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                Long.toString(addedMib))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String[] results = new String(process.getInputStream().readAllBytes(), UTF_8).split(" ", -1);

    assertThat(process.waitFor()).isZero();
    assertThat(Long.parseLong(results[1])).as("free MiB").isGreaterThan(2_048);
    assertThat(Integer.parseInt(results[0])).isEqualTo(expectedSpaceCount);
  }
}
