package dev.pawl.sandbox.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out whether this process can run the native tier. */
public final class NativePlatform {
  /** As Linux names them. {@code abm} is LZCNT. */
  private static final List<String> CPU_FLAGS = List.of("avx2", "bmi1", "abm", "popcnt", "sse4_1");

  private NativePlatform() {}

  /** Returns why it cannot, or null if it can. */
  public static @Nullable String findObstacle() {
    String system = System.getProperty("os.name") + " on " + System.getProperty("os.arch");
    if (!system.equals("Linux on amd64")) {
      return "the system is " + system + ", not Linux on amd64";
    }
    try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
      String flags = lines.filter(line -> line.startsWith("flags")).findFirst().orElse("") + " ";
      List<String> missing =
          CPU_FLAGS.stream().filter(it -> !flags.contains(" " + it + " ")).toList();
      if (!missing.isEmpty()) {
        return "the processor lacks " + missing;
      }
      var _ = Stubs.getAddresses();
      return null;
    } catch (IOException e) {
      return "/proc/cpuinfo is unreadable: " + e;
    } catch (ExceptionInInitializerError | NoClassDefFoundError e) {
      return "the process gets no executable memory: " + e.getCause();
    }
  }
}
