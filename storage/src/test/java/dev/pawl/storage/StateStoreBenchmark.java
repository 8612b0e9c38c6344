package dev.pawl.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.storage.local.LocalPlatform;
import dev.pawl.storage.node.NodeStorage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/**
 * Measures the state store alone with the rows of the fleet workload: 32,000 instances per group, a
 * tenth of them with nine cold pages. After the writes it reopens the store, loads every instance,
 * and reads random ones. Every read is checked.
 *
 * <p>The arguments are an empty directory, the group count, the round count and the rows per
 * second. A round writes one batch per group. CPU time is that of the whole process, less the
 * thread that fills the batches.
 */
final class StateStoreBenchmark {
  private static final int INSTANCE_COUNT = 32_000;
  private static final int PAGE_COUNT = 9;
  private static final int PAGE_BYTES = 1024;
  private static final int OUTPUTS_PER_BATCH = 500;
  private static final int READS_PER_QUERY = 64;
  private static final int QUERIES_PER_GROUP = 100;

  private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] value = new byte[PAGE_BYTES];
  private final byte[][] headKeys = new byte[INSTANCE_COUNT][];
  private final Path directory;
  private final int groupCount;
  private final int[][] lastRounds;
  private NodeStorage node;
  private Storage storage;
  private int invisibleCount;
  private int pendingCount;
  private long rowCount;
  private long batchBytes;
  private long startNanos;
  private long startCpuNanos;

  private StateStoreBenchmark(Path directory, int groupCount) {
    this.directory = directory;
    this.groupCount = groupCount;
    lastRounds = new int[groupCount][INSTANCE_COUNT];
    random.nextBytes(value);
    for (int instance = 0; instance < INSTANCE_COUNT; instance++) {
      byte[] name = ("device-" + random.nextInt(100) + "-" + instance).getBytes(US_ASCII);
      ByteBuffer key = ByteBuffer.allocate(5 + name.length).put((byte) 'i');
      headKeys[instance] = key.putInt(random.nextInt(3000)).put(name).array();
    }
  }

  public static void main(String[] arguments) throws IOException {
    StateStoreBenchmark benchmark =
        new StateStoreBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
    benchmark.open();
    benchmark.measureWrites(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
    benchmark.node.close();
    benchmark.measureLoad();
    benchmark.measureRandomReads();
    benchmark.node.close();
  }

  private void open() throws IOException {
    node =
        LocalPlatform.openStorage(
            directory,
            StorageConfig.DEFAULT,
            Format1Check.NONE,
            error -> {
              error.printStackTrace();
              Runtime.getRuntime().halt(1);
            });
    storage = node.createLoopStorage(callbacks::add);
  }

  /** Round 0 creates the instances. The first quarter of the rounds is not measured. */
  private void measureWrites(int roundCount, int rowsPerSecond) {
    long startBytes = 0;
    startTimer();
    for (int round = 0; round < roundCount; round++) {
      if (round == roundCount / 4) {
        startBytes = node.getMetrics().storeWrittenBytes();
        batchBytes = 0;
        startTimer();
      }
      for (int groupId = 0; groupId < groupCount; groupId++) {
        WriteBatch batch = createBatch(groupId, round);
        batchBytes += batch.getSizeBytes();
        invisibleCount++;
        pendingCount++;
        storage.openStore(groupId).write(batch, () -> invisibleCount--, () -> pendingCount--);
        waitUntil(() -> invisibleCount < 4);
        LockSupport.parkNanos(
            startNanos + rowCount * 1_000_000_000 / rowsPerSecond - System.nanoTime());
      }
    }
    forEachGroup(groupId -> storage.openStore(groupId).requestSync());
    printRate("write", "rows");
    StorageMetrics metrics = node.getMetrics();
    long writtenBytes = metrics.storeWrittenBytes() - startBytes;
    System.out.printf(
        "write: %d bytes per row, amplification %.2f, size %d MiB%n",
        writtenBytes / rowCount,
        writtenBytes / (double) batchBytes,
        metrics.storeSizeBytes() >> 20);
  }

  /** Rewrites 97% of the heads, appends outputs, and deletes the outputs of the last round. */
  private WriteBatch createBatch(int groupId, int round) {
    WriteBatch batch = new WriteBatch();
    Bytes.putInt(value, 0, round);
    for (int instance = 0; instance < INSTANCE_COUNT; instance++) {
      if (round == 0 || random.nextInt(100) < 97) {
        Bytes.putInt(value, 4, instance);
        batch.put(headKeys[instance], value, 0, isLarge(instance) ? PAGE_BYTES : 100);
        lastRounds[groupId][instance] = round;
        rowCount++;
      }
      for (int page = 0; round == 0 && isLarge(instance) && page < PAGE_COUNT; page++) {
        batch.put(createPageKey(instance, page), value);
      }
    }
    for (int output = 0; output < OUTPUTS_PER_BATCH; output++) {
      batch.put(createOutputKey(round + 1, output), value, 0, 100);
      batch.delete(createOutputKey(round, output));
      rowCount += 2;
    }
    return batch;
  }

  private void measureLoad() throws IOException {
    startTimer();
    open();
    forEachGroup(groupId -> loadHeads(groupId, KeyRange.ofPrefix(new byte[] {'i'})));
    check(rowCount == (long) groupCount * INSTANCE_COUNT, "instance count " + rowCount);
    printRate("load", "instances");
  }

  private void loadHeads(int groupId, KeyRange range) {
    pendingCount++;
    storage
        .openStore(groupId)
        .read(
            view -> {
              List<KeyValue> heads = view.scan(range, 128 << 10);
              heads.forEach(head -> checkInstance(view, groupId, head.value()));
              return heads;
            },
            heads -> {
              pendingCount--;
              rowCount += heads.size();
              if (!heads.isEmpty()) {
                loadHeads(groupId, range.startAfter(heads.getLast().key()));
              }
            });
  }

  private void measureRandomReads() {
    startTimer();
    forEachGroup(groupId -> readRandomInstances(groupId, QUERIES_PER_GROUP));
    printRate("random", "instances");
  }

  private void readRandomInstances(int groupId, int queryCount) {
    int[] instances = random.ints(READS_PER_QUERY, 0, INSTANCE_COUNT).toArray();
    pendingCount++;
    storage
        .openStore(groupId)
        .read(
            view -> {
              for (int instance : instances) {
                checkInstance(view, groupId, view.get(headKeys[instance]));
              }
              return instances.length;
            },
            readCount -> {
              pendingCount--;
              rowCount += readCount;
              if (queryCount > 1) {
                readRandomInstances(groupId, queryCount - 1);
              }
            });
  }

  private void checkInstance(StoreReader.View view, int groupId, byte[] head) {
    int instance = Bytes.getInt(head, 4);
    check(Bytes.getInt(head, 0) == lastRounds[groupId][instance], "round in a head");
    if (isLarge(instance)) {
      KeyRange pages =
          new KeyRange(createPageKey(instance, 0), createPageKey(instance, PAGE_COUNT));
      check(view.scan(pages, Integer.MAX_VALUE).size() == PAGE_COUNT, "page count");
    }
  }

  private static void check(boolean isCorrect, String subject) {
    if (!isCorrect) {
      throw new AssertionError("wrong " + subject);
    }
  }

  private static boolean isLarge(int instance) {
    return instance % 10 == 0;
  }

  private byte[] createPageKey(int instance, int page) {
    byte[] head = headKeys[instance];
    ByteBuffer key = ByteBuffer.allocate(head.length + 3).put((byte) 'p').put(head, 1, 4);
    return key.putShort((short) head.length).put(head, 5, head.length - 5).put((byte) page).array();
  }

  private static byte[] createOutputKey(int round, int output) {
    return ByteBuffer.allocate(9).put((byte) 'b').putInt(round).putInt(output).array();
  }

  /** Runs {@code action} for each group, and waits for all pending operations. */
  private void forEachGroup(IntConsumer action) {
    for (int groupId = 0; groupId < groupCount; groupId++) {
      action.accept(groupId);
    }
    waitUntil(() -> pendingCount == 0);
  }

  private void waitUntil(BooleanSupplier condition) {
    try {
      while (!condition.getAsBoolean()) {
        callbacks.take().run();
      }
    } catch (InterruptedException error) {
      throw new AssertionError(error);
    }
  }

  private void startTimer() {
    rowCount = 0;
    startCpuNanos = getBackgroundCpuNanos();
    startNanos = System.nanoTime();
  }

  private void printRate(String phase, String unit) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double cpuMicros = (getBackgroundCpuNanos() - startCpuNanos) / 1e3;
    System.out.printf(
        "%s: %.1f s, %.0f %s/s, %.2f us of CPU each%n",
        phase, seconds, rowCount / seconds, unit, cpuMicros / rowCount);
  }

  private static long getBackgroundCpuNanos() {
    Duration processCpu = StorageBenchmark.getCpuTime();
    return processCpu.toNanos() - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
