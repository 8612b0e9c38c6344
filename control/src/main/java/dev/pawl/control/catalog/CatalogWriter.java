package dev.pawl.control.catalog;

import dev.pawl.control.catalog.CatalogFormat.Entry;
import dev.pawl.control.catalog.CatalogFormat.Kind;
import dev.pawl.control.rpc.Responder;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.replication.GatedAction;
import dev.pawl.replication.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The right to change the catalog during one term of leadership, on the control loop. */
public final class CatalogWriter {
  /** The failure of a request that has had no effect when the term ends. */
  public static final Failure NOT_LEADER =
      Failure.of(ErrorCode.NOT_LEADER, "this node no longer leads the catalog");

  /** An action that passes the commit gate once the decisions before it have their effects. */
  private record DeferredAction(GatedAction action, boolean needsConfirmation) {}

  /** One of this term's {@link Decisions}, the catalog after it, and the actions that follow it. */
  private record Decision(Catalog catalog, List<DeferredAction> actions) {}

  private final CatalogMachine machine;
  private final Replica replica;
  private final Deque<Decision> decisions = new ArrayDeque<>();
  private boolean isOpen = true;

  CatalogWriter(CatalogMachine machine, Replica replica) {
    this.machine = machine;
    this.replica = replica;
  }

  /** Returns false once the term has ended. */
  public boolean isOpen() {
    return isOpen;
  }

  /** See {@link Replica#hasCapacity}. */
  public boolean hasCapacity() {
    return replica.hasCapacity();
  }

  /** See {@link Replica#isClockTrusted}. */
  public boolean isClockTrusted() {
    return replica.isClockTrusted();
  }

  /** See {@link Replica#getHistoryEpoch}. */
  public long getHistoryEpoch() {
    return replica.getHistoryEpoch();
  }

  /** Returns the catalog with every change proposed so far. */
  public Catalog getCatalog() {
    return decisions.isEmpty() ? machine.getCatalog() : decisions.getLast().catalog();
  }

  /** Proposes what {@code change} writes, unless it throws. */
  public void update(Consumer<Transaction> change) {
    Transaction transaction = new Transaction(getCatalog());
    change.accept(transaction);
    propose(transaction);
  }

  /** Answers a request that changes nothing, once a majority has confirmed this leader. */
  public void answerQuery(Responder responder, Function<Transaction, Record> query) {
    Runnable answer;
    try {
      Record result = query.apply(new Transaction(getCatalog()));
      byte[] reply = Frames.encodeReply(responder.requestId(), responder.groupId(), result);
      answer = () -> responder.session().send(reply);
    } catch (PawlException e) {
      answer = () -> responder.fail(e.toFailure());
    }
    answerAfterConfirmation(responder, answer);
  }

  /** Runs {@code answer} once a majority has confirmed this leader, or else fails the request. */
  public void answerAfterConfirmation(Responder responder, Runnable answer) {
    addToGate(createAction(answer, () -> failAsNotLeader(responder)), true);
  }

  /** Runs {@code answer} once every change so far is committed, or else fails the request. */
  public void answerAfterCommit(Responder responder, Runnable answer) {
    String reason = "the catalog's leader changed before the commit";
    addToGate(createAction(answer, () -> responder.fail(ErrorCode.OUTCOME_UNKNOWN, reason)), false);
  }

  /** Runs {@code action} once every change so far is committed, unless the term ends first. */
  public void afterCommit(Runnable action) {
    addToGate(createAction(action, () -> {}), false);
  }

  /** Fails a request that has had no effect. */
  public static void failAsNotLeader(Responder responder) {
    responder.fail(NOT_LEADER);
  }

  /** Proposes a transaction that began with {@link #getCatalog}, with no other since. */
  public void propose(Transaction transaction) {
    // A transaction that follows a decision builds on it, and so cannot take effect before it.
    boolean isDecision =
        !decisions.isEmpty()
            || (getCatalog().isEnabled(ClusterFeature.INCARNATIONS) && transaction.isDestructive());
    propose(transaction, isDecision ? Kind.DECISION : Kind.TRANSACTION);
  }

  /** Proposes {@code transaction} as one entry of {@code kind}, unless it is empty. */
  void propose(Transaction transaction, Kind kind) {
    if (!isOpen) {
      throw new IllegalStateException("version " + transaction.getVersion() + " has no leader");
    }
    List<Mutation> mutations = transaction.finish();
    if (mutations.isEmpty()) {
      return;
    }
    machine.propose(new Entry(mutations, kind));
    if (kind == Kind.DECISION) {
      decisions.add(new Decision(transaction.getCatalog(), new ArrayList<>()));
      replica.afterCommit(createAction(this::onDecisionCommitted, () -> {}));
    }
  }

  /** Settles the decisions of earlier terms, which have committed. It precedes every proposal. */
  void settleEarlierDecisions(boolean isCanceled) {
    while (machine.getDecisionCount() > 0) {
      machine.propose(new Entry(List.of(), isCanceled ? Kind.CANCELLATION : Kind.EFFECT));
    }
  }

  void close() {
    isOpen = false;
    while (!decisions.isEmpty()) {
      decisions.remove().actions().forEach(deferred -> deferred.action().onOutcomeUnknown());
    }
  }

  private void onDecisionCommitted() {
    if (isOpen) {
      machine.propose(new Entry(List.of(), Kind.EFFECT));
      decisions.remove().actions().forEach(this::passToReplica);
    }
  }

  private void addToGate(GatedAction action, boolean needsConfirmation) {
    DeferredAction deferred = new DeferredAction(action, needsConfirmation);
    if (decisions.isEmpty()) {
      passToReplica(deferred);
    } else {
      decisions.getLast().actions().add(deferred);
    }
  }

  private void passToReplica(DeferredAction deferred) {
    if (deferred.needsConfirmation()) {
      replica.afterConfirmedCommit(deferred.action());
    } else {
      replica.afterCommit(deferred.action());
    }
  }

  private static GatedAction createAction(Runnable onCommitted, Runnable onOutcomeUnknown) {
    return new GatedAction() {
      @Override
      public void onCommitted() {
        onCommitted.run();
      }

      @Override
      public void onOutcomeUnknown() {
        onOutcomeUnknown.run();
      }
    };
  }
}
