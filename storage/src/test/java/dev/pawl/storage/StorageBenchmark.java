package dev.pawl.storage;

import dev.pawl.storage.local.LocalPlatform;
import dev.pawl.storage.node.NodeStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;

/**
 * Measures the WAL alone, with one loop. Its arguments are an empty directory and the size of a
 * payload in bytes. CPU time is that of the whole process.
 */
final class StorageBenchmark {
  private static final int GROUP_COUNT = 240;

  private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Path directory;
  private NodeStorage node;
  private Storage storage;
  private int pendingCount;
  private long startNanos;
  private Duration startCpu;

  private StorageBenchmark(Path directory) {
    this.directory = directory;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    StorageBenchmark benchmark = new StorageBenchmark(Path.of(arguments[0]));
    benchmark.open();
    benchmark.measureWal(Integer.parseInt(arguments[1]));
    benchmark.node.close();
  }

  private void open() throws IOException {
    node =
        LocalPlatform.openStorage(
            directory, StorageConfig.DEFAULT, Format1Check.NONE, Throwable::printStackTrace);
    storage = node.createLoopStorage(callbacks::add);
  }

  private void measureWal(int payloadBytes) throws IOException, InterruptedException {
    byte[] payload = new byte[payloadBytes];
    long[] latenciesNanos = new long[5000];
    for (int i = 0; i < latenciesNanos.length; i++) {
      startTimer();
      appendAndSync(1, payload);
      waitUntil(() -> pendingCount == 0);
      latenciesNanos[i] = System.nanoTime() - startNanos;
    }
    Arrays.sort(latenciesNanos);
    System.out.printf(
        "one entry: p50 %d us, p99 %d us%n",
        latenciesNanos[2500] / 1000, latenciesNanos[4950] / 1000);

    long entryCount = (3L << 30) / (payloadBytes + 20);
    long startBytes = node.getMetrics().walWrittenBytes();
    startTimer();
    for (long count = 0; count < entryCount; count += 100) {
      appendAndSync(100, payload);
      waitUntil(() -> pendingCount < 16);
    }
    waitUntil(() -> pendingCount == 0);
    printRate("append", entryCount);
    long writtenBytes = node.getMetrics().walWrittenBytes() - startBytes;
    System.out.printf("%.1f bytes written per entry%n", writtenBytes / (double) entryCount);

    node.close();
    startTimer();
    open();
    printRate("open", 1);
    startTimer();
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      pendingCount++;
      readToEnd(storage.openLog(groupId), 1);
    }
    waitUntil(() -> pendingCount == 0);
    printRate("replay", entryCount);
  }

  private void appendAndSync(int entryCount, byte[] payload) {
    for (int i = 0; i < entryCount; i++) {
      GroupLog log = storage.openLog(random.nextInt(GROUP_COUNT));
      log.append(new LogEntry(log.getLastIndex() + 1, 1, LogEntry.COMMAND, payload));
    }
    pendingCount++;
    storage.sync(() -> pendingCount--);
  }

  private void readToEnd(GroupLog log, long fromIndex) {
    log.read(
        fromIndex,
        1 << 20,
        entries -> {
          if (entries.isEmpty()) {
            pendingCount--;
          } else {
            readToEnd(log, fromIndex + entries.size());
          }
        });
  }

  private void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      callbacks.take().run();
    }
  }

  private void startTimer() {
    startCpu = getCpuTime();
    startNanos = System.nanoTime();
  }

  private void printRate(String name, long count) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double cpuMicros = getCpuTime().minus(startCpu).toNanos() / 1e3;
    System.out.printf(
        "%s: %.2f s, %.0f/s, %.2f us of CPU each%n",
        name, seconds, count / seconds, cpuMicros / count);
  }

  static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
