package dev.pawl.engine.execution;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.LostVersions;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.directory.UpgradePlan;
import dev.pawl.engine.guest.Execution;
import dev.pawl.engine.guest.ExecutionPool;
import dev.pawl.engine.guest.ExecutionRouter;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.instances.InstanceCache;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.values.Limits;
import dev.pawl.replication.Replica;
import dev.pawl.sandbox.api.Callback;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Runs guests' callbacks on a leader. Nothing is logged until all of a message's have ended. */
public final class Callbacks {
  private final PartitionState state;
  private final LeaderLog log;
  private final Scheduler scheduler;
  private final ExecutionPool executions;
  private final StorageQuotas quotas;
  private final ExecutionRunner runner;
  private final InstanceCache instances;

  /** The slot of each module's instance, from {@link #prepareMessage}. */
  private final int[] preparedSlots = new int[Limits.MAX_MODULES_PER_STREAM];

  public Callbacks(
      Replica replica,
      PartitionState state,
      LeaderLog log,
      LeaderReadiness readiness,
      StreamDirectory directory,
      Scheduler scheduler,
      RandomGenerator random,
      ExecutionPool executions,
      StorageQuotas quotas,
      GuestLogs logs) {
    this.state = state;
    this.log = log;
    this.scheduler = scheduler;
    this.executions = executions;
    this.quotas = quotas;
    runner =
        new ExecutionRunner(
            replica, state, log, readiness, directory, scheduler, random, executions, logs);
    instances = state.getInstances();
  }

  /** Starts to load the instances of a key, so that waiting messages share a read of the store. */
  public void requestInstances(ActiveStream stream, Slice key) {
    if (!instances.isComplete()) {
      for (ActiveModule module : stream.modules()) {
        instances.find(module.getId(), key);
      }
    }
  }

  /**
   * Takes the steps before an instance can be run or read: it is in memory, it has followed its
   * module's {@link UpgradePlan}, and its code is compiled. It yields between conversions, and
   * omits them if {@link StorageQuotas#checkConversion} fails; no callback may run then.
   */
  public Task.Progress prepare(ActiveStream stream, ActiveModule module, Slice key) {
    byte[] instance = instances.find(module.getId(), key);
    if (instance == null) {
      return Task.Progress.BLOCKED;
    }
    int version = module.getInstanceVersion(key, instance);
    int targetVersion = module.getTargetVersion(key);
    if (version == targetVersion) {
      return awaitCode(module, version);
    }
    if (Instances.isEmpty(instance)) {
      // There is nothing to convert, and an on_upgrade that reads the state would trap.
      adoptVersion(stream, module, key, instance, targetVersion);
      return prepare(stream, module, key);
    }
    int resolvedVersion =
        LostVersions.resolveVersion(state, module.getDefinition(), version, targetVersion);
    if (resolvedVersion != version) {
      adoptVersion(stream, module, key, instance, resolvedVersion);
      return prepare(stream, module, key);
    }
    switch (getNextStep(module, targetVersion, instance)) {
      case UpgradePlan.Stay _ -> {
        return awaitCode(module, version);
      }
      case UpgradePlan.Adopt(int next) -> adoptVersion(stream, module, key, instance, next);
      case UpgradePlan.Convert(int next, int argument) -> {
        if (quotas.checkConversion(stream) != null) {
          return awaitCode(module, version);
        } else if (module.findCode(next) == null || quotas.areQueuesExhausted(stream)) {
          return Task.Progress.BLOCKED;
        }
        run(
            stream,
            module,
            next,
            new Invocation().setEvent(Callback.UPGRADE, argument, key),
            execution -> log.appendWholeChange(() -> logUpgrade(stream, execution)));
        if (!scheduler.canRun(stream.tenant())) {
          return Task.Progress.YIELDED;
        }
      }
    }
    return prepare(stream, module, key);
  }

  private void adoptVersion(
      ActiveStream stream, ActiveModule module, Slice key, byte[] instance, int version) {
    log.appendWholeChange(() -> change(RecordType.ADOPT, stream, module, key, instance, version));
  }

  /** Like {@link #prepare}, but throws rather than leave an instance unconverted. */
  public Task.Progress prepareRead(ActiveStream stream, ActiveModule module, Slice key) {
    Task.Progress progress = prepare(stream, module, key);
    Failure refusal = progress == Task.Progress.DONE ? quotas.checkConversion(stream) : null;
    if (refusal != null) {
      byte[] instance = getPrepared(module, key);
      int version = module.getInstanceVersion(key, instance);
      int targetVersion = module.getTargetVersion(key);
      if (version != targetVersion
          && getNextStep(module, targetVersion, instance) instanceof UpgradePlan.Convert) {
        throw refusal.toException();
      }
    }
    return progress;
  }

  /** Returns false for a prepared instance that a failed or paused conversion has left behind. */
  public boolean hasTargetLayout(ActiveModule module, Slice key, byte[] instance) {
    int version = module.getInstanceVersion(key, instance);
    int targetVersion = module.getTargetVersion(key);
    return version == targetVersion
        || LostVersions.findLayout(state, module.getDefinition(), version)
            == LostVersions.findLayout(state, module.getDefinition(), targetVersion);
  }

  private UpgradePlan.Step getNextStep(ActiveModule module, int targetVersion, byte[] instance) {
    int version = Instances.getModuleVersion(instance);
    int layout = LostVersions.findLayout(state, module.getDefinition(), version);
    return module
        .getUpgradePlan(targetVersion)
        .getNextStep(version, layout, Instances.getAttemptedVersion(instance));
  }

  private static Task.Progress awaitCode(ActiveModule module, int version) {
    return module.findCode(version) == null ? Task.Progress.BLOCKED : Task.Progress.DONE;
  }

