package dev.pawl.engine.log;

import dev.pawl.sandbox.Callback;
import dev.pawl.sandbox.Trap;

/** Everything besides the instance that decides what a callback does. Mutable, for reuse. */
public final class Invocation {
  private static final Slice NO_INPUT = new Slice();
  private static final Callback[] CALLBACKS = Callback.values();
  private static final int MESSAGE_ORDINAL = Callback.MESSAGE.ordinal();

  private final Slice key = new Slice();
  private final Slice input = new Slice();
  private int callbackOrdinal;
  private int argument;
  private boolean isResubmitted;
  private boolean isMissingExportAllowed;

  private int moduleVersion;
  private long timeMillis;
  private long seed;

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
    isResubmitted = false;
    isMissingExportAllowed = false;
    return this;
  }

  /** Describes the same callback as {@code other}, whose key and input it shares. */
  public Invocation copyFrom(Invocation other) {
    set(other.getCallback(), other.argument, other.key, other.input);
    isResubmitted = other.isResubmitted;
    isMissingExportAllowed = other.isMissingExportAllowed;
    return setRecordedValues(other.moduleVersion, other.timeMillis, other.seed);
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

  public long getSeed() {
    return seed;
  }
}
