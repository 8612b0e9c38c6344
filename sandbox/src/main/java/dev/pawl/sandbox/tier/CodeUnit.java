package dev.pawl.sandbox.tier;

import dev.pawl.sandbox.graph.CompilerBudget;
import dev.pawl.sandbox.graph.Selection;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.interpreter.ExecutionProfile;
import dev.pawl.sandbox.interpreter.ProfileRecorder;
import dev.pawl.sandbox.runner.NativeCode;
import dev.pawl.sandbox.runner.VirtualMemory;
import org.jspecify.annotations.Nullable;

/**
 * The profile and the machine code of a tenant's binary, or of a script engine. Thread-safe.
 *
 * <p>A binary is profiled for its first callbacks, and only the words that ran are compiled. Each
 * fallback adds to the profile, and a few of them cause another compilation: of whole functions,
 * and after several of the whole module. An engine is compiled whole at once, and again when
 * samples have profiled it.
 */
final class CodeUnit {
  private static final System.Logger LOGGER = System.getLogger(CodeUnit.class.getName());

  /** Below this, a callback gains less than entering and leaving machine code costs. */
  static final long MIN_WORTHWHILE_FUEL = 1_500;

  static final int PROFILED_CALLBACK_COUNT = 16;

  /** A fallback is rare, so it counts for less than one of the first callbacks. */
  private static final int FIRST_CALLBACK_WEIGHT = 16;

  /** So many cost about as much as a compilation. */
  static final int FALLBACKS_PER_COMPILATION = 16;

  /** Whole functions take twice as long to compile, but spare most further fallbacks. */
  static final int FUNCTION_COMPILATION_COUNT = 6;

  /** Applies to a binary whose functions exceed the compiler's limits. */
  static final int MAX_WORD_COMPILATION_COUNT = 4;

  /** Fallbacks stop being profiled once this many in a row have run no new code, as traps do. */
  private static final int MAX_KNOWN_FALLBACK_COUNT = 256;

  /** An engine is compiled again at these numbers of samples. The first come sooner. */
  private static final int EARLY_SAMPLE_COUNT = 128;

  private static final int FINAL_SAMPLE_COUNT = 1024;

  /** After a refusal of memory, this many callbacks pass before the next attempt. */
  private static final int RETRY_CALLBACK_COUNT = 4096;

  /** A compilation of a tenant's binary takes at most about a second. */
  static final long MAX_STEPS = 1 << 27;

  static final long MAX_CODE_BYTES = 8 << 20;

  private final TierServices services;
  private final CompiledModule module;
  private final TenantAccount account;
  private final String name;
  private final boolean isEngine;

  private volatile @Nullable NativeCode code;
  private volatile ExecutionProfile profile = ExecutionProfile.EMPTY;

  /** Whether a callback has been long enough to gain from machine code. */
  private volatile boolean isWarm;

  private volatile boolean isCompiling;

  /** Whether the code, or its absence, is permanent. */
  private volatile boolean isFinal;

  private volatile int pausedCallbackCount;
  private int compilationCount;
  private boolean hasOversizedFunctions;
  private int compiledWordCount;
  private int novelFallbackCount;
  private int knownFallbackCount;

  /** Changes when the profile and code are dropped, so that a running compilation is too. */
  private int generation;

  CodeUnit(TierServices services, CompiledModule module, TenantAccount account, String name) {
    this.services = services;
    this.module = module;
    this.account = account;
    this.name = name;
    isEngine = module.isCodeShared();
    if (isEngine) {
      requestCompilation();
    }
  }

  @Nullable NativeCode getCode() {
    return code;
  }

  /** Returns whether more callbacks than usual should run on both tiers, to profile an engine. */
  boolean needsSamples() {
    return isEngine && !isFinal && profile.getCallbackCount() < EARLY_SAMPLE_COUNT;
  }

  /** Returns the recorder, if any, for a callback that has no machine code. */
  @Nullable ProfileRecorder createColdRecorder() {
    boolean isProfiling = isWarm && !isCompiling && !isFinal && pausedCallbackCount == 0;
    return isProfiling ? new ProfileRecorder(FIRST_CALLBACK_WEIGHT) : null;
  }

  /** Returns the recorder, if any, for a callback that has fallen back. */
  synchronized @Nullable ProfileRecorder createFallbackRecorder() {
    boolean isProfiling = !isEngine && !isFinal && pausedCallbackCount == 0;
    // Even a module that mostly traps may reach new code later.
    return isProfiling
            && (knownFallbackCount++ < MAX_KNOWN_FALLBACK_COUNT
                || knownFallbackCount % MAX_KNOWN_FALLBACK_COUNT == 0)
        ? new ProfileRecorder(1)
        : null;
  }

  /** Returns the recorder, if any, for a callback that runs on both tiers. */
  @Nullable ProfileRecorder createSampleRecorder() {
    return isEngine && !isFinal ? new ProfileRecorder(1) : null;
  }

