package dev.pawl.engine.guest;

import static dev.pawl.sandbox.api.Trap.checkRange;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.engine.directory.LostModule;
import dev.pawl.engine.log.Checkpoint;
import dev.pawl.engine.log.EffectCursor;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.LogRecord;
import dev.pawl.engine.log.Route;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.RestartableHost;
import dev.pawl.sandbox.api.Trap;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Runs one callback at a time on one thread, and encodes its effects without applying them. */
public final class CallbackContext implements RestartableHost {
  /** Receives the lines that a guest logs, also in a callback that traps afterwards. */
  public interface LogSink {
    LogSink DISCARD = line -> {};

    void accept(Slice line);
  }

  /** Takes about 0.2 ms, and 1 ms with the slowest instructions. */
  public static final long SLICE_FUEL = 125_000;

  /** The staged state, the call stack, and the buffers that checkpoints retain. */
  private static final int FIXED_BYTES = 256 << 10;

  private static final int MAX_STREAM_NAME_BYTES = 256;

  // What the host's own work costs, in fuel, besides one per byte.
  public static final long CHECKPOINT_FUEL = 300;
  private static final long TYPED_EFFECT_FUEL = 600;
  private static final long TIMER_FUEL = 2_000;

  private final GuestExecutor executor;
  private final Slice oldState = new Slice();
  private final Slice oldTimers = new Slice();
  private final StagedBytes state = new StagedBytes(oldState, Limits.MAX_STATE_BYTES);
  private final byte[] timersCopy = new byte[Limits.MAX_TIMERS_PER_INSTANCE * Timers.TIMER_BYTES];
  private final StagedBytes timers = new StagedBytes(oldTimers, timersCopy.length);
  private final WireWriter typedEffects = new WireWriter();
  private final GuestRandom random = new GuestRandom();
  private final Slice logLine = new Slice();
  private final RecentLogLines recentLogLines = new RecentLogLines();
  private Invocation invocation = new Invocation();
  private LogSink logSink = LogSink.DISCARD;
  private int typedEffectCount;
  private int outputBytes;
  private @Nullable Trap startTrap;
  private long fuelLimit;
  private long fuelUsed;
  private long sliceFuelUsed;
  private long elapsedFuel;
  private long sliceElapsedFuel;
  private int effectBytes;

  /** The lines of the callback's current run, and the most of any run, which the sink has. */
  private int logLineCount;

  private int acceptedLineCount;

  public CallbackContext(GuestExecutor executor) {
    this.executor = executor;
  }

  /**
   * Runs the first slice of a callback, and returns whether the callback has ended. Until {@link
   * #finish}, neither {@code newInvocation} nor the state and timers may change.
   *
   * @param instance an array with the state and then the timers, up to {@code endOffset}
   */
  @SuppressWarnings("ReferenceEquality") // Storing a reference costs a G1 barrier with a fence.
  public boolean start(
      GuestModule module,
      Invocation newInvocation,
      byte[] instance,
      int stateOffset,
      int timersOffset,
      int endOffset,
      LogSink newLogSink) {
    if (invocation != newInvocation || logSink != newLogSink) {
      invocation = newInvocation;
      logSink = newLogSink;
    }
    oldState.wrap(instance, stateOffset, timersOffset - stateOffset);
    if (timersOffset < endOffset) {
      oldTimers.wrap(instance, timersOffset, endOffset - timersOffset);
    } else {
      oldTimers.wrap(Bytes.EMPTY, 0, 0); // Usually it is that array already.
    }
    random.startCallback(module.hasSecureRandom());
    fuelUsed = sliceFuelUsed = elapsedFuel = sliceElapsedFuel = 0;
    logLineCount = acceptedLineCount = 0;
    discardEffects();
    fuelLimit = module.getFuelLimit(oldState.getLength() + getInputSize());
    startTrap = findStartTrap(module);
    return startTrap != null
        || endSlice(
            executor.start(
                module,
                invocation.getCallback(),
                invocation.getArgument(),
                fuelLimit,
                SLICE_FUEL,
                this));
  }

