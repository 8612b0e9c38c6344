package dev.pawl.server.heap;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.pawl.storage.local.MemoryAdvice;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link CollectionTrigger} and a {@link HeapPrefaulter} for this JVM. By itself, G1 lets
 * garbage fill the whole heap, and touches new pages inside its pauses. See journal/heap-size.md.
 */
public final class HeapManager {
  /** The JVM flag that makes {@link System#gc} start a concurrent cycle instead of a long pause. */
  public static final String REQUIRED_FLAG = "ExplicitGCInvokesConcurrent";

  private static final Logger LOG = LoggerFactory.getLogger(HeapManager.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Path MAPPINGS_FILE = Path.of("/proc/self/maps");

  private HeapManager() {}

  /** Does nothing in a JVM without {@link #REQUIRED_FLAG}. */
  public static void startThreads() throws IOException {
    var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (!Boolean.parseBoolean(diagnostics.getVMOption(REQUIRED_FLAG).getValue())) {
      return;
    }
    LongSupplier oldBytes = createUsageReader(List.of("G1 Old Gen"));
    CollectionTrigger trigger = new CollectionTrigger();
    startPolling(
        "pawl-heap-collector",
        () -> {
          if (trigger.pollCollection(oldBytes.getAsLong())) {
            System.gc();
          }
        });
    if (Files.exists(MAPPINGS_FILE)) {
      startPrefaulter(oldBytes, createUsageReader(List.of("G1 Eden Space", "G1 Survivor Space")));
    }
  }

  private static void startPrefaulter(LongSupplier oldBytes, LongSupplier youngBytes)
      throws IOException {
    long heapBytes = Runtime.getRuntime().maxMemory();
    OptionalLong address =
        findMapping(Files.readAllLines(MAPPINGS_FILE, StandardCharsets.ISO_8859_1), heapBytes);
    if (address.isEmpty()) {
      LOG.warn(
          "The heap of {} bytes is not one mapping, so collections are longer while it grows",
          heapBytes);
      return;
    }
    HeapPrefaulter prefaulter =
        new HeapPrefaulter(
            heapBytes,
            offset ->
                MemoryAdvice.POPULATE_WRITE.applyToRange(
                    address.getAsLong() + offset, HeapPrefaulter.CHUNK_BYTES));
    startPolling(
        "pawl-heap-prefaulter",
        () -> {
          while (prefaulter.mapNextChunks(oldBytes.getAsLong(), youngBytes.getAsLong())) {}
        });
  }

  /**
   * Returns the address of a writable mapping of {@code sizeBytes}. A line starts "FROM-TO MODE".
   */
  static OptionalLong findMapping(List<String> lines, long sizeBytes) {
    for (String line : lines) {
      String[] fields = line.split("[- ]", 3);
      long address = Long.parseUnsignedLong(fields[0], 16);
      if (Long.parseUnsignedLong(fields[1], 16) - address == sizeBytes
          && fields[2].startsWith("rw-p")) {
        return OptionalLong.of(address);
      }
    }
    return OptionalLong.empty();
  }

  private static LongSupplier createUsageReader(List<String> poolNames) {
    List<MemoryPoolMXBean> pools =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> poolNames.contains(pool.getName()))
            .toList();
    return () -> pools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
  }

  private static void startPolling(String threadName, Runnable task) {
    Thread.ofPlatform()
        .name(threadName)
        .daemon()
        .start(
            () -> {
              while (true) {
                task.run();
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
              }
            });
  }
}
