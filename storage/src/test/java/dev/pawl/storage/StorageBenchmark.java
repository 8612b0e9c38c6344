package dev.pawl.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;

/**
 * Measures the storage alone, with one loop. Its arguments are an empty directory, then {@code wal
 * PAYLOAD_BYTES} or {@code store FLUSH_COUNT}. CPU time is that of the whole process.
 */
final class StorageBenchmark {
  private static final int GROUP_COUNT = 240;
  private static final int KEYS_PER_GROUP = 8333;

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
    if (arguments[1].equals("wal")) {
      benchmark.measureWal(Integer.parseInt(arguments[2]));
    } else {
      benchmark.measureStore(Integer.parseInt(arguments[2]));
    }
    benchmark.node.close();
  }

  private void open() throws IOException {
    node = NodeStorage.open(directory, StorageConfig.DEFAULT, Throwable::printStackTrace);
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

  /** Each flush rewrites one row of each key: 100 bytes, or for a tenth a 1 KiB page out of 4. */
  private void measureStore(int flushCount) throws InterruptedException {
    byte[] noise = new byte[1 << 20];
    random.nextBytes(noise);
    long batchBytes = 0;
    startTimer();
    for (int flush = 0; flush < flushCount * GROUP_COUNT; flush++) {
      WriteBatch batch = new WriteBatch();
      for (int keyNumber = 0; keyNumber < KEYS_PER_GROUP; keyNumber++) {
        boolean paged = keyNumber % 10 == 0;
        ByteBuffer key = ByteBuffer.allocate(24).putInt(1).putLong(keyNumber * 0x9e3779b97f4a7c15L);
        key.putInt(20, paged ? random.nextInt(4) : 0);
        batch.put(key.array(), noise, random.nextInt(noise.length - 1024), paged ? 1024 : 100);
      }
      batchBytes += batch.getSizeBytes();
      pendingCount++;
      storage.openStore(flush * 77 % GROUP_COUNT).write(batch, () -> pendingCount--, () -> {});
      long dueNanos = startNanos + flush * 20_000_000L;
      waitUntil(() -> pendingCount < 4);
      Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
    }
    waitUntil(() -> pendingCount == 0);
    printRate("put", (long) flushCount * GROUP_COUNT * KEYS_PER_GROUP);
    StorageMetrics metrics = node.getMetrics();
    System.out.printf(
        "write amplification %.2f, size %d MiB%n",
        metrics.storeWrittenBytes() / (double) batchBytes, metrics.storeSizeBytes() >> 20);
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

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