  /** Returns the size of the guest's memory and of the buffers, which keep their largest size. */
  long getSizeBytes() {
    return executor.getMemoryBytes() + typedEffects.getArray().length + FIXED_BYTES;
  }

  /** Runs the next slice of a callback that has not ended, and returns whether it now has. */
  public boolean resume() {
    return endSlice(executor.resume(SLICE_FUEL));
  }

  private boolean endSlice(boolean hasEnded) {
    sliceFuelUsed = executor.getFuelUsed() - fuelUsed;
    fuelUsed += sliceFuelUsed;
    sliceElapsedFuel = executor.getElapsedFuel() - elapsedFuel;
    elapsedFuel += sliceElapsedFuel;
    return hasEnded;
  }

  private @Nullable Trap findStartTrap(GuestModule module) {
    if (module instanceof LostModule) {
      return new Trap(
          "the catalog has lost module version "
              + invocation.getModuleVersion()
              + "; force a rollback to a version that can read the state, or rebuild the instance");
    }
    if (invocation.getCallback() == Callback.TIMER
        && !module.hasCallback(Callback.TIMER)
        && !invocation.isMissingExportAllowed()) {
      return new Trap(
          "module version " + invocation.getModuleVersion() + " does not export on_timer");
    }
    return null;
  }

  /**
   * Encodes the effects of the callback that has ended.
   *
   * @param checkpoint one that has just been opened, and receives the effects and the outcome
   * @return the trap, if any. The callback's only effect is then to consume the timer that fired.
   */
  public @Nullable Trap finish(String moduleName, Checkpoint checkpoint) {
    Trap trap = getTrap();
    if (trap != null) {
      discardEffects();
      EffectCursor.writeTrap(
          typedEffects, invocation.getInput(), String.valueOf(trap.getMessage()));
      if (invocation.getRouter().recordsLogLines()) {
        listLogLines().forEach(line -> line.writeTo(typedEffects));
      }
      typedEffectCount = 1;
    }
    WireWriter effects = checkpoint.getEffects();
    state.writeDelta(effects, checkpoint.getRuns());
    boolean haveTimersChanged = timers.writeDelta(effects, checkpoint.getRuns());
    checkpoint.setOutcome(trap != null, random.getUsedSeed());
    if (isInPlace()) {
      checkpoint.markInPlace(!haveTimersChanged && typedEffectCount == 0);
    }
    if (typedEffectCount > 0) {
      effects.writeString(moduleName).writeRaw(typedEffects.getArray(), 0, typedEffects.getSize());
    }
    effectBytes = effects.getSize();
    return trap;
  }

  /** Returns views of the last lines that the last callback has logged. */
  List<Slice> listLogLines() {
    return recentLogLines.listLines(logLineCount);
  }

  /** Returns the trap of the callback that has ended, if any. */
  public @Nullable Trap getTrap() {
    return startTrap != null ? startTrap : executor.getTrap();
  }

  private void discardEffects() {
    state.reset();
    timers.reset();
    typedEffects.truncate(0);
    typedEffectCount = 0;
    outputBytes = 0;
    if (invocation.getCallback() == Callback.TIMER && !invocation.isResubmitted()) {
      cancelTimer(invocation.getArgument());
    }
  }

  /** Returns {@link LogRecord#isInPlace} for the last callback. An empty instance is deleted. */
  private boolean isInPlace() {
    return state.getSize() == oldState.getLength()
        && timers.getSize() == oldTimers.getLength()
        && state.getSize() + timers.getSize() > 0
        && invocation.isMessage()
        && !hasAdvancedTimer();
  }

  /** Returns whether the last callback has made the instance's earliest deadline earlier. */
  private boolean hasAdvancedTimer() {
    if (!timers.isWritten()) {
      return false;
    }
    timers.read(0, timersCopy, 0, timers.getSize());
    return Timers.getEarliestMillis(timersCopy, 0, timers.getSize())
        < Timers.getEarliestMillis(
            oldTimers.getArray(),
            oldTimers.getOffset(),
            oldTimers.getOffset() + oldTimers.getLength());
  }

