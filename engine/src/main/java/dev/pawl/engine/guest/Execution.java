package dev.pawl.engine.guest;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.log.Checkpoint;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.values.Limits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The callbacks of one message or event, from the start of the first until they are logged. Until
 * then nothing replicated has changed, so discarding their checkpoints undoes them.
 */
public final class Execution {
  private static final int CAPACITY = Limits.MAX_MODULES_PER_STREAM;

  /** One module's callback. */
  public static final class Step {
    public final Checkpoint checkpoint = new Checkpoint();
    public int moduleIndex;
    public int version;

    /**
     * Where the instance cache has the instance. Unless {@link #isStateOnly}, it may have moved.
     */
    public int slot;

    /** Set when the execution is suspended, since the cache may then move or evict the instance. */
    public byte @Nullable [] retainedInstance;

    /** Whether a reset, put or rebuild has left the instance with no state and no timer. */
    public boolean hasEmptyInstance;

    public boolean isStarted;

    // Set when the callback has finished.
    public long fuelUsed;
    public int effectCount;
  }

  private final Step[] steps = new Step[CAPACITY];
  private final Checkpoint[] checkpoints = new Checkpoint[CAPACITY];
  private final Invocation invocation = new Invocation();
  private final ExecutionRouter router;

  /** Null while the execution waits for a suspension slot. */
  private @Nullable CallbackContext context;

  private int stepCount;
  private int finishedCount;
  private int stateOnlyCount;
  private long fuelUsed;
  private int effectBytes;
  private @Nullable Failure refusal;

  /** Hands over the permit for large outputs that this execution holds or waits for. */
  @Nullable Runnable permitRelease;

  Execution(CallbackContext context, ExecutionRouter router) {
    this.router = router;
    invocation.setRouter(router);
    this.context = context;
    Arrays.setAll(steps, _ -> new Step());
    Arrays.setAll(checkpoints, index -> steps[index].checkpoint);
  }

  /**
   * Starts over, for a message or event of a stream. See {@link ExecutionRouter} for hop counts.
   */
  public Execution reset(int streamId, int hopCount) {
    releasePermit();
    effectBytes = 0;
    refusal = null;
    router.setCause(streamId, hopCount);
    stepCount = finishedCount = stateOnlyCount = 0;
    fuelUsed = 0;
    return this;
  }

  /** Frees the large buffers and the permit of an execution that was logged or abandoned. */
  void releaseMemory() {
    releasePermit();
    for (Checkpoint checkpoint : checkpoints) {
      checkpoint.releaseLargeBuffer();
    }
  }

  private void releasePermit() {
    if (permitRelease != null) {
      permitRelease.run();
      permitRelease = null;
    }
  }

  /** Finishes a message's execution without its remaining steps. It must not be logged. */
  void refuse(Failure failure) {
    refusal = failure;
    finishedCount = stepCount;
  }

  /** Returns why a finished execution must not be logged, or null. One of one step has none. */
  public @Nullable Failure findRefusal() {
    return refusal;
  }

  /** Returns the size of the finished steps' effects. */
  int getEffectBytes() {
    return effectBytes;
  }

  public CallbackContext getContext() {
    return requireNonNull(context);
  }

  /** Discards what all steps have done, so that they run again, and gives up the guest's memory. */
  CallbackContext rewind() {
    releaseMemory();
    effectBytes = finishedCount = stateOnlyCount = 0;
    fuelUsed = 0;
    for (int index = 0; index < stepCount; index++) {
      steps[index].isStarted = false;
    }
    invocation.rewindSeeds();
    CallbackContext released = getContext();
    context = null;
    return released;
  }

  boolean hasContext() {
    return context != null;
  }

  void setContext(CallbackContext context) {
    this.context = context;
  }

  public boolean hasMissedStream() {
    return router.hasMissedStream();
  }

  public boolean hasSent() {
    return router.hasSent();
  }

  public Invocation getInvocation() {
    return invocation;
  }

  public void addStep(int moduleIndex, int version, int slot, byte[] instance) {
    Step step = steps[stepCount++];
    step.moduleIndex = moduleIndex;
    step.version = version;
    step.slot = slot;
    step.hasEmptyInstance = Instances.isEmpty(instance) && Instances.exists(instance);
    step.retainedInstance = null;
    step.isStarted = false;
  }

  public int getStepCount() {
    return stepCount;
  }

  /** Returns an array that starts with each step's checkpoint. */
  public Checkpoint[] getCheckpoints() {
    return checkpoints;
  }

  public Step getStep(int index) {
    return steps[index];
  }

  public Step getCurrentStep() {
    return steps[finishedCount];
  }

  /** Returns the fuel of the finished steps. */
  public long getFuelUsed() {
    return fuelUsed;
  }

  public void finishStep() {
    Step step = steps[finishedCount++];
    step.fuelUsed = getContext().getFuelUsed();
    step.effectCount = getContext().getTypedEffectCount();
    fuelUsed += step.fuelUsed;
    effectBytes += step.checkpoint.getEffects().getSize();
    stateOnlyCount += step.checkpoint.isStateOnly() ? 1 : 0;
  }

  /** Returns whether all steps have finished, and {@link Checkpoint#isStateOnly} holds for each. */
  public boolean isStateOnly() {
    return stateOnlyCount == stepCount;
  }

  public boolean isFinished() {
    return finishedCount == stepCount;
  }
}
