package dev.pawl.replication.loop;

/** A group, as the scheduler and the queues of its host see it. */
public interface HostedGroup {
  /** Has {@link #process} called in the next turn. */
  void activate();

  /** Does this turn's work, and applies about {@code applyBudgetBytes} of committed entries. */
  void process(int applyBudgetBytes);

  boolean isSoleVoter();

  /** Returns the action that marks the writes so far as durable, once they are synced. */
  Runnable prepareSync();
}