  /** Returns the number of the last callback's outputs and sends, or 1 for its trap. */
  public int getTypedEffectCount() {
    return typedEffectCount;
  }

  /** Returns whether the last callback has left its instance fewer timers than it had. */
  public boolean hasFewerTimers() {
    return timers.getSize() < oldTimers.getLength();
  }

  /** Returns whether the last callback has left its instance a smaller state than it had. */
  public boolean hasSmallerState() {
    return state.getSize() < oldState.getLength();
  }

  /** Returns whether the last callback has left neither state nor timers. */
  public boolean isInstanceEmpty() {
    return state.getSize() + timers.getSize() == 0;
  }

  public long getFuelLimit() {
    return fuelLimit;
  }

  public long getFuelUsed() {
    return fuelUsed;
  }

  public long getSliceFuelUsed() {
    return sliceFuelUsed;
  }

  /** Returns the last slice's part of {@link GuestExecutor#getElapsedFuel}. */
  public long getSliceElapsedFuel() {
    return sliceElapsedFuel;
  }

  /** Returns what it costs to log and apply the last callback's checkpoint. */
  public long getCheckpointFuel() {
    return CHECKPOINT_FUEL
        + invocation.getKey().getLength()
        + getInputSize()
        + Math.max(effectBytes, state.getSize() - oldState.getLength())
        + typedEffectCount * (TYPED_EFFECT_FUEL + invocation.getKey().getLength())
        + (invocation.getCallback() == Callback.TIMER ? TIMER_FUEL : 0);
  }

  @Override
  public boolean isReplay() {
    return invocation.isReplay();
  }

  @Override
  public void restartCallback() {
    discardEffects();
    random.restartCallback();
    logLineCount = 0;
  }

  @Override
  public int getTenantId() {
    return invocation.getRouter().getTenantId();
  }

  @Override
  public long getRevision() {
    return invocation.getRouter().getRevision();
  }

  @Override
  public long hashEffects() {
    CRC32C checksum = new CRC32C();
    for (StagedBytes staged : List.of(state, timers)) {
      byte[] bytes = new byte[staged.getSize()];
      staged.read(0, bytes, 0, bytes.length);
      checksum.update(bytes);
    }
    checksum.update(typedEffects.getArray(), 0, typedEffects.getSize());
    return (long) Objects.hash(state.getSize(), timers.getSize(), logLineCount) << Integer.SIZE
        | checksum.getValue();
  }

  @Override
  public int getInputSize() {
    return invocation.getInput().getLength();
  }

  @Override
  public void readInput(byte[] memory, int destination, int offset, int length) {
    Slice input = invocation.getInput();
    checkRange("input_read", offset, length, input.getLength());
    System.arraycopy(input.getArray(), input.getOffset() + offset, memory, destination, length);
  }

  @Override
  public int readKey(byte[] memory, int destination, int capacity) {
    Slice key = invocation.getKey();
    int length = Math.min(capacity, key.getLength());
    System.arraycopy(key.getArray(), key.getOffset(), memory, destination, length);
    return length;
  }

  @Override
  public int getStateSize() {
    return state.getSize();
  }

  @Override
  public void resizeState(int size) {
    if (size < 0 || size > Limits.MAX_STATE_BYTES) {
      throw new Trap("state_resize: size " + size + " is outside 0 to " + Limits.MAX_STATE_BYTES);
    }
    state.resize(size);
  }

  @Override
  public void readState(byte[] memory, int destination, int offset, int length) {
    checkRange("state_read", offset, length, state.getSize());
    state.read(offset, memory, destination, length);
  }

  @Override
  public void writeState(int offset, byte[] memory, int source, int length) {
    checkRange("state_write", offset, length, state.getSize());
    state.write(offset, memory, source, length);
  }