  /** Returns an instance that {@link #prepare} has just finished with. */
  public byte[] getPrepared(ActiveModule module, Slice key) {
    return requireNonNull(instances.find(module.getId(), key));
  }

  /**
   * Like {@link #prepareMessage}, but logs nothing. It succeeds only if each of the key's instances
   * exists, and needs no preparation.
   */
  public boolean findCurrentInstances(ActiveStream stream, long keyHash, Slice key) {
    ActiveModule[] modules = stream.modules();
    for (int index = 0; index < modules.length; index++) {
      ActiveModule module = modules[index];
      int slot = instances.findSlot(keyHash, module.getId(), key);
      if (slot == InstanceCache.NOT_LOADED) {
        return false;
      }
      byte[] instance = instances.get(slot);
      int version = module.getTargetVersion(key);
      if (!Instances.exists(instance)
          || Instances.getModuleVersion(instance) != version
          || module.findCode(version) == null) {
        return false;
      }
      preparedSlots[index] = slot;
    }
    return true;
  }

  /** Calls {@link #prepare} for each module of a stream, where the instance needs it. */
  public Task.Progress prepareMessage(ActiveStream stream, long keyHash, Slice key) {
    ActiveModule[] modules = stream.modules();
    boolean areSlotsValid = true;
    for (int index = 0; index < modules.length; index++) {
      ActiveModule module = modules[index];
      int slot = instances.findSlot(keyHash, module.getId(), key);
      preparedSlots[index] = slot;
      int targetVersion = module.getTargetVersion(key);
      boolean isCurrent =
          slot != InstanceCache.NOT_LOADED
              && module.getInstanceVersion(key, instances.get(slot)) == targetVersion;
      Task.Progress progress =
          isCurrent ? awaitCode(module, targetVersion) : prepare(stream, module, key);
      if (progress != Task.Progress.DONE) {
        return progress;
      }
      areSlotsValid &= isCurrent;
    }
    for (int index = 0; !areSlotsValid && index < modules.length; index++) {
      preparedSlots[index] = instances.findSlot(keyHash, modules[index].getId(), key);
    }
    return Task.Progress.DONE;
  }

  /**
   * Runs the first slice of the message that {@link #prepareMessage} has just finished with. The
   * caller logs the execution if it is finished, and otherwise calls {@link #suspend}.
   */
  public Execution startMessage(ActiveStream stream, Slice key, Slice payload, int hopCount) {
    Execution execution = executions.getCurrent().reset(stream.id(), hopCount);
    execution.getInvocation().setMessage(key, payload);
    for (int index = 0; index < stream.modules().length; index++) {
      int slot = preparedSlots[index];
      byte[] instance = instances.get(slot);
      execution.addStep(
          index, stream.modules()[index].getInstanceVersion(key, instance), slot, instance);
    }
    runner.runSlice(stream, execution);
    return execution;
  }

  /** See {@link ExecutionRunner#suspend}. */
  public void suspend(ActiveStream stream, Execution execution, Runnable onFinished) {
    runner.suspend(stream, execution, onFinished);
  }

  /**
   * Runs one callback of a prepared instance, and passes it to {@code onFinished} to be logged. If
   * the callback is suspended, that happens before the tenant's next step, or never.
   */
  public void run(
      ActiveStream stream,
      ActiveModule module,
      Invocation invocation,
      Consumer<Execution> onFinished) {
    int version =
        module.getInstanceVersion(invocation.getKey(), getPrepared(module, invocation.getKey()));
    run(stream, module, version, invocation, onFinished);
  }

  private void run(
      ActiveStream stream,
      ActiveModule module,
      int version,
      Invocation invocation,
      Consumer<Execution> onFinished) {
    log.proposeIfFull();
    Execution execution = executions.getCurrent().reset(stream.id(), ExecutionRouter.NO_HOPS);
    Slice key = execution.getInvocation().copyFrom(invocation).getKey();
    int slot = instances.findSlot(instances.computeKeyHash(key), module.getId(), key);
    execution.addStep(
        Arrays.asList(stream.modules()).indexOf(module), version, slot, instances.get(slot));
    runner.runSlice(stream, execution);
    if (execution.isFinished()) {
      onFinished.accept(execution);
    } else {
      runner.suspend(stream, execution, () -> onFinished.accept(execution));
    }
  }

  private void logUpgrade(ActiveStream stream, Execution execution) {
    log.appendCheckpoints(stream, execution);
    if (execution.getStep(0).checkpoint.isTrapped()) {
      limitUpgradeDeadLetters(stream);
    }
  }

  /**
   * Removes the dead letter of the upgrade that has just trapped, if it could come to refuse the
   * tenant's messages. It holds no input, and the instance still counts as a failed upgrade.
   */
  private void limitUpgradeDeadLetters(ActiveStream stream) {
    if (!quotas.hasRoomForUpgradeDeadLetter(stream.tenant())) {
      long sequence = state.getRetained().getLastSequence();
      log.appendToOpenEntry(
          RecordType.REMOVE_DEAD_LETTER, stream.tenant().getId(), stream.id(), sequence, 0);
    }
  }

  /** Logs an administrative or reconciler change of an existing instance. */
  public void change(
      RecordType type, ActiveStream stream, ActiveModule module, Slice key, byte[] instance) {
    change(type, stream, module, key, instance, module.getTargetVersion(key));
  }

  /** Like the other {@code change}, but leaves the instance on {@code version}. */
  public void change(
      RecordType type,
      ActiveStream stream,
      ActiveModule module,
      Slice key,
      byte[] instance,
      int version) {
    log.appendInstanceChange(type, stream, module.getId(), key, instance, version);
  }
}
