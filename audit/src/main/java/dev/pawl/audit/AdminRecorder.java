package dev.pawl.audit;

import static dev.pawl.audit.Workload.STREAM;

import dev.pawl.audit.history.GenerationMismatch;
import dev.pawl.audit.history.GuestModel;
import dev.pawl.audit.history.GuestModule;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.History.Deployment;
import dev.pawl.audit.history.InstanceHistory;
import dev.pawl.audit.history.InstanceHistory.Read;
import dev.pawl.audit.history.InstanceHistory.Reset;
import dev.pawl.audit.history.Interval;
import dev.pawl.audit.history.Outcome;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.SentMessage;
import dev.pawl.client.Admin;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PawlException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Reads, replays, resets and replaces through the Java client. Any thread may call it. */
final class AdminRecorder {
  private final Workload workload;
  private final History history;
  private final Admin admin;
  private final String tenant;
  private final Queue<GenerationMismatch> mismatches = new ConcurrentLinkedQueue<>();

  AdminRecorder(Workload workload) {
    this.workload = workload;
    history = workload.history;
    admin = workload.client.getAdmin();
    tenant = workload.tenant;
  }

  void readInstance() {
    InstanceHistory instance =
        workload.drawInstance(
            Workload.drawBelow(2) == 0 ? GuestModule.STABLE : GuestModule.CHANGING);
    long startNanos = History.getTimeNanos();
    try {
      Instance found = admin.getInstance(tenant, STREAM, instance.module.name(), getKey(instance));
      instance.reads.add(Read.of(Interval.since(startNanos), found));
    } catch (PawlException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        workload.recordError("read", e);
        return;
      }
      instance.reads.add(Read.ofAbsent(Interval.since(startNanos)));
    }
    history.incrementCounter("read.java");
  }

  void changeInstance() {
    Change change = Change.values()[Workload.drawBelow(Change.values().length)];
    boolean isStable = change == Change.EVICT && Workload.drawBelow(2) == 0;
    InstanceHistory instance =
        workload.drawInstance(isStable ? GuestModule.STABLE : GuestModule.CHANGING);
    long startNanos = History.getTimeNanos();
    Outcome outcome = Outcome.CONFIRMED;
    try {
      admin.changeInstance(tenant, STREAM, instance.module.name(), getKey(instance), change, null);
    } catch (PawlException e) {
      if (e.getCode() == ErrorCode.GENERATION_MISMATCH) {
        mismatches.add(new GenerationMismatch(instance, change, Interval.since(startNanos)));
      }
      outcome =
          e.getCode() == ErrorCode.NOT_FOUND || e.getCode() == ErrorCode.GENERATION_MISMATCH
              ? Outcome.REJECTED
              : workload.recordError("change", e);
    }
    history.incrementCounter("change." + change + "." + outcome);
    if (change != Change.EVICT && outcome != Outcome.REJECTED) {
      instance.resets.add(new Reset(getInterval(startNanos, outcome), outcome));
    }
  }

  void replayInstance() {
    GuestModule module = Workload.drawBelow(2) == 0 ? GuestModule.STABLE : GuestModule.CHANGING;
    InstanceHistory instance = workload.drawInstance(module);
    try {
      Replay replay = admin.replayInstance(tenant, STREAM, module.name(), getKey(instance));
      history.incrementCounter(replay.isFromCreation() ? "replay.whole" : "replay.partial");
      if (replay.skippedCount() > 0) {
        history.incrementCounter("replay.gap");
      }
      if (!replay.isMatch() || !Arrays.equals(replay.replayedState(), replay.storedState())) {
        history.violations.add(
            Promise.REPLAY_MATCHES,
            "%s differs at %s after %d steps"
                .formatted(instance, Instant.now(), replay.stepCount()));
      }
    } catch (PawlException e) {
      if (e.getCode() == ErrorCode.HISTORY_EXPIRED) {
        history.incrementCounter("replay.expired");
      } else if (e.getCode() != ErrorCode.NOT_FOUND) {
        workload.recordError("replay", e);
      }
    }
  }

  /** Deploys the next build; every third one resets state. Only one thread may call this. */
  void replaceModule() {
    int build = history.deployments.size() + 1;
    boolean resetsState = build % 3 == 0;
    byte[] wasm = GuestModel.compile(build);
    long startNanos = History.getTimeNanos();
    Outcome outcome = Outcome.CONFIRMED;
    try {
      admin.deployModule(tenant, STREAM, GuestModule.CHANGING.name(), wasm, resetsState);
    } catch (PawlException e) {
      outcome = workload.recordError("deploy", e);
    }
    history.incrementCounter((resetsState ? "deploy.reset." : "deploy.keep.") + outcome);
    history.deployments.add(
        new Deployment(build, resetsState, getInterval(startNanos, outcome), outcome));
  }

  /** Call it once every change has ended, and every output is recorded. */
  void checkMismatches() {
    for (GenerationMismatch mismatch : mismatches) {
      if (!mismatch.hasConflict(history.deployments)) {
        history.violations.add(Promise.NO_WRONG_ERROR, "no concurrent change explains " + mismatch);
      }
    }
  }

  boolean hasPendingTimers() {
    return admin.getUsage(tenant, STREAM).timerCount() > 0;
  }

  void readFinalStates() {
    Interval interval = new Interval(History.getTimeNanos(), Interval.NEVER);
    for (GuestModule module : GuestModule.values()) {
      admin.forEachInstance(
          tenant,
          STREAM,
          module.name(),
          found ->
              history.getInstance(module.name(), found.key()).finalRead = Read.of(interval, found));
    }
    List<Long> messageIds = new ArrayList<>();
    admin.forEachDeadLetter(
        tenant, STREAM, letter -> messageIds.add(SentMessage.decodeId(letter.input())));
    messageIds.forEach(_ -> history.incrementCounter("dead_letter"));
    history.deadLetterMessageIds.addAll(messageIds);
  }

  private static Interval getInterval(long startNanos, Outcome outcome) {
    return outcome == Outcome.UNKNOWN
        ? new Interval(startNanos, Interval.NEVER)
        : Interval.since(startNanos);
  }

  private static String getKey(InstanceHistory instance) {
    return History.formatKey(instance.keyIndex);
  }
}
