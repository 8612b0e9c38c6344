package dev.pawl.verify.faults;

import static dev.pawl.verify.faults.Workload.MODULE;
import static dev.pawl.verify.faults.Workload.STREAM;

import dev.pawl.client.Admin;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PawlException;
import java.util.random.RandomGenerator;

/** Reads, resets and evicts the instances of recent messages. Runs on its own thread. */
final class InstanceProbe {
  private static final int INTERVAL_MILLIS = 10;
  private static final int RECENT_MESSAGE_COUNT = 1_000;

  private final Workload workload;
  private final History history;
  private final ResetConflicts conflicts;
  private final Admin admin;
  private final RandomGenerator random;

  InstanceProbe(Workload workload, ResetConflicts conflicts, RandomGenerator random) {
    this.conflicts = conflicts;
    this.workload = workload;
    this.history = workload.history();
    this.admin = workload.client().getAdmin();
    this.random = random;
  }

  void probeUntil(Deadline loadDeadline) throws InterruptedException {
    while (!loadDeadline.hasPassed()) {
      int sequence = history.getSentCount() - random.nextInt(RECENT_MESSAGE_COUNT);
      String key = workload.keys().getKey(sequence);
      switch (random.nextInt(10)) {
        case 0 -> {
          int appliedSequence = history.beginReset(key);
          history.endReset(key, appliedSequence, tryReset(key));
        }
        case 1 -> evictInstance(key);
        default -> {}
      }
      readInstance(key);
      Thread.sleep(INTERVAL_MILLIS);
    }
  }

  private void readInstance(String key) {
    KeyHistory.Read read = history.beginRead(key);
    try {
      Instance instance = admin.getInstance(workload.tenant(), STREAM, MODULE, key);
      history.endRead(key, read, workload.decodeState(instance.state()), instance.generation());
    } catch (PawlException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        // Nothing is deleted, so an instance is absent only before its first generation.
        history.endRead(key, read, GuestState.EMPTY, Long.MIN_VALUE);
      } else {
        history.cancelRead(key, read);
        Workload.requireTransient(e);
      }
    }
  }

  private boolean tryReset(String key) {
    int earlierCount = conflicts.beginReset(key);
    try {
      admin.changeInstance(workload.tenant(), STREAM, MODULE, key, Change.RESET, null);
      conflicts.recordConfirmation(key);
      return true;
    } catch (PawlException e) {
      boolean mayConflict =
          e.getCode() != ErrorCode.OUTCOME_UNKNOWN && conflicts.recordRefusal(key, earlierCount);
      if (!mayConflict || e.getCode() != ErrorCode.GENERATION_MISMATCH) {
        requireAbsentOrTransient(e);
      }
      return false;
    }
  }

  private void evictInstance(String key) {
    try {
      admin.changeInstance(workload.tenant(), STREAM, MODULE, key, Change.EVICT, null);
    } catch (PawlException e) {
      requireAbsentOrTransient(e);
    }
  }

  private static void requireAbsentOrTransient(PawlException error) {
    if (error.getCode() != ErrorCode.NOT_FOUND) {
      Workload.requireTransient(error);
    }
  }
}