  @Override
  public void emit(byte[] memory, int source, int length) {
    countOutput("emit", length);
    EffectCursor.writeOutput(typedEffects, memory, source, length);
  }

  @Override
  public void send(
      byte[] memory, int stream, int streamLength, int key, int keyLength, int source, int length) {
    checkLength("send: the stream name's", streamLength, MAX_STREAM_NAME_BYTES);
    checkLength("send: the key's", keyLength, Limits.MAX_KEY_BYTES);
    Slice keyBytes = new Slice().wrap(memory, key, keyLength);
    if (!keyBytes.isUtf8()) {
      throw new Trap("send: the key is not valid UTF-8");
    }
    countOutput("send", length);
    String streamName = new String(memory, stream, streamLength, UTF_8);
    Route route = invocation.getRouter().resolveRoute(streamName, keyBytes);
    EffectCursor.writeSend(typedEffects, route, keyBytes, new Slice().wrap(memory, source, length));
  }

  private static void checkLength(String prefix, int length, int maxLength) {
    if (length > maxLength) {
      throw new Trap(prefix + " length " + length + " exceeds " + maxLength + " bytes");
    }
  }

  /** Counts an output or a forwarded message toward the limits that they share. */
  private void countOutput(String hostCall, int length) {
    if (length > Limits.MAX_OUTPUT_BYTES) {
      throw new Trap(
          hostCall + ": length " + length + " exceeds " + Limits.MAX_OUTPUT_BYTES + " bytes");
    }
    if (typedEffectCount == Limits.MAX_OUTPUTS_PER_CALLBACK) {
      throw new Trap(hostCall + ": more than " + typedEffectCount + " outputs in one callback");
    }
    if (outputBytes + length > Limits.MAX_OUTPUT_BYTES_PER_CALLBACK) {
      throw new Trap(
          hostCall
              + ": more than "
              + Limits.MAX_OUTPUT_BYTES_PER_CALLBACK
              + " bytes in one callback");
    }
    outputBytes += length;
    typedEffectCount++;
  }

  @Override
  public long getNowMillis() {
    return invocation.getTimeMillis();
  }

  @Override
  public long nextRandom() {
    return random.drawValue(invocation);
  }

  @Override
  public void setTimer(int id, long deadlineMillis) {
    int offset = findTimer(id);
    if (offset == Limits.MAX_TIMERS_PER_INSTANCE * Timers.TIMER_BYTES) {
      throw new Trap("timer_set: more than " + Limits.MAX_TIMERS_PER_INSTANCE + " timers");
    }
    if (offset == timers.getSize()) {
      timers.resize(offset + Timers.TIMER_BYTES);
    }
    Bytes.putInt(timersCopy, offset, id);
    Bytes.putLong(timersCopy, offset + Integer.BYTES, deadlineMillis);
    timers.write(offset, timersCopy, offset, Timers.TIMER_BYTES);
  }

  @Override
  public void cancelTimer(int id) {
    int offset = findTimer(id);
    if (offset < timers.getSize()) {
      int lastOffset = timers.getSize() - Timers.TIMER_BYTES;
      timers.write(offset, timersCopy, lastOffset, Timers.TIMER_BYTES);
      timers.resize(lastOffset);
    }
  }

  /**
   * Fills {@link #timersCopy}, and returns the offset of the timer with {@code id}, or the size of
   * all timers.
   */
  private int findTimer(int id) {
    timers.read(0, timersCopy, 0, timers.getSize());
    int offset = 0;
    while (offset < timers.getSize() && Bytes.getInt(timersCopy, offset) != id) {
      offset += Timers.TIMER_BYTES;
    }
    return offset;
  }

  @Override
  public void log(byte[] memory, int source, int length) {
    logLine.wrap(memory, source, Math.min(length, RecentLogLines.MAX_LINE_BYTES));
    recentLogLines.setLine(logLineCount, logLine);
    if (++logLineCount > acceptedLineCount) {
      acceptedLineCount++;
      logSink.accept(logLine);
    }
  }
}
