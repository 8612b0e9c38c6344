package dev.pawl.audit.history;

/** What a history is checked against. */
public enum Promise {
  /** Each module applies an acknowledged message once, to its key; any other at most once. */
  EXACTLY_ONCE,
  /** A rejected message, or another batch under a used idempotency key, is not applied. */
  REJECTION_HAS_NO_EFFECT,
  /** A source's acknowledged messages for one key apply in the order in which it sent them. */
  SOURCE_ORDER,
  /** An acknowledged sequence of a key applies once, however it is batched and repeated. */
  SEQUENCE_APPLIES_ONCE,
  /**
   * Each message that a committed callback forwards applies once, to its key, and no other does.
   */
  FORWARDED_ONCE,
  /** Forwarded messages between two instances apply in the order of their callbacks. */
  FORWARDING_ORDER,
  /** A callback that traps leaves a dead letter and nothing else. */
  TRAP_IS_ATOMIC,
  /** Each output and read shows the state that the instance's earlier callbacks produced. */
  STATE_EQUALS_REPLAY,
  /** The cluster's own replay of an instance matches what it recorded. */
  REPLAY_MATCHES,
  /** A callback's time is its output's time, and never decreases within an instance. */
  RECORDED_TIME,
  /** A timer that is neither replaced nor canceled fires once, and not early. */
  TIMER_FIRES_ONCE,
  /** Generations never decrease, and a new lifetime has a higher one. */
  GENERATIONS_FENCE,
  /** Sends and reads take effect between their request and their answer. */
  LINEARIZABLE,
  /** State vanishes only by a reset or delete, and each confirmed one takes effect once. */
  RESET_APPLIES_ONCE,
  /** A replacement converts or discards each state, and the old version never runs after it. */
  ATOMIC_REPLACEMENT,
  /** Once a configuration is confirmed, or any key has run with it, none runs with an older one. */
  ATOMIC_CONFIGURATION,
  /** No key returns to an earlier version, and a promotion or an abort reaches every key. */
  ROLLOUT_IS_IN_FORCE,
  /** A rebuild with equivalent code leaves a state as it is. */
  REBUILD_MATCHES,
  /** An erased key has no instance or output, even after a resend, and other keys keep theirs. */
  ERASURE_IS_EXACT,
  /**
   * A backup has every earlier acknowledged message, and a resend after its restore applies each
   * other once.
   */
  RESTORE_IS_EXACT,
  /** Every reader gets the same outputs with the same ids, once and in order. */
  ORDERED_OUTPUTS,
  /** A reader that retains nothing gets every output after its cursor, or an error. */
  NO_SKIPPED_OUTPUT,
  /** After an outage or a clock jump, messages that were waiting go before timers. */
  MESSAGES_PRECEDE_TIMERS,
  /** Deploys, rollbacks and removals apply at most once, as answered, and to no later namesake. */
  STREAM_CHANGES_ARE_TRUE,
  /** Concurrent changes of quotas are all kept, and each answer shows the quotas at one moment. */
  QUOTA_CHANGES_ARE_TRUE,
  /** Subscriptions are created and deleted as answered, and no later namesake is deleted. */
  SUBSCRIPTION_CHANGES_ARE_TRUE,
  /** A token and a stream that were created work at every node. */
  CREATION_IS_IN_FORCE,
  /** After a removal, a revocation or a rate of 0, every node and partition refuses messages. */
  REMOVAL_IS_IN_FORCE,
  /** A fault causes only errors that are documented as temporary. */
  NO_WRONG_ERROR,
  /** Once the faults end, all pending work completes. */
  PROGRESS
}
