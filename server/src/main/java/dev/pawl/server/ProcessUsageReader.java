package dev.pawl.server;

import com.sun.management.OperatingSystemMXBean;
import dev.pawl.protocol.NodeStatus.ProcessUsage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads this process's resource use. Counters that only Linux provides are 0 elsewhere. */
final class ProcessUsageReader {
  private static final Pattern RESIDENT_KIB = Pattern.compile("(?m)^VmRSS:\\s*([0-9]+)");
  private static final Pattern WRITTEN_BYTES = Pattern.compile("(?m)^write_bytes:\\s*([0-9]+)");

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  ProcessUsage readUsage() {
    return new ProcessUsage(
        system.getProcessCpuTime(),
        readCounter("/proc/self/status", RESIDENT_KIB) * 1024,
        readCounter("/proc/self/io", WRITTEN_BYTES));
  }

  private static long readCounter(String file, Pattern pattern) {
    try {
      Matcher matcher = pattern.matcher(Files.readString(Path.of(file)));
      return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    } catch (IOException _) {
      return 0;
    }
  }
}
