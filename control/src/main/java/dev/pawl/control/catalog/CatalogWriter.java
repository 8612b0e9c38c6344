package dev.pawl.control.catalog;

import dev.pawl.control.rpc.Responder;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import dev.pawl.replication.GatedAction;
import dev.pawl.replication.Replica;
import java.util.function.Consumer;
import java.util.function.Function;

/** The right to change the catalog during one term of leadership, on the control loop. */
public final class CatalogWriter {
  /** The failure of a request that has had no effect when the term ends. */
  public static final Failure NOT_LEADER =
      Failure.of(ErrorCode.NOT_LEADER, "this node no longer leads the catalog");

  private final CatalogMachine machine;
  private final Replica replica;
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
    return machine.getCatalog();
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
      answer = () -> responder.reply(result);
    } catch (PawlException e) {
      answer = () -> responder.fail(e.toFailure());
    }
    answerAfterConfirmation(responder, answer);
  }

  /** Runs {@code answer} once a majority has confirmed this leader, or else fails the request. */
  public void answerAfterConfirmation(Responder responder, Runnable answer) {
    replica.afterConfirmedCommit(createAction(answer, () -> failAsNotLeader(responder)));
  }

  /** Runs {@code answer} once every change so far is committed, or else fails the request. */
  public void answerAfterCommit(Responder responder, Runnable answer) {
    String reason = "the catalog's leader changed before the commit";
    replica.afterCommit(
        createAction(answer, () -> responder.fail(ErrorCode.OUTCOME_UNKNOWN, reason)));
  }

  /** Runs {@code action} once every change so far is committed, unless the term ends first. */
  public void afterCommit(Runnable action) {
    replica.afterCommit(createAction(action, () -> {}));
  }

  /** Fails a request that has had no effect. */
  public static void failAsNotLeader(Responder responder) {
    responder.fail(NOT_LEADER);
  }

  /** Proposes a transaction that began with {@link #getCatalog}, with no other since. */
  public void propose(Transaction transaction) {
    if (!isOpen) {
      throw new IllegalStateException("version " + transaction.getVersion() + " has no leader");
    }
    machine.propose(transaction);
  }

  void close() {
    isOpen = false;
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
