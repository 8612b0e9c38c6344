package dev.pawl.replication;

import dev.pawl.storage.WriteBatch;
import java.util.List;

/**
 * The state that a group replicates. All calls come from the group's event loop.
 *
 * <p>A leader changes its state first and then proposes the entry that describes the change, so its
 * state is speculative. There is no undo: if such an entry is overwritten, or a snapshot is
 * installed, the state machine is closed, and a new one is created from the store and the log.
 */
public interface StateMachine {
  /** An index that no entry has. */
  long NO_REFERENCES = Long.MAX_VALUE;

  /** Returns whether the initial reads of the store are complete. Nothing is applied before. */
  boolean isLoaded();

  /** Returns whether the load continues only after a flush, which it has requested. */
  default boolean needsFlushToLoad() {
    return false;
  }

  /**
   * Returns false if the entry that {@link #apply} has refused still waits for memory, and need not
   * be read again. It is asked again after a flush, or after {@link Replica#resumeApplying}.
   */
  default boolean pollReadyToApply() {
    return true;
  }

  /** Returns whether it has loaded what it needs to lead at full speed. Only handovers wait. */
  default boolean isWarm() {
    return isLoaded();
  }

  /**
   * Returns whether, as the leader, it has recently made no progress with its waiting work. Such a
   * replica hands over, and is handed no leadership.
   */
  default boolean isStuck() {
    return false;
  }

  /**
   * Applies the next committed command that this object did not propose itself.
   *
   * @return false if it has changed nothing and waits for a store read or for memory; the same
   *     entry is passed again on a later turn, perhaps after {@link #collectChanges}
   */
  boolean apply(long index, byte[] payload);

  /**
   * Starts the store reads that a later committed command will need, while {@link #apply} waits.
   *
   * @return false if it has no capacity for more reads; the same entry may be passed again
   */
  default boolean prefetch(byte[] payload) {
    return false;
  }

  /**
   * Returns the epoch time at which a command was proposed, or {@link Long#MAX_VALUE} if it does
   * not say. Any thread may call it, also after this object is closed.
   */
  default long getProposalMillis(byte[] payload) {
    return Long.MAX_VALUE;
  }

  /**
   * This replica leads, and every entry is committed and applied. After a long stall, it may lose
   * and gain leadership within one term.
   */
  void onLeadershipGained();

  /**
   * Proposes every change that is not in an entry yet. Called while leading, before {@link
   * #collectChanges}, and before leadership is given up.
   */
  void proposePending();

  /** This replica may no longer propose. Whatever waited at the commit gate has been failed. */
  void onLeadershipLost();

  /**
   * Starts to add all changes since the last call to {@code batch}, as of the last applied or
   * proposed entry. The batch is written once it is complete and that entry is committed. One flush
   * is in progress at a time.
   */
  void collectChanges(WriteBatch batch);

  /**
   * Like {@link #collectChanges(WriteBatch)}, but the batch may refer to the commands from {@code
   * minReferencedIndex} on, instead of repeating their values. It replaces all earlier references.
   */
  default void collectChanges(WriteBatch batch, long minReferencedIndex) {
    collectChanges(batch);
  }

  /**
   * Returns the first command that the last complete batch refers to, or {@link #NO_REFERENCES}.
   */
  default long getFirstReferencedIndex() {
    return NO_REFERENCES;
  }

  /** Returns the size of the values that the next batch could refer to. */
  default long getReferableBytes() {
    return 0;
  }

  /**
   * Takes the values that the loaded store refers to from a command that it reflects. It gets each
   * command from the first referenced one on, before any entry is applied.
   */
  default void resolveReferences(long index, byte[] payload) {}

  /**
   * Takes the place of {@link #resolveReferences} for a salvaged store, whose log is lost. It must
   * discard what the store refers to, in the same way on every replica.
   *
   * @return a line for the operator about each discarded item
   */
  default List<String> discardReferences() {
    return List.of();
  }

  /**
   * Adds a bounded part of what {@link #collectChanges} has left, and returns whether the batch is
   * complete. Entries are applied between two calls, and their changes must stay out of the batch.
   */
  default boolean continueCollecting() {
    return true;
  }

  /**
   * Returns about how many bytes of changes are not in a batch yet, if that may exceed the size of
   * their entries.
   */
  default long getUncollectedBytes() {
    return 0;
  }

  /** Reads of the store now see the last collected batch. */
  void onChangesStored();

  /** Ends this object's life. No callback of its {@link Replica} runs afterwards. */
  void close();

  /** Creates the state machine of a group from the group's store. */
  interface Factory {
    StateMachine create(int groupId, Replica replica);
  }
}
