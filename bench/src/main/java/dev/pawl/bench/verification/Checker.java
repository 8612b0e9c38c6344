package dev.pawl.bench.verification;

import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.support.Concurrently;
import dev.pawl.bench.workload.GuestMath;
import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.Oracle;
import dev.pawl.bench.workload.Workload;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Compares every instance's final state and outputs with the workload's oracle.
 *
 * <p>It keeps a 64-bit digest of each instance's state, and an order-sensitive one of its outputs,
 * so a missing, repeated, reordered or altered output shows. One thread adds outputs; afterwards,
 * any threads add instances.
 */
public final class Checker {
  private static final short NOT_OWNED = -1;

  // A thread replays a chunk of consecutive keys, which mostly share their modules.
  private static final int MIN_CHUNK_SIZE = 64;
  private static final int MAX_CHUNK_SIZE = 2048;

  private final Workload workload;
  private final List<SendHistory> histories;
  private final List<String> moduleNames;

  // Indexed by key: where its history is.
  private final short[] historyNumbers;
  private final int[] historyIndexes;

  // Indexed by getSlot.
  private final long[] outputDigests;
  private final long[] stateDigests;
  private final boolean[] isListed;

  private final LongAdder instanceCount = new LongAdder();
  private final LongAdder stateBytes = new LongAdder();
  private final List<String> mismatches = new ArrayList<>();
  private long mismatchCount;
  private long outputCount;

  public Checker(Workload workload, List<SendHistory> histories) {
    this.workload = workload;
    this.histories = histories;
    moduleNames = workload.getModuleNames();
    historyNumbers = new short[workload.getKeyCount()];
    historyIndexes = new int[workload.getKeyCount()];
    Arrays.fill(historyNumbers, NOT_OWNED);
    for (int number = 0; number < histories.size(); number++) {
      SendHistory history = histories.get(number);
      for (int index = 0; index < history.getKeyCount(); index++) {
        historyNumbers[history.getKey(index)] = (short) number;
        historyIndexes[history.getKey(index)] = index;
      }
    }
    outputDigests = new long[Math.multiplyExact(workload.getKeyCount(), moduleNames.size())];
    stateDigests = new long[outputDigests.length];
    isListed = new boolean[outputDigests.length];
  }

  public void addOutput(Output output) {
    addOutput(moduleNames.indexOf(output.module()), output.key(), output.payload());
  }

  public void addOutput(int moduleIndex, String keyName, byte[] payload) {
    int slot = getSlot(Keys.parseName(keyName), moduleIndex);
    outputDigests[slot] = foldOutput(outputDigests[slot], payload);
    outputCount++;
  }

  /** Adds an instance that the cluster lists for {@code stream}. */
  public void addInstance(int stream, int moduleIndex, String keyName, byte[] state) {
    int key = Keys.parseName(keyName);
    int slot = getSlot(key, moduleIndex);
    if (workload.getStream(key) != stream || !isExpected(key, moduleIndex) || isListed[slot]) {
      addMismatch(key, moduleIndex, "is listed twice, or for another stream");
      return;
    }
    isListed[slot] = true;
    stateDigests[slot] = foldBytes(0, state, state.length);
    instanceCount.increment();
    stateBytes.add(state.length);
  }

  /** Compares every instance with the oracle, on all processors. */
  public Verification finish() {
    int threadCount = Runtime.getRuntime().availableProcessors();
    int keyCount = workload.getKeyCount();
    int chunkSize = Math.clamp(keyCount / threadCount / 8, MIN_CHUNK_SIZE, MAX_CHUNK_SIZE);
    var nextKey = new AtomicInteger();
    Concurrently.forEachBlocking(
        IntStream.range(0, threadCount).boxed().toList(),
        threadCount,
        _ -> {
          try (Oracle oracle = workload.createOracle()) {
            var replay = new Replay(oracle);
            for (int key; (key = nextKey.getAndAdd(chunkSize)) < keyCount; ) {
              replay.checkKeys(key, Math.min(keyCount, key + chunkSize));
            }
          }
        });
    return createVerification();
  }

  private boolean isExpected(int key, int moduleIndex) {
    return historyNumbers[key] != NOT_OWNED
        && moduleIndex < workload.getModuleCount(workload.getStream(key));
  }

  private synchronized Verification createVerification() {
    long unknownCount = histories.stream().mapToLong(SendHistory::getUnknownCount).sum();
    if (unknownCount > 0) {
      mismatchCount++;
      mismatches.addFirst(
          unknownCount + " sends have an unknown outcome, so the oracle may be wrong");
    }
    return new Verification(
        instanceCount.sum(), stateBytes.sum(), outputCount, mismatchCount, List.copyOf(mismatches));
  }

  private synchronized void addMismatch(int key, int moduleIndex, String problem) {
    if (mismatchCount++ < Verification.MAX_LISTED_MISMATCHES) {
      mismatches.add(
          "instance %s of module %s %s"
              .formatted(Keys.formatName(key), moduleNames.get(moduleIndex), problem));
    }
  }

  private int getSlot(int key, int moduleIndex) {
    return key * moduleNames.size() + moduleIndex;
  }

  /** Folds in an output without its send time, which the oracle does not know. */
  private long foldOutput(long digest, byte[] output) {
    return foldBytes(digest, output, output.length - workload.getSendTimeSize());
  }

  private static long foldBytes(long digest, byte[] bytes, int size) {
    long folded = GuestMath.foldWord(digest, size);
    int index = 0;
    for (; index + Long.BYTES <= size; index += Long.BYTES) {
      folded = GuestMath.foldWord(folded, Bytes.getLong(bytes, index));
    }
    for (; index < size; index++) {
      folded = GuestMath.foldWord(folded, bytes[index]);
    }
    return folded;
  }

  /** Regenerates payloads and applies them to an oracle, for one thread. */
  private final class Replay {
    private final Oracle oracle;
    private final byte[] payload = new byte[workload.getMaxPayloadSize()];
    private long outputDigest;

    Replay(Oracle oracle) {
      this.oracle = oracle;
    }

    /** Takes one module at a time, because an oracle may have to load each. */
    void checkKeys(int startKey, int endKey) throws IOException, InterruptedException {
      for (int moduleIndex = 0; moduleIndex < moduleNames.size(); moduleIndex++) {
        for (int key = startKey; key < endKey; key++) {
          if (isListed[getSlot(key, moduleIndex)]) {
            checkInstance(key, moduleIndex);
          } else if (isExpected(key, moduleIndex)) {
            addMismatch(key, moduleIndex, "is missing");
          }
        }
      }
    }

    private void checkInstance(int key, int moduleIndex) throws IOException, InterruptedException {
      outputDigest = 0;
      oracle.startInstance(
          key, moduleIndex, output -> outputDigest = foldOutput(outputDigest, output));
      var ordinals = histories.get(historyNumbers[key]).listApplied(historyIndexes[key]).iterator();
      while (ordinals.hasNext()) {
        int size = workload.writePayload(key, ordinals.nextInt(), Timeline.UNTIMED, payload);
        oracle.apply(payload, size);
      }
      byte[] state = oracle.finishInstance();
      if (stateDigests[getSlot(key, moduleIndex)] != foldBytes(0, state, state.length)) {
        addMismatch(key, moduleIndex, "has a state that differs from the oracle's");
      }
      if (outputDigests[getSlot(key, moduleIndex)] != outputDigest) {
        addMismatch(key, moduleIndex, "has outputs that differ from the oracle's");
      }
    }
  }
}
