package dev.pawl.engine.log;

/**
 * The records of a log entry. Ordinals are stored. Fields are varints unless a type is given.
 *
 * <pre>
 * entry:  | format version u8 | offset of the inputs u32 | {@link EntryHeader} | records | inputs |
 * record: | type in 5 bits, 3 flags | type u8, from 31 on | position step, if flagged | fields |
 * inputs: | in order of the records: each subject's payload, sized, and each used seed |
 *         | for each message that {@link DeltaMerger} merged: index of the subject, payload, sized |
 * </pre>
 *
 * <p>An entry is atomic. A {@link #SUBJECT} names the key of the instance records that follow it,
 * so a fan-out stores the key and the payload once. Only replay reads the inputs: a replica can
 * apply an entry that ends before them. They may be {@link CompressedInputs}.
 *
 * <p>The partition's position, from which generations are taken, rises only by the steps that
 * records state, and by their sends. So it does not depend on how many records describe a change.
 *
 * <p>A mark, subject or checkpoint omits fields that equal their last value in the entry, which is
 * 0 at first; {@link RecordCursor} has the flags.
 */
public enum RecordType {
  /**
   * {@code tenant, stream, source u64, sequence, checksum u32}: moves a source's mark past one or
   * more messages, whose checkpoints are in the same entry.
   */
  MARK,
  /** {@code tenant, stream, key}. */
  SUBJECT,
  /**
   * {@code module, generation, version, flags u8, argument, age, effects}: one callback. The
   * generation is the one that it ran on, or 0 if there was no instance. The age is how many
   * milliseconds the callback's time precedes the entry's. {@link EffectCursor} has the effects.
   */
  CHECKPOINT,
  /** {@code module, generation, version}: empties an instance and starts a new lifetime. */
  RESET,
  /** {@code module, generation, version}: removes an instance. */
  DELETE,
  /** {@code module, generation, version}: drops an instance from memory after the next flush. */
  EVICT,
  /** {@code module, generation, version}: moves an instance's wake-up to its earliest timer. */
  REARM,
  /** {@code module, generation, version}: passes an instance to that version, unchanged. */
  ADOPT,
  /**
   * {@code tenant, stream, id, value}, like all that follow. Sets the epoch of source {@code id},
   * or with the value 0 drops its mark.
   */
  OPEN_SOURCE,
  /**
   * Drops the marks of ephemeral sources that were last used before the elapsed time {@code value}.
   */
  EXPIRE_SOURCES,
  /** Sets the cursor of subscription {@code id} to {@code value}. */
  COMMIT_CURSOR,
  /** Drops the stream's outputs up to the sequence {@code value}. */
  TRIM_OUTPUTS,
  /** Drops the dead letter with the sequence {@code id} and the charged size {@code value}. */
  REMOVE_DEAD_LETTER,
  /** Drops all instances of module {@code id}. */
  DROP_MODULE,
  /** Erases a stream. {@code value} is as in {@link #ERASE_KEY}. */
  DROP_STREAM,
  /**
   * A leader's first record, in history epoch {@code value}. Positions and sequences skip {@code
   * id} values. The resulting position is the lowest generation that the leader shows. A restore
   * also appends one.
   */
  START_TERM,
  /**
   * Changes nothing; its entry carries a newer catalog revision or elapsed time. Below cluster
   * version 4, it also stands for {@link #NOTE_OUTAGE}.
   */
  NOTE_REVISION,
  /**
   * Stores the digest {@code value} as the sequence of the ephemeral source {@code id}, if that is
   * new.
   */
  CLAIM_IDEMPOTENCY_KEY,
  /**
   * {@code id u64, effects}, unlike the others: remembers the result of the change with the nonce
   * {@code id}. The effects are its encoded failure, or empty.
   */
  DECIDE_CHANGE,
  /**
   * {@code tenant, stream, digest of the key, sequence}: adds a sequence to those of a key, whose
   * checkpoints follow. A flag tells whether it is the key's first. From cluster version 4 on, the
   * digest's bytes go on with the payload's hash u32 and, unless it is 0, the sequence's epoch.
   */
  KEY_SEQUENCE,
  /**
   * {@code tenant, stream, id, value}: sets the stream's mark for the messages from the outbox
   * {@code id} to the sequence {@code value}. The message's checkpoints follow. With the id of a
   * receipt, it sets that to the position {@code value}.
   */
  FORWARD_MARK,
  /** {@code tenant, stream, id, value}: removes messages from an outbox; see {@code Outboxes}. */
  TRIM_OUTBOX,
  /**
   * {@code tenant, stream, id, value}: drops the marks of messages from the removed stream {@code
   * id}.
   */
  DROP_FORWARD_MARKS,
  /**
   * {@code module, generation, version, effects}: starts a new lifetime. The effects are its state,
   * sized, and then its timers, so that a replay can start here. A flag marks the result of a
   * rebuild, which the next rebuild ignores. With the generation 0, it marks a restored instance,
   * whose state is likewise the result of earlier inputs, unless it follows a {@link
   * #NOTE_REPLACED}.
   */
  PUT,
  /**
   * {@code tenant, stream, id, value}: adds {@code id} messages and {@code value} fuel to the
   * totals.
   */
  ADD_TOTALS,
  /** {@code id u64, effects}: adds encoded {@code RolloutCounts} to those of module {@code id}. */
  ADD_ROLLOUT_COUNTS,
  /** {@code tenant, stream, id, value}: drops the totals of a tenant that was removed. */
  DROP_TOTALS,
  /**
   * {@code id u64, effects}: keeps the effects as a source's name, on behalf of tenant {@code id}.
   */
  NAME_SOURCE,
  /**
   * {@code tenant, stream, id, value}: erases the subject's key, whose instances the same entry has
   * deleted. It hides the key's outbox messages, and its outputs and dead letters up to the
   * sequence {@code id}. {@code value} is the time from which the erasure's deadline counts.
   */
  ERASE_KEY,
  /** Like {@link #REMOVE_DEAD_LETTER}, for an output. */
  REMOVE_OUTPUT,
  /**
   * {@code tenant, stream, id, value}: overwrites the content of the message at the index {@code
   * value} of the outbox queue {@code id}.
   */
  ERASE_OUTBOX_MESSAGE,
  /**
   * {@code tenant, stream, id, value}: ends the stream's erasures up to the position {@code value},
   * since all that they hid is removed.
   */
  FINISH_ERASURES,
  /** {@code module, generation, version}: records that the upgrade to that version has trapped. */
  NOTE_ATTEMPT,
  /** {@code tenant, stream, effects}: adds a {@code BackupItem}; see {@code RestoredItems}. */
  RESTORE_ITEM,
  /** {@code id u64, effects}: replaces the row of {@code VersionLayouts} of module {@code id}. */
  NOTE_LAYOUTS,
  /**
   * {@code 0, stream or 0, kind, milliseconds}: starts an outage, or a hold of timers; see {@code
   * OutageNotes}. It needs cluster version 4.
   */
  NOTE_OUTAGE,
  /**
   * {@code tenant, stream, digest of the key, epoch}: a sequence of that epoch came with another
   * payload.
   */
  NOTE_SEQUENCE_REUSE,
  /** {@code tenant, stream, digest of the key, 0}: drops the hashes of an erased key's payloads. */
  ERASE_PAYLOAD_HASHES,
  /**
   * {@code tenant, stream, id, value}: the named source {@code id} skips from its mark to the
   * sequence {@code value}; see {@code SourceGaps}.
   */
  NOTE_SOURCE_GAP,
  /**
   * Like a {@link #PUT}, but changes nothing: the instance that the next record replaces, so that
   * it can be undone. It needs cluster version 4. With the flag of a rebuild, its state is instead
   * a {@link RebuildNote}, and another such record follows.
   */
  NOTE_REPLACED,
  /**
   * {@code tenant, stream, id, value}: changes nothing. The entry's callbacks of the stream ran in
   * a {@link Hold} of {@code id} milliseconds from the time {@code value}. It needs cluster version
   * 6.
   */
  NOTE_HOLD,
  /**
   * {@code tenant, stream, id, 0}: a later change with the nonce {@code id} does not get the result
   * that is remembered under it. It needs cluster version 6.
   */
  RELEASE_NONCE,
  /**
   * {@code 0, stream, id, kind}: adds a {@code Removal} to the {@code LossNotes}. It needs cluster
   * version 6, like the next.
   */
  NOTE_REMOVAL,

  /** {@code 0, 0, 0, position}: the erasures that were lost up to that position are repeated. */
  NOTE_REPEATED_ERASURES
}
