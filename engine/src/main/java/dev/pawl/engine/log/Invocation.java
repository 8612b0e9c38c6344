package dev.pawl.engine.log;

import dev.pawl.sandbox.Callback;

/** Everything besides the instance that decides what a callback does. Mutable, for reuse. */
public final class Invocation {
  private static final Slice NO_INPUT = new Slice();

  private Callback callback = Callback.MESSAGE;
  private int argument;
  private boolean isResubmitted;
  private boolean isMissingExportAllowed;
  private Slice key = NO_INPUT;
  private Slice input = NO_INPUT;
  private int moduleVersion;
  private long timeMillis;
  private long seed;

  /** Describes a message. */
  public Invocation setMessage(Slice key, Slice input) {
    return set(Callback.MESSAGE, 0, key, input);
  }

  /** Describes a timer or an upgrade. */
  public Invocation setEvent(Callback callback, int argument, Slice key) {
    return set(callback, argument, key, NO_INPUT);
  }

  public Invocation set(Callback callback, int argument, Slice key, Slice input) {
    this.callback = callback;
    this.argument = argument;
    this.key = key;
    this.input = input;
    isResubmitted = false;
    isMissingExportAllowed = false;
    return this;
  }

  /** Marks the second run of a trapped callback, which consumes no timer. */
  public Invocation markResubmitted() {
    isResubmitted = true;
    return this;
  }

  /** Sets the values that the checkpoint records for replay. */
  public Invocation setRecordedValues(int moduleVersion, long timeMillis, long seed) {
    this.moduleVersion = moduleVersion;
    this.timeMillis = timeMillis;
    this.seed = seed;
    return this;
  }

  /** For replay: release 0.1.0 consumed a timer, with no trap, if {@code on_timer} was missing. */
  void allowMissingExport() {
    isMissingExportAllowed = true;
  }

  public boolean isMissingExportAllowed() {
    return isMissingExportAllowed;
  }

  public boolean isResubmitted() {
    return isResubmitted;
  }

  public Callback getCallback() {
    return callback;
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

  public long getSeed() {
    return seed;
  }
}
