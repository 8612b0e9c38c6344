package dev.pawl.sandbox;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestHost;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.Trap;
import dev.pawl.sandbox.graph.CompilerBudget;
import dev.pawl.sandbox.graph.Selection;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.interpreter.ExecutionProfile;
import dev.pawl.sandbox.interpreter.Interpreter;
import dev.pawl.sandbox.interpreter.ProfileRecorder;
import dev.pawl.sandbox.runner.ImageCache;
import dev.pawl.sandbox.runner.NativeCode;
import dev.pawl.sandbox.runner.NativeRunner;
import java.lang.foreign.Arena;
import java.util.function.LongPredicate;

/** Compiles each module at once, and runs its callbacks as machine code. */
public final class NativeTestExecutor implements GuestExecutor {
  private static final int MAX_COMPILATIONS_PER_MODULE = 6;

  private final Interpreter interpreter = new Interpreter(Arena.ofAuto());
  private final NativeRunner runner = new NativeRunner(interpreter.getMachine(), _ -> true);
  private final Selection.Scope scope;
  private CompiledModule module;
  private NativeCode code;
  private ImageCache image;
  private ExecutionProfile profile;
  private int compilationCount;
  private ProfileRecorder recorder;
  private Runnable restart;
  private LongPredicate startInterpreter;
  private boolean isInterpreting;
  private long returnCount;
  private long needlessFallbackCount;

  public NativeTestExecutor(Selection.Scope scope) {
    this.scope = scope;
  }

  public static NativeCode compile(CompiledModule module, Selection selection) {
    return NativeCode.compile(module, selection, new CompilerBudget(Long.MAX_VALUE, 1 << 30));
  }

  /** Returns how many callbacks have run to their end as machine code. */
  public long getReturnCount() {
    return returnCount;
  }

  /** Returns how many callbacks fell back, and then neither trapped nor ran new code. */
  public long getNeedlessFallbackCount() {
    return needlessFallbackCount;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean start(
      GuestModule guest,
      Callback callback,
      int argument,
      long fuelLimit,
      long sliceFuel,
      GuestHost host) {
    if (guest != module) {
      load((CompiledModule) guest);
    }
    RecordingHost recordingHost = (RecordingHost) host;
    recordingHost.startCallback();
    restart = recordingHost::restartCallback;
    startInterpreter = fuel -> interpreter.start(module, callback, argument, fuelLimit, fuel, host);
    isInterpreting = false;
    long entry = module.hasCallback(callback) ? code.findEntry(callback) : 0;
    if (entry == 0) {
      return endNativeSlice(NativeRunner.Status.FELL_BACK, sliceFuel);
    }
    runner.prepareCall(module, code, image, entry, fuelLimit, host);
    runner.setArgument(0, argument);
    return resume(sliceFuel);
  }

  @Override
  public boolean resume(long sliceFuel) {
    return isInterpreting
        ? endInterpretedSlice(interpreter.resume(sliceFuel))
        : endNativeSlice(runner.runSlice(sliceFuel), sliceFuel);
  }

  @Override
  public Trap getTrap() {
    return isInterpreting ? interpreter.getTrap() : null;
  }

  @Override
  public long getFuelUsed() {
    return isInterpreting ? interpreter.getFuelUsed() : runner.getFuelUsed();
  }

  /** A script keeps the code of the last one, if both have the same engine. */
  @SuppressWarnings("ReferenceEquality")
  private void load(CompiledModule next) {
    boolean hasSameCode = module != null && module.code() == next.code();
    module = next;
    replaceImage(ImageCache.EMPTY);
    if (!hasSameCode) {
      profile = ExecutionProfile.EMPTY;
      compilationCount = 0;
      recompile();
    }
  }

  private void recompile() {
    if (code != null) {
      code.free();
      code = null;
    }
    // As on a node, the last compilation may take a wider scope, with the same profile.
    Selection.Scope[] scopes = Selection.Scope.values();
    boolean isLast = compilationCount == MAX_COMPILATIONS_PER_MODULE - 1;
    Selection.Scope nextScope = isLast ? scopes[module.code().length % scopes.length] : scope;
    code = compile(module, new Selection(profile, nextScope));
    compilationCount++;
  }

  private void replaceImage(ImageCache next) {
    if (image != null && image != ImageCache.EMPTY) {
      image.free();
    }
    image = next;
  }

  private boolean endNativeSlice(NativeRunner.Status status, long sliceFuel) {
    if (status == NativeRunner.Status.FELL_BACK) {
      restart.run();
      isInterpreting = true;
      boolean isFinal =
          scope == Selection.Scope.WHOLE_MODULE || compilationCount == MAX_COMPILATIONS_PER_MODULE;
      recorder = isFinal ? null : new ProfileRecorder(1);
      interpreter.setRecorder(recorder);
      return endInterpretedSlice(startInterpreter.test(sliceFuel));
    }
    if (status == NativeRunner.Status.RETURNED
        && ++returnCount % 3 == 0
        && image == ImageCache.EMPTY) {
      int[] blocks = runner.getUncachedBlocks().stream().toArray();
      replaceImage(ImageCache.create(module.image(), blocks, blocks.length, ImageCache.EMPTY));
    }
    return status == NativeRunner.Status.RETURNED;
  }

  private boolean endInterpretedSlice(boolean hasEnded) {
    if (hasEnded && (recorder != null || scope == Selection.Scope.WHOLE_MODULE)) {
      int wordCount = profile.countExecutedWords();
      profile = recorder == null ? profile : profile.merge(recorder.createProfile());
      if (profile.countExecutedWords() > wordCount) {
        recompile();
      } else if (getTrap() == null) {
        needlessFallbackCount++;
      }
    }
    return hasEnded;
  }
}
