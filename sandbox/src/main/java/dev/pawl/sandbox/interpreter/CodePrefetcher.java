package dev.pawl.sandbox.interpreter;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.code.Instruction;
import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.machine.Machine;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Starts the cache misses on a module's code together, where running it would take them in turn.
 *
 * <p>A small module is read whole. A callback runs about a tenth of a large one, so an occasional
 * callback is sampled, and later ones read the words that it ran. This affects only speed.
 */
public final class CodePrefetcher {
  private static final int WORDS_PER_CACHE_LINE = 8;
  private static final int SMALL_MODULE_WORDS = 1024;
  private static final int CALLBACKS_PER_SAMPLE = 509;
  private static final int MAX_SAMPLED_WORDS = 1 << 16;
  private static final int MAX_SAMPLED_SCRIPT_WORDS = 1 << 20;
  private static final int MAX_PROFILE_LENGTH = 2048;

  /** A module's latest sample, shared by all threads. */
  public static final class Profile {
    /** The index of a word in each cache line that ran. */
    private volatile int @Nullable [] wordIndexes;
  }

  private final BitSet sampledWords = new BitSet();
  private @Nullable Profile sampledProfile;
  private int remainingSampleWords;
  private int callbacksUntilSample = CALLBACKS_PER_SAMPLE;

  @SuppressWarnings("UnusedVariable") // Keeps the loads alive.
  private long sink;

  void prefetchCode(CompiledModule module) {
    long[] code = module.code();
    long sum = module.globals().length + (long) module.image().getEndAddress();
    int[] wordIndexes = code.length > SMALL_MODULE_WORDS ? module.profile().wordIndexes : null;
    if (wordIndexes == null) {
      for (int i = 0; i < Math.min(code.length, SMALL_MODULE_WORDS); i += WORDS_PER_CACHE_LINE) {
        sum += code[i];
      }
    } else {
      for (int index : wordIndexes) {
        sum += code[index];
      }
    }
    sink = sum;
  }

  /** Decides whether to sample the callback that is starting. */
  void onStart(CompiledModule module, Callback callback) {
    sampledProfile = null;
    if (module.code().length > SMALL_MODULE_WORDS
        && callback == Callback.MESSAGE
        && (--callbacksUntilSample == 0 || module.profile().wordIndexes == null)) {
      callbacksUntilSample = CALLBACKS_PER_SAMPLE;
      sampledProfile = module.profile();
      sampledWords.clear();
      remainingSampleWords = module.isCodeShared() ? MAX_SAMPLED_SCRIPT_WORDS : MAX_SAMPLED_WORDS;
    }
  }

  boolean isSampling() {
    return sampledProfile != null && remainingSampleWords > 0;
  }

  /** Adds the words from {@code startPc} to the instruction that the machine has just run. */
  void addBlockToSample(Machine machine, int startPc) {
    addToSample(startPc, machine.pc);
    if (Instruction.getOp(machine.code[machine.pc - 1]) == Op.CALL) {
      int functionIndex = (int) machine.code[machine.pc];
      addToSample(functionIndex, functionIndex + 1);
      addToSample(machine.pc, machine.pc + 2); // The function index and the first arguments.
    }
  }

  void addToSample(int startIndex, int endIndex) {
    sampledWords.set(startIndex, endIndex);
    remainingSampleWords -= endIndex - startIndex;
  }

  /** Publishes the words that the callback ran, if it was sampled. */
  void finishSample() {
    if (sampledProfile == null) {
      return;
    }
    IntStream.Builder indexes = IntStream.builder();
    for (int start = sampledWords.nextSetBit(0); start >= 0; ) {
      int last = sampledWords.nextClearBit(start) - 1;
      for (int index = start; index < last; index += WORDS_PER_CACHE_LINE) {
        indexes.add(index);
      }
      indexes.add(last); // The array is not aligned to a cache line.
      start = sampledWords.nextSetBit(last + 1);
    }
    sampledProfile.wordIndexes = indexes.build().limit(MAX_PROFILE_LENGTH).toArray();
    sampledProfile = null;
  }
}