  /** Follows each interpreted callback. */
  void onInterpreted(long fuel, @Nullable ProfileRecorder recorder) {
    if (recorder != null) {
      addProfile(recorder.createProfile());
    } else if (pausedCallbackCount > 0) {
      countPausedCallback();
    } else if (!isWarm && !isEngine && fuel >= MIN_WORTHWHILE_FUEL) {
      isWarm = true;
    }
  }

  /** Frees the code and the profile, and returns whether there was any. */
  synchronized boolean evict() {
    boolean hadMemory = code != null || profile.getSizeBytes() > 0;
    isFinal &= code == null;
    replaceCode(null);
    dropProfile();
    generation++;
    isWarm = false;
    compilationCount = 0;
    compiledWordCount = 0;
    return hadMemory;
  }

  /** Leaves all further callbacks to the interpreter. */
  synchronized void disable() {
    evict();
    isFinal = true;
  }

  private synchronized void countPausedCallback() {
    pausedCallbackCount = Math.max(0, pausedCallbackCount - 1);
  }

  private synchronized void addProfile(ExecutionProfile added) {
    if (isFinal) {
      return;
    }
    ExecutionProfile merged = profile.merge(added);
    if (!services.tryCharge(account, merged.getSizeBytes() - profile.getSizeBytes())) {
      pausedCallbackCount = RETRY_CALLBACK_COUNT;
      return;
    }
    profile = merged;
    int callbackCount = merged.getCallbackCount();
    if (isEngine) {
      if (callbackCount >= (compilationCount < 2 ? EARLY_SAMPLE_COUNT : FINAL_SAMPLE_COUNT)) {
        requestCompilation();
      }
    } else if (code == null) {
      if (callbackCount >= PROFILED_CALLBACK_COUNT * FIRST_CALLBACK_WEIGHT) {
        requestCompilation();
      }
    } else if (merged.countExecutedWords() > compiledWordCount) {
      knownFallbackCount = 0;
      if (++novelFallbackCount >= FALLBACKS_PER_COMPILATION) {
        requestCompilation();
      }
    }
  }

  private synchronized void requestCompilation() {
    if (!isCompiling) {
      isCompiling = true;
      services.config.compilerQueue().execute(account.tenantId, this::compile);
    }
  }

  private Selection.Scope selectScope() {
    if (!isEngine && (compilationCount == 0 || hasOversizedFunctions)) {
      return Selection.Scope.EXECUTED_WORDS;
    }
    return isEngine || compilationCount > FUNCTION_COMPILATION_COUNT
        ? Selection.Scope.WHOLE_MODULE
        : Selection.Scope.EXECUTED_FUNCTIONS;
  }

  private void compile() {
    Selection selection;
    int startGeneration;
    synchronized (this) {
      selection = new Selection(profile, selectScope());
      startGeneration = generation;
      if (isFinal || !(isWarm || isEngine)) {
        isCompiling = false;
        return;
      }
    }
    try {
      CompilerBudget budget =
          new CompilerBudget(isEngine ? Long.MAX_VALUE : MAX_STEPS, MAX_CODE_BYTES);
      install(NativeCode.compile(module, selection, budget), selection, startGeneration);
    } catch (CompilerBudget.ExceededException _) {
      services.count(TierEvent.OVERSIZED_COMPILATIONS);
      onOversized(selection.scope());
    } catch (VirtualMemory.UnavailableException _) {
      services.onMemoryRefused();
      pausedCallbackCount = RETRY_CALLBACK_COUNT;
    } catch (RuntimeException e) {
      services.count(TierEvent.REJECTIONS);
      LOGGER.log(System.Logger.Level.ERROR, "The native tier cannot compile " + name, e);
      keepCode();
    } finally {
      isCompiling = false;
    }
  }

  private synchronized void install(NativeCode compiled, Selection selection, int startGeneration) {
    if (generation != startGeneration) {
      compiled.free();
      return;
    }
    if (!services.tryCharge(account, compiled.getSizeBytes())) {
      compiled.free();
      pausedCallbackCount = RETRY_CALLBACK_COUNT;
      return;
    }
    replaceCode(compiled);
    services.count(TierEvent.COMPILATIONS);
    compilationCount++;
    compiledWordCount = selection.profile().countExecutedWords();
    novelFallbackCount = 0;
    if (isEngine
        ? selection.profile().getCallbackCount() >= FINAL_SAMPLE_COUNT
        : selection.scope() == Selection.Scope.WHOLE_MODULE
            || (hasOversizedFunctions && compilationCount >= MAX_WORD_COMPILATION_COUNT)) {
      keepCode();
    }
  }

  private synchronized void onOversized(Selection.Scope scope) {
    if (scope == Selection.Scope.EXECUTED_FUNCTIONS) {
      hasOversizedFunctions = true;
    } else {
      keepCode();
    }
  }

  private synchronized void keepCode() {
    isFinal = true;
    dropProfile();
  }

  private void dropProfile() {
    services.memory.release(account, profile.getSizeBytes());
    profile = ExecutionProfile.EMPTY;
  }

  private void replaceCode(@Nullable NativeCode next) {
    NativeCode previous = code;
    code = next;
    if (previous != null) {
      services.memory.retire(account, previous);
    }
  }
}
