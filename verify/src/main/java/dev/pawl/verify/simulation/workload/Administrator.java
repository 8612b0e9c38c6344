package dev.pawl.verify.simulation.workload;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.ListDeadLetters;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.Request;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Interval;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.model.History;
import dev.pawl.verify.simulation.model.History.Clear;
import dev.pawl.verify.simulation.model.History.Read;
import dev.pawl.verify.simulation.model.History.TimerRefusal;
import dev.pawl.verify.simulation.model.InstanceId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Resets, deletes and evicts instances, and resubmits dead letters. */
public final class Administrator {
  private final Workload workload;
  private final Environment environment;
  private final History history;
  private final Client client;
  private final AuditLogChecker auditLog;
  private int pendingCallCount;

  public Administrator(Workload workload) {
    this.workload = workload;
    this.environment = workload.environment;
    this.history = workload.history;
    this.client = workload.createClient();
    this.auditLog = new AuditLogChecker(workload);
  }

  public void start() {
    workload.repeat(workload.scenario.adminIntervalMillis(), this::runRandomCommand);
  }

  /** Returns whether a call is still being retried, and so may yet change an instance. */
  public boolean hasPendingCall() {
    return pendingCallCount > 0;
  }

  /** Requires that no call is pending. */
  public void checkAuditLog(Waiter waiter) {
    auditLog.checkEntries(client, waiter);
  }

  private <R extends Record> void callPartition(
      int partition, Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
    pendingCallCount++;
    client.call(
        partition,
        request,
        onReply.andThen(_ -> pendingCallCount--),
        onFailure.andThen(_ -> pendingCallCount--));
  }

  private void runRandomCommand() {
    InstanceId id = workload.topology.drawInstance(environment);
    if (environment.drawBoolean(0.3)) {
      ListDeadLetters request = new ListDeadLetters(id.streamId(), 0);
      callPartition(
          workload.topology.getPartition(id),
          request,
          result -> result.deadLetters().stream().limit(2).forEach(l -> resubmit(id.streamId(), l)),
          failure -> Client.requireExpected(request, failure));
    } else {
      changeInstance(id, environment.drawElement(List.of(Change.values())), drawCondition(id));
    }
  }

  private @Nullable Read drawCondition(InstanceId id) {
    List<Read> reads = history.getReads(id);
    Read read = reads.isEmpty() ? null : reads.getLast();
    boolean isUsable = read != null && read.generation() != 0 && read.stateHash() != 0;
    return isUsable && environment.drawBoolean(0.5) ? read : null;
  }

  private void changeInstance(InstanceId id, Change change, @Nullable Read condition) {
    Long ifGeneration = condition == null ? null : condition.generation();
    ChangeInstance request =
        new ChangeInstance(id.streamId(), id.module(), id.key(), change, ifGeneration);
    long startNanos = environment.getNowNanos();
    // Until an answer says otherwise, it may take effect at any time. An eviction is invisible.
    List<Clear> clears = change == Change.EVICT ? new ArrayList<>() : history.getClears(id);
    Clear pending =
        new Clear(new Interval(startNanos, Environment.NEVER), condition, change == Change.RESET);
    clears.add(pending);
    callPartition(
        workload.topology.getPartition(id),
        request,
        _ -> {
          environment.addTrace(request + " done");
          auditLog.addChange(request, /* isConfirmed= */ true);
          clears.remove(pending);
          clears.add(
              new Clear(
                  new Interval(startNanos, environment.getNowNanos()),
                  condition,
                  pending.keepsInstance()));
        },
        failure -> {
          Client.requireExpected(
              request, failure, ErrorCode.NOT_FOUND, ErrorCode.GENERATION_MISMATCH);
          if (failure.code() != ErrorCode.OUTCOME_UNKNOWN) {
            clears.remove(pending);
          } else {
            auditLog.addChange(request, /* isConfirmed= */ false);
          }
        });
  }

  private void resubmit(int streamId, DeadLetter letter) {
    boolean isDiscarded = letter.callback().equals("upgrade") || environment.drawBoolean(0.3);
    history.recordRemoval(letter, isDiscarded);
    ResubmitDeadLetter request = new ResubmitDeadLetter(streamId, letter.sequence(), isDiscarded);
    callPartition(
        letter.partition(),
        request,
        _ -> environment.addTrace(request + " done in partition " + letter.partition()),
        failure -> {
          boolean isSuperseded = failure.message().contains("was set again");
          if (letter.callback().equals("timer")
              && (isSuperseded || failure.message().contains("was reset"))) {
            history.timerRefusals.add(
                new TimerRefusal(streamId, letter, isSuperseded, environment.getNowNanos()));
          } else {
            Client.requireExpected(
                request, failure, ErrorCode.NOT_FOUND, ErrorCode.CALLBACK_TRAPPED);
          }
        });
  }
}
