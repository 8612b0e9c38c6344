package dev.pawl.engine.guest;

import dev.pawl.engine.log.Checkpoint;
import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.EffectCursor;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Route;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.Trap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An instance outside any partition, for replay and for trying a module with no cluster. */
public final class DetachedInstance {
  /**
   * What a callback did.
   *
   * @param effects in the form of a checkpoint
   * @param logLines its last ones
   */
  public record Result(
      List<byte[]> outputs,
      List<Send> sends,
      @Nullable String trap,
      long fuelUsed,
      long fuelLimit,
      byte[] effects,
      List<String> logLines) {}

  /** A message that a callback forwarded. */
  public record Send(Route route, String key, byte[] payload) {}

  private byte[] state;
  private byte[] timers;

  public DetachedInstance(byte[] state, byte[] timers) {
    this.state = state;
    this.timers = timers;
  }

  /** Runs a callback and applies its effects. */
  public Result run(
      CallbackContext context,
      GuestModule module,
      String moduleName,
      Invocation invocation,
      CallbackContext.LogSink logSink) {
    boolean hasEnded = start(context, module, invocation, logSink);
    while (!hasEnded) {
      hasEnded = context.resume();
    }
    return finish(context, moduleName);
  }

  /** Runs the first slice of a callback, and returns whether the callback has ended. */
  public boolean start(
      CallbackContext context,
      GuestModule module,
      Invocation invocation,
      CallbackContext.LogSink logSink) {
    byte[] instance = Arrays.copyOf(state, state.length + timers.length);
    System.arraycopy(timers, 0, instance, state.length, timers.length);
    return context.start(module, invocation, instance, 0, state.length, instance.length, logSink);
  }

  /** Applies the effects of the callback that has ended. */
  public Result finish(CallbackContext context, String moduleName) {
    Checkpoint checkpoint = new Checkpoint();
    Trap trap = context.finish(moduleName, checkpoint);
    WireWriter effects = checkpoint.getEffects();
    WireReader reader = effects.toReader();
    state = Delta.redo(reader, state);
    timers = Delta.redo(reader, timers);
    List<byte[]> outputs = new ArrayList<>();
    List<Send> sends = new ArrayList<>();
    for (EffectCursor effect = new EffectCursor().open(reader); effect.advance(); ) {
      if (effect.getType() == EffectCursor.Type.OUTPUT) {
        outputs.add(effect.copyPayload());
      } else if (effect.getType() == EffectCursor.Type.SEND) {
        sends.add(new Send(effect.getRoute(), effect.getKey().decodeText(), effect.copyPayload()));
      }
    }
    return new Result(
        outputs,
        sends,
        trap == null ? null : trap.getMessage(),
        context.getFuelUsed(),
        context.getFuelLimit(),
        effects.toByteArray(),
        context.listLogLines().stream().map(Slice::decodeText).toList());
  }

  /** Applies the deltas of a checkpoint with these {@code effects}. */
  public void redo(byte[] effects) {
    WireReader reader = new WireReader(effects);
    state = Delta.redo(reader, state);
    timers = Delta.redo(reader, timers);
  }

  /** Goes back to before the checkpoint with these {@code effects}, or only its timers do. */
  public void undo(byte[] effects, boolean keepsState) {
    WireReader reader = new WireReader(effects);
    if (keepsState) {
      Delta.skip(reader);
    } else {
      state = Delta.undo(reader, state);
    }
    timers = Delta.undo(reader, timers);
  }

  public byte[] getState() {
    return state;
  }

  /** Returns whether it has neither state nor timers. */
  public boolean isEmpty() {
    return state.length + timers.length == 0;
  }

  /** Returns the timers in the form that {@link Timers} describes. */
  public byte[] getEncodedTimers() {
    return timers;
  }

  public List<Timer> getTimers() {
    return Timers.toList(Slice.of(timers));
  }
}
