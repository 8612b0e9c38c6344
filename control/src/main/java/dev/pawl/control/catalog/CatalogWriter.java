package dev.pawl.control.catalog;

import dev.pawl.control.rpc.Responder;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.replication.GatedAction;
import dev.pawl.replication.Replica;
import java.util.function.Consumer;
import java.util.function.Function;

/** The right to change the catalog during one term of leadership, on the control loop. */
public final class CatalogWriter {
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

  /** Runs a request's command, and answers through the commit gate. */
  public void execute(Responder responder, Function<Transaction, Record> command) {
    execute(responder, command, responder::reply);
  }

  /**
   * Runs a request's command, and passes its result to {@code onCommitted}. A command that throws a
   * {@link PawlException} changes nothing, and the request fails with it.
   */
  public void execute(
      Responder responder, Function<Transaction, Record> command, Consumer<Record> onCommitted) {
    if (!isOpen) {
      failAsNotLeader(responder);
      return;
    }
    Catalog before = getCatalog();
    Runnable answer;
    try {
      Transaction transaction = new Transaction(before);
      Record result = command.apply(transaction);
      propose(transaction);
      answer = () -> onCommitted.accept(result);
    } catch (PawlException e) {
      answer = () -> responder.fail(e.toFailure());
    }
    if (getCatalog().getVersion() == before.getVersion()) {
      replica.afterConfirmedCommit(createAction(answer, () -> failAsNotLeader(responder)));
    } else {
      String reason = "the catalog's leader changed before the commit; retry the request";
      replica.afterCommit(
          createAction(answer, () -> responder.fail(ErrorCode.OUTCOME_UNKNOWN, reason)));
    }
  }

  /** Runs {@code action} once every change so far is committed, unless the term ends first. */
  public void afterCommit(Runnable action) {
    replica.afterCommit(createAction(action, () -> {}));
  }

  /** Fails a request that has had no effect. */
  public static void failAsNotLeader(Responder responder) {
    responder.fail(ErrorCode.NOT_LEADER, "this node no longer leads the catalog");
  }

  void close() {
    isOpen = false;
  }

  private void propose(Transaction transaction) {
    if (!isOpen) {
      throw new IllegalStateException("version " + transaction.getVersion() + " has no leader");
    }
    machine.propose(transaction);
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
