package dev.pawl.protocol;

/** Why a request failed. Names are stable, and new codes are appended. */
public enum ErrorCode {
  /** This node does not lead the group. The request had no effect. */
  NOT_LEADER,
  /** Leadership was lost before the commit. The request may or may not take effect. */
  OUTCOME_UNKNOWN,
  /** The group cannot take the request now, for example with no majority. It had no effect. */
  UNAVAILABLE,
  /** The message's previous sequence is not the source's last applied one in this partition. */
  OUT_OF_ORDER,
  QUOTA_EXCEEDED,
  /** A newer producer opened the same source. */
  SOURCE_FENCED,
  /** The source is unknown, and too old to tell a new message from a retry. */
  SOURCE_EXPIRED,
  /** A source or key sent different content, or may have, under a sequence that it used before. */
  SOURCE_MISMATCH,
  /** Outputs after the cursor are no longer retained. */
  CURSOR_EXPIRED,
  GENERATION_MISMATCH,
  NOT_FOUND,
  ALREADY_EXISTS,
  INVALID_ARGUMENT,
  INVALID_MODULE,
  TOO_LARGE,
  UNAUTHENTICATED,
  PERMISSION_DENIED,
  NOT_INITIALIZED,
  INTERNAL,
  /** The stream has no module to apply the message. It had no effect. */
  NO_MODULE,
  /** History has none of the instance's callbacks to replay, or not all that a rebuild needs. */
  HISTORY_EXPIRED,
  /** A callback trapped in a rebuild, or again as a dead letter, which remains under a new id. */
  CALLBACK_TRAPPED,
  /** The request would discard data, and must say that it may. It had no effect. */
  CONFIRMATION_REQUIRED,
  /** The change is too old for its group to apply safely. It had no effect; begin it again. */
  CHANGE_EXPIRED,
  /** The node belongs to another cluster than the client does. The request had no effect. */
  CLUSTER_MISMATCH,
  /** A replay reached history that is damaged on the leader's disk. State is not affected. */
  HISTORY_DAMAGED,
  /** The key's sequences around this one are no longer known, so the message was not applied. */
  SEQUENCE_EXPIRED,
  /** The partition has no slice of the stream, or not that of the key. It had no effect. */
  MOVED;

  /** Returns whether the same messages may apply when they are sent again. */
  public boolean isTemporary() {
    return this == QUOTA_EXCEEDED || this == UNAVAILABLE || this == OUTCOME_UNKNOWN;
  }
}
