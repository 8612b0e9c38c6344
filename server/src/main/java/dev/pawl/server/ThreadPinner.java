package dev.pawl.server;

import com.sun.management.OperatingSystemMXBean;
import dev.pawl.storage.local.CpuAffinity;
import dev.pawl.storage.local.ThreadPriority;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a {@link CpuPlan} to this process. It keeps visiting all threads, because a new one
 * inherits the CPU of the thread that started it.
 */
final class ThreadPinner {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPinner.class);
  private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** {@code isNameFinal} from the second visit, since a thread starts with its parent's name. */
  private record Visit(String threadName, boolean isNameFinal, List<Integer> cpus) {}

  private final CpuPlan plan;

  /** Gives a thread a tenth of a CPU that it shares with a busy loop. */
  private final int backgroundNiceValue = ThreadPriority.getNiceValue(0) + 10;

  private Map<Integer, Visit> visitsByThreadId = Map.of();

  ThreadPinner(CpuPlan plan) {
    this.plan = plan;
  }

  /**
   * Does nothing unless the process may run on exactly {@code coreCount} CPUs, so that no other
   * node is meant to use them, and those are one more than {@code loopThreadCount}.
   */
  static void startIfSuitable(int coreCount, int loopThreadCount) {
    if (coreCount != loopThreadCount + 1 || !Files.isDirectory(THREADS_DIRECTORY)) {
      return;
    }
    List<Integer> cpus = CpuAffinity.getCpus(0);
    if (cpus.size() == coreCount) {
      LOG.info("Pinning the loops, the network and the WAL to CPUs {}", cpus);
      Thread.ofPlatform()
          .name("pawl-pinner")
          .daemon()
          .start(new ThreadPinner(new CpuPlan(cpus))::runForever);
    }
  }

  void visitThreads() {
    Map<Integer, Visit> visits = new HashMap<>();
    try (DirectoryStream<Path> directories = Files.newDirectoryStream(THREADS_DIRECTORY)) {
      for (Path directory : directories) {
        int threadId = Integer.parseInt(THREADS_DIRECTORY.relativize(directory).toString());
        Visit last = visitsByThreadId.get(threadId);
        String name = last != null && last.isNameFinal() ? last.threadName() : readName(directory);
        List<Integer> cpus = plan.getCpus(name);
        if (last == null || !cpus.equals(last.cpus())) {
          CpuAffinity.setCpus(threadId, cpus);
        }
        if (last != null && !last.isNameFinal() && CpuPlan.isBackground(name)) {
          ThreadPriority.setNiceValue(threadId, backgroundNiceValue);
        }
        visits.put(threadId, new Visit(name, last != null, cpus));
      }
      visitsByThreadId = visits;
    } catch (IOException e) {
      LOG.debug("The threads cannot be listed", e);
    }
  }

  private void runForever() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    while (true) {
      long startNanos = System.nanoTime();
      long startCpuNanos = system.getProcessCpuTime();
      visitThreads();
      LockSupport.parkNanos(INTERVAL.toNanos());
      plan.addSample(
          (double) (system.getProcessCpuTime() - startCpuNanos) / (System.nanoTime() - startNanos));
    }
  }

  /** Returns an empty name for a thread that has ended. */
  private static String readName(Path threadDirectory) {
    try {
      return Files.readString(threadDirectory.resolve("comm"), StandardCharsets.ISO_8859_1).strip();
    } catch (IOException _) {
      return "";
    }
  }
}
