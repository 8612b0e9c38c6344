package dev.pawl.engine.log;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.sandbox.api.Callback;
import org.jspecify.annotations.Nullable;

/**
 * The result of a callback, before it is logged. It depends on no entry, so that any later one can
 * take it. Mutable, for reuse.
 */
public final class Checkpoint {
  static final int CALLBACK_MASK = 3;
  static final int TRAPPED_FLAG = 4;
  static final int RESUBMITTED_FLAG = 8;
  static final int SEEDED_FLAG = 16;
  static final int KEEP_EMPTY_FLAG = 32;
  static final int IN_PLACE_FLAG = 64;
  static final int SECURE_SEED_FLAG = 128;

  private static final int RETAINED_BUFFER_BYTES = 256 << 10;

  /** An {@link EditDelta} would save too little of a smaller delta. */
  private static final int MIN_CONVERTED_BYTES = 192;

  private final DeltaRuns runs = new DeltaRuns();
  private WireWriter effects = new WireWriter();
  private WireWriter spareEffects = new WireWriter(0);
  private boolean isStateOnly;

  /** Where the effects have the bytes of a {@link FullState}, or 0. */
  int fullStateOffset;

  boolean hasEditDelta;

  int moduleId;
  long generation;
  int moduleVersion;
  int flags;
  int argument;
  long timeMillis;
  byte[] seed = Bytes.EMPTY;

  /** Starts the checkpoint of {@code invocation}, on an instance of the given generation. */
  public Checkpoint open(int moduleId, long generation, Invocation invocation) {
    this.moduleId = moduleId;
    this.generation = generation;
    moduleVersion = invocation.getModuleVersion();
    flags =
        invocation.getCallback().ordinal() | (invocation.isResubmitted() ? RESUBMITTED_FLAG : 0);
    argument = invocation.getArgument();
    timeMillis = invocation.getTimeMillis();
    releaseLargeBuffer();
    effects.truncate(0);
    runs.clear();
    isStateOnly = false;
    fullStateOffset = 0;
    hasEditDelta = false;
    return this;
  }

  /** Becomes the checkpoint that {@code record} describes. */
  Checkpoint copyFrom(RecordCursor record, byte[] usedSeed) {
    moduleId = record.moduleId;
    generation = record.generation;
    moduleVersion = record.moduleVersion;
    flags = record.flags;
    argument = record.argument;
    timeMillis = record.callbackTimeMillis;
    seed = usedSeed;
    Slice recorded = record.getEffects();
    effects.truncate(0);
    effects.writeRaw(recorded.getArray(), recorded.getOffset(), recorded.getLength());
    return this;
  }

  /** Discards the effects if their buffer is too large to keep for reuse. */
  public void releaseLargeBuffer() {
    if (effects.getSize() > RETAINED_BUFFER_BYTES) {
      effects = new WireWriter();
    }
  }

  /** Returns the buffer for the effects, in the form that {@link EffectCursor} describes. */
  public WireWriter getEffects() {
    return effects;
  }

  /** {@code usedSeed} is empty if the callback drew no random value. */
  public Checkpoint setOutcome(boolean isTrapped, byte[] usedSeed) {
    flags |= isTrapped ? TRAPPED_FLAG : 0;
    if (usedSeed.length > 0) {
      flags |=
          SEEDED_FLAG | (usedSeed.length == Invocation.SECURE_SEED_BYTES ? SECURE_SEED_FLAG : 0);
      seed = usedSeed;
    }
    return this;
  }

  /** See {@link LogRecord#isInPlace} and {@link #isStateOnly}. */
  public void markInPlace(boolean isStateOnly) {
    flags |= IN_PLACE_FLAG;
    this.isStateOnly = isStateOnly;
  }

  public boolean mayHaveLargeDelta() {
    return effects.getSize() >= MIN_CONVERTED_BYTES && generation != 0;
  }

  /**
   * Replaces the delta of {@code oldState} by an {@link EditDelta} if that is much smaller, or else
   * by a {@link FullState} if that is about as large.
   *
   * @param editFinder null if some node may not know edit deltas
   */
  public void convertLargeDelta(Slice oldState, @Nullable EditFinder editFinder) {
    WireReader rest = effects.toReader();
    Delta.skip(rest);
    int deltaBytes = rest.getPosition();
    WireWriter converted = spareEffects;
    converted.truncate(0);
    // The search reads the whole state, which a small change to a large one must not cost.
    if (editFinder != null
        && deltaBytes >= Math.max(MIN_CONVERTED_BYTES, oldState.getLength() / 8)
        && editFinder.tryConvert(effects.toReader(), oldState, deltaBytes / 2, converted)) {
      converted.writeRaw(effects.getArray(), deltaBytes, rest.getRemaining());
      hasEditDelta = true;
    } else if (effects.getSize() >= FullState.MIN_BYTES
        && FullState.isWorthwhile(effects.toReader(), oldState.getLength())) {
      fullStateOffset = FullState.convertEffects(effects.toReader(), oldState, converted);
    } else {
      return;
    }
    spareEffects = effects.getSize() > RETAINED_BUFFER_BYTES ? new WireWriter(0) : effects;
    effects = converted;
    flags &= ~IN_PLACE_FLAG;
    isStateOnly = false;
  }

  /** Returns whether the callback's only effect is to overwrite {@link #getRuns} of the state. */
  public boolean isStateOnly() {
    return isStateOnly;
  }

  /** Returns the runs of the deltas in {@link #getEffects}. */
  public DeltaRuns getRuns() {
    return runs;
  }

  public int getModuleId() {
    return moduleId;
  }

  public long getGeneration() {
    return generation;
  }

  /** Keeps the instance even if it has neither state nor timers. It needs cluster version 3. */
  public void keepEmptyInstance() {
    flags |= KEEP_EMPTY_FLAG;
  }

  public boolean isTrapped() {
    return (flags & TRAPPED_FLAG) != 0;
  }

  /**
   * Returns whether replay needs only a payload to repeat the callback, in an entry of that time.
   */
  boolean isMergeableAt(long entryTimeMillis) {
    return isStateOnly && (flags & SEEDED_FLAG) == 0 && timeMillis == entryTimeMillis;
  }

  /** Returns whether the callback created or converted its instance. */
  public boolean startsLifetime() {
    return generation == 0
        || ((flags & CALLBACK_MASK) == Callback.UPGRADE.ordinal() && !isTrapped());
  }
}
