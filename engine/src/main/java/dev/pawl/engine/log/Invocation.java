package dev.pawl.engine.log;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.Trap;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Everything besides the instance that decides what a callback does. Mutable, for reuse. */
public final class Invocation {
  /** The size of a cryptographic generator's seed. That of the other generator has 8 bytes. */
  public static final int SECURE_SEED_BYTES = 32;

  private static final Slice NO_INPUT = new Slice();
  private static final Callback[] CALLBACKS = Callback.values();
  private static final int MESSAGE_ORDINAL = Callback.MESSAGE.ordinal();

  private final Slice key = new Slice();
  private final Slice input = new Slice();
  private int callbackOrdinal;
  private int argument;
  private boolean isResubmitted;
  private boolean isMissingExportAllowed;
  private boolean isBacktest;

  private int moduleVersion;
  private long timeMillis;
  private byte[] seed = Bytes.EMPTY;
  private @Nullable RandomGenerator seedSource;

  /** The seeds that the callbacks of this event have drawn, and the index of the next. */
  private final List<byte[]> drawnSeeds = new ArrayList<>();

  private int seedIndex;
  private boolean hasDrawnSeed;

  private Router router =
      (streamName, _) -> {
        throw new Trap("send: there is no stream '" + streamName + "' outside a cluster");
      };

  /** Describes a message. */
  public Invocation setMessage(Slice key, Slice input) {
    return set(Callback.MESSAGE, 0, key, input);
  }

  /** Describes a timer or an upgrade. */
  public Invocation setEvent(Callback callback, int argument, Slice key) {
    return set(callback, argument, key, NO_INPUT);
  }

  public Invocation set(Callback callback, int argument, Slice key, Slice input) {
    callbackOrdinal = callback.ordinal();
    this.argument = argument;
    this.key.wrap(key);
    this.input.wrap(input);
    if (hasDrawnSeed) {
      hasDrawnSeed = false;
      drawnSeeds.clear();
      seedIndex = 0;
    }
    isResubmitted = false;
    isMissingExportAllowed = false;
    return this;
  }

  /** Describes the same callback as {@code other}, whose key and input it shares. */
  public Invocation copyFrom(Invocation other) {
    set(other.getCallback(), other.argument, other.key, other.input);
    isResubmitted = other.isResubmitted;
    isMissingExportAllowed = other.isMissingExportAllowed;
    setRecordedValues(other.moduleVersion, other.timeMillis, other.seed);
    seedSource = other.seedSource;
    return this;
  }

  /** Marks the second run of a trapped callback, which consumes no timer. */
  public Invocation markResubmitted() {
    isResubmitted = true;
    return this;
  }

  /** Sets the values that a checkpoint has recorded. {@code seed} is empty if it used none. */
  public Invocation setRecordedValues(int moduleVersion, long timeMillis, byte[] seed) {
    this.moduleVersion = moduleVersion;
    this.timeMillis = timeMillis;
    this.seed = seed;
    seedSource = null;
    return this;
  }

  /** Sets the values of a new callback, which draws a seed from {@code source} if it needs one. */
  @SuppressWarnings("ReferenceEquality") // Storing a reference costs a G1 barrier with a fence.
  public Invocation setNewValues(int moduleVersion, long timeMillis, RandomGenerator source) {
    this.moduleVersion = moduleVersion;
    this.timeMillis = timeMillis;
    if (seedSource != source) {
      seedSource = source;
      seed = Bytes.EMPTY;
    }
    return this;
  }

  /** Returns a new seed of {@code sizeBytes}, or the recorded one. A missing one counts as 0. */
  public byte[] drawSeed(int sizeBytes) {
    if (seedSource == null) {
      return seed.length == 0 ? new byte[Long.BYTES] : seed;
    } else if (seedIndex == drawnSeeds.size() || drawnSeeds.get(seedIndex).length != sizeBytes) {
      drawnSeeds.add(seedIndex, new byte[sizeBytes]);
      seedSource.nextBytes(drawnSeeds.get(seedIndex));
      hasDrawnSeed = true;
    }
    return drawnSeeds.get(seedIndex++).clone();
  }

  /**
   * Makes the event's callbacks draw the same seeds when they run again. With new ones, a path that
   * causes the repetition would be taken less often than its probability says.
   */
  public void rewindSeeds() {
    seedIndex = 0;
  }

  /** Sets what resolves {@code send} calls. It stays for later callbacks, and is not copied. */
  public Invocation setRouter(Router router) {
    this.router = router;
    return this;
  }

  public Router getRouter() {
    return router;
  }

  /** For replay: release 0.1.0 consumed a timer, with no trap, if {@code on_timer} was missing. */
  void allowMissingExport() {
    isMissingExportAllowed = true;
  }

  public boolean isMissingExportAllowed() {
    return isMissingExportAllowed;
  }

  /** Marks a callback that has recorded values, but whose result verifies no recorded one. */
  public Invocation markBacktest() {
    isBacktest = true;
    return this;
  }

  /** Returns whether the callback repeats a recorded one, other than in a backtest. */
  public boolean isReplay() {
    return seedSource == null && !isBacktest;
  }

  public boolean isResubmitted() {
    return isResubmitted;
  }

  public boolean isMessage() {
    return callbackOrdinal == MESSAGE_ORDINAL;
  }

  public Callback getCallback() {
    return CALLBACKS[callbackOrdinal];
  }

  public int getArgument() {
    return argument;
  }

  public Slice getKey() {
    return key;
  }

  public Slice getInput() {
    return input;
  }

  public int getModuleVersion() {
    return moduleVersion;
  }

  public long getTimeMillis() {
    return timeMillis;
  }

  public byte[] getRecordedSeed() {
    return seed;
  }
}
