package dev.pawl.verify.simulation.cluster;

import java.util.Locale;

/** What the simulator checks. */
@SuppressWarnings("AnnotateFormatMethod") // The annotation would be one more dependency.
public enum Invariant {
  /** Each module applies an acknowledged message exactly once, and a rejected one never. */
  P1_EXACTLY_ONCE,
  /** Each state is the model's result for the preceding inputs, recorded time and randomness. */
  P2_STATE_EQUALS_REPLAY,
  /** Generations never decrease, and a new lifetime never reuses one. */
  P3_GENERATIONS_FENCE,
  /** The committed entries of all replicas of a group agree, so no fenced leader commits. */
  P3_SINGLE_HISTORY,
  /** All partitions change to a module's new version at once, and convert every instance. */
  P3_ATOMIC_REPLACEMENT,
  /** A deploy is refused only if an instance may have a layout that it does not accept. */
  DEPLOY_REFUSALS_ARE_TRUE,
  /** Each change of a rollout moves exactly the keys of its share, each once, and all at once. */
  P3_ONE_BOUNDARY_PER_KEY,
  /** Consumers get every output, in input order, and repeat none before their cursor. */
  P4_ORDERED_OUTPUTS,
  /** An output id names the same content in every delivery. */
  P4_STABLE_OUTPUT_IDS,
  /** No acknowledgement or output leaves before two nodes have fsynced it. */
  P5_DURABLE_BEFORE_RELEASE,
  /** A forwarded message applies once, in order between two instances, or is one dead letter. */
  P6_FORWARDED_ONCE,
  /** An outbox stays within a bound that follows from its tenant's quota. */
  OUTBOXES_ARE_BOUNDED,
  /** A tenant's backlog over all partitions stays within twice its quota. */
  QUOTAS_ARE_BOUNDED,
  /**
   * A sequence of a key or named source applies once, and a message that did not apply is no
   * duplicate.
   */
  SEQUENCES_APPLY_ONCE,
  /** An acknowledged message's input is on two disks, so it survives the loss of any one. */
  INPUTS_ON_TWO_DISKS,
  /**
   * An erased key or tenant leaves every read at once and every file in time; nothing else does.
   */
  ERASURE_IS_EXACT,
  /** A restore revives no erased key or revoked token, and omits or suspends no other. */
  RESTORE_APPLIES_LEDGER,
  /** A blob that the catalog names is on two disks, less those that a fault has taken. */
  BLOBS_ARE_DURABLE,
  /** Once the faults have ended, each node has exactly the blobs that it needs. */
  BLOBS_FOLLOW_STREAMS,
  LINEARIZABLE_READS,
  /** A timer fires once, and not before its deadline. */
  TIMERS_FIRE_ONCE,
  /** After a refusal, the stream's timers wait for 10 s, under whichever leaders. */
  REFUSALS_HOLD_TIMERS,
  /** No timer of a stream fires while a forwarded message waits for it at a quota. */
  FORWARDED_MESSAGES_HOLD_TIMERS,
  /**
   * Recorded time never decreases in a partition, ignores a jump of one node's clock, and returns
   * to the wall clock after a jump of all.
   */
  RECORDED_TIME,
  REPLAY_MATCHES,
  /**
   * A node removes history only for its age, for the size budget or for lack of space, and has what
   * it reports as retained.
   */
  HISTORY_IS_RETAINED,
  /** A rebuild yields the state that its version computes from all of the instance's inputs. */
  REBUILD_MATCHES,
  /** A backtest of the deployed binary and configuration finds no difference. */
  BACKTEST_MATCHES,
  /** The leader and followers of a partition store the same instances, timers and source marks. */
  REPLICAS_AGREE,
  /** An open of a source fences its older epochs. */
  SOURCES_FENCE,
  /** A partition refuses the keys and the streams of which it has no slice, and only those. */
  KEYS_STAY_IN_SLICES,
  /** The usage that quotas are enforced on equals what the partition holds. */
  USAGE_MATCHES,
  /**
   * Administrative answers fit one sequential order, an error that reports no effect had none, and
   * a removal that succeeded is in force on every partition.
   */
  ANSWERS_ARE_TRUE,
  /** A removal without a confirmation leaves each output and forwarded message read or retained. */
  REMOVALS_CONSERVE_DATA,
  /** The audit log has one entry for each administrative change that applied, and for no other. */
  CHANGES_ARE_AUDITED,

  /** A group gives up acknowledged data only after an operator has accepted that. */
  LOSS_NEEDS_OVERRIDE,
  /**
   * After an accepted loss, no id, generation or cursor gets another meaning, and P6 holds for
   * every pipeline that is not held.
   */
  NOTHING_REUSED_AFTER_LOSS,
  /** An accepted loss leaves no removal half done, and undoes no erasure that the ledger has. */
  REMOVALS_SURVIVE_LOSS,
  /** No node throws, and no client gets an error that its request cannot cause. */
  NO_UNEXPECTED_ERROR,
  /** Once the faults end, no partition waits for the load on other partitions to stop. */
  NO_STARVATION,
  /**
   * Beside a dead node, a group commits within 5 s whenever a majority of its replicas that has
   * lost nothing runs, with the exceptions of {@link
   * dev.pawl.verify.simulation.probes.AvailabilityRules}.
   */
  MAJORITY_COMMITS,
  /** Once the faults end, all work completes and every replica recovers. */
  PROGRESS;

  /** Returns the exception that ends the run. */
  public Violation createViolation(String format, Object... arguments) {
    return new Violation(this, String.format(Locale.ROOT, format, arguments));
  }

  public void require(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw createViolation(format, arguments);
    }
  }
}
