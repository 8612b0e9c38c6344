package dev.pawl.bench;

import dev.pawl.bench.workload.GuestMath;
import dev.pawl.bench.workload.InstanceModel;
import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.Workload;
import dev.pawl.protocol.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Compares every instance's final state and outputs with the workload's model.
 *
 * <p>Outputs are kept as one order-sensitive digest per instance, so a missing, repeated, reordered
 * or altered output shows. One thread adds outputs; afterwards, any threads check instances.
 */
public final class Checker {
  private static final short NOT_OWNED = -1;

  private final Workload workload;
  private final List<SendHistory> histories;
  private final List<String> moduleNames;

  // Indexed by key: where its history is.
  private final short[] historyNumbers;
  private final int[] historyIndexes;

  // Indexed by getSlot.
  private final long[] outputDigests;
  private final boolean[] isChecked;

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
    isChecked = new boolean[outputDigests.length];
  }

  void addOutput(Output output) {
    addOutput(moduleNames.indexOf(output.module()), output.key(), output.payload());
  }

  public void addOutput(int moduleIndex, String keyName, byte[] payload) {
    int slot = getSlot(Keys.parseName(keyName), moduleIndex);
    outputDigests[slot] = foldOutput(outputDigests[slot], payload);
    outputCount++;
  }

  /** Checks an instance that the cluster lists for {@code tenant}. */
  public void checkInstance(int tenant, int moduleIndex, String keyName, byte[] state) {
    int key = Keys.parseName(keyName);
    int slot = getSlot(key, moduleIndex);
    if (workload.getTenant(key) != tenant || historyNumbers[key] == NOT_OWNED || isChecked[slot]) {
      addMismatch(key, moduleIndex, "is listed twice, or for another tenant");
      return;
    }
    isChecked[slot] = true;
    instanceCount.increment();
    stateBytes.add(state.length);
    var replay = new ModelReplay(key, moduleIndex);
    histories.get(historyNumbers[key]).forEachApplied(historyIndexes[key], replay::apply);
    if (!Arrays.equals(state, replay.model.getState())) {
      addMismatch(key, moduleIndex, "has a state that differs from the model's");
    }
    if (outputDigests[slot] != replay.outputDigest) {
      addMismatch(key, moduleIndex, "has outputs that differ from the model's");
    }
  }

  /** Reports the instances that were never checked as missing, and returns the result. */
  public synchronized Verification finish() {
    for (SendHistory history : histories) {
      for (int index = 0; index < history.getKeyCount(); index++) {
        for (int moduleIndex = 0; moduleIndex < moduleNames.size(); moduleIndex++) {
          if (!isChecked[getSlot(history.getKey(index), moduleIndex)]) {
            addMismatch(history.getKey(index), moduleIndex, "is missing");
          }
        }
      }
    }
    long unknownCount = histories.stream().mapToLong(SendHistory::getUnknownCount).sum();
    if (unknownCount > 0) {
      mismatchCount++;
      mismatches.addFirst(
          unknownCount + " sends have an unknown outcome, so the model may be wrong");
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

  /** Folds in an output without its send time, which the model does not know. */
  private static long foldOutput(long digest, byte[] output) {
    long folded = GuestMath.foldWord(digest, output.length);
    for (int index = 0; index < output.length - Long.BYTES; index++) {
      folded = GuestMath.foldWord(folded, output[index]);
    }
    return folded;
  }

  /** Regenerates one key's payloads and applies them to a model. */
  private final class ModelReplay {
    final int key;
    final InstanceModel model;
    final byte[] payload = new byte[workload.getPayloadSize()];
    long outputDigest;

    ModelReplay(int key, int moduleIndex) {
      this.key = key;
      model = workload.createModel(key, moduleIndex);
    }

    void apply(int ordinal) {
      workload.writePayload(key, ordinal, Timeline.UNTIMED, payload);
      byte[] output = model.apply(payload);
      if (output != null) {
        outputDigest = foldOutput(outputDigest, output);
      }
    }
  }
}
