package dev.pawl.engine.intake;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.guest.Execution;
import dev.pawl.engine.state.Prefetcher;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.frames.MessageCursor;
import org.jspecify.annotations.Nullable;

/**
 * One way to apply a message once and in order: by its producer's sequence, its key's sequence or
 * its outbox's. A message that is {@link Verdict#NEW} is logged, suspended or given up before the
 * next one is checked.
 */
interface Deduplicator {
  /** What a check has found. Only a refusal has a {@code rejection}. */
  record Verdict(Kind kind, @Nullable Failure rejection) {
    enum Kind {
      NEW,
      DUPLICATE,
      REFUSED,
      /** What the check needs is being loaded. */
      BLOCKED
    }

    static final Verdict NEW = new Verdict(Kind.NEW, null);
    static final Verdict DUPLICATE = new Verdict(Kind.DUPLICATE, null);
    static final Verdict BLOCKED = new Verdict(Kind.BLOCKED, null);

    /** Returns {@link #NEW} if {@code rejection} is null. */
    static Verdict of(@Nullable Failure rejection) {
      return rejection == null ? NEW : new Verdict(Kind.REFUSED, rejection);
    }
  }

  /** Makes a suspended message the checked one again. */
  interface Resumption {
    /** Returns why the message may no longer be logged, or null. */
    @Nullable Failure resume(ActiveStream stream, MessageCursor message);
  }

  /** Adds what the check of {@code message} reads to {@code prefetcher}. */
  void prefetch(Prefetcher prefetcher, MessageCursor message);

  /** Starts to load what the check of a waiting message needs from the store. */
  default void requestRows(MessageCursor message) {}

  Verdict checkMessage(ActiveStream stream, MessageCursor message);

  /** Reports that the checked message is suspended. Only its own tenant's work waits for it. */
  default Resumption suspendMessage() {
    return (_, _) -> null;
  }

  /** Logs the checked message as applied, in one entry with its finished {@code execution}. */
  void logMessage(ActiveStream stream, MessageCursor message, long keyHash, Execution execution);
}
