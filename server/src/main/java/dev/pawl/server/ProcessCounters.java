package dev.pawl.server;

import dev.pawl.protocol.NodeRequest.MachineCounters;
import dev.pawl.protocol.NodeStatus.ProcessUsage;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a process's resource use from the operating system. A counter that it lacks is 0. */
public final class ProcessCounters {
  private static final Pattern RESIDENT_KIB = Pattern.compile("(?m)^VmRSS:\\s*([0-9]+)");
  private static final Pattern WRITTEN_BYTES = Pattern.compile("(?m)^write_bytes:\\s*([0-9]+)");

  private static final int STEAL_INDEX = 7;

  private ProcessCounters() {}

  public static ProcessUsage readUsage(ProcessHandle process) {
    Path directory = Path.of("/proc", Long.toString(process.pid()));
    return new ProcessUsage(
        process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos(),
        readCounter(directory.resolve("status"), RESIDENT_KIB) * 1024,
        readCounter(directory.resolve("io"), WRITTEN_BYTES));
  }

  /** The first line of /proc/stat has the times of all processors, up to the steal time. */
  static MachineCounters readMachine(List<Long> syncCounts) {
    try (BufferedReader reader = Files.newBufferedReader(Path.of("/proc/stat"))) {
      long[] ticks =
          Arrays.stream(Objects.requireNonNull(reader.readLine()).split(" +"))
              .skip(1)
              .limit(STEAL_INDEX + 1)
              .mapToLong(Long::parseLong)
              .toArray();
      return new MachineCounters(
          Arrays.stream(ticks).sum(), ticks[STEAL_INDEX], syncCounts, List.of());
    } catch (IOException _) {
      return new MachineCounters(0, 0, syncCounts, List.of());
    }
  }

  private static long readCounter(Path file, Pattern pattern) {
    try {
      Matcher matcher = pattern.matcher(Files.readString(file));
      return matcher.find() ? Long.parseLong(Objects.requireNonNull(matcher.group(1))) : 0;
    } catch (IOException _) {
      return 0;
    }
  }
}
