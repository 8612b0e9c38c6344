package dev.pawl.storage.local;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The CPUs on which a thread may run. Linux only; a thread id is the kernel's, or 0 for self. */
public final class CpuAffinity {
  private static final int MASK_WORD_COUNT = 64;
  private static final MethodHandle GET_AFFINITY =
      Libc.linkFunction("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
  private static final MethodHandle SET_AFFINITY =
      Libc.linkFunction("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);

  private CpuAffinity() {}

  /** Returns the CPUs in ascending order, or none if the kernel does not tell. */
  public static List<Integer> getCpus(int threadId) {
    return callWithMask(GET_AFFINITY, threadId, new BitSet()).stream().boxed().toList();
  }

  /** The kernel may refuse, or the thread may have ended, which changes nothing. */
  public static void setCpus(int threadId, List<Integer> cpus) {
    BitSet mask = new BitSet();
    cpus.forEach(mask::set);
    callWithMask(SET_AFFINITY, threadId, mask);
  }

  /** Returns the mask as the function has left it. */
  private static BitSet callWithMask(MethodHandle function, int threadId, BitSet mask) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment words =
          arena.allocateFrom(JAVA_LONG, Arrays.copyOf(mask.toLongArray(), MASK_WORD_COUNT));
      var _ = (int) function.invokeExact(threadId, words.byteSize(), words);
      return BitSet.valueOf(words.toArray(JAVA_LONG));
    } catch (Throwable error) {
      throw new LinkageError("cannot get or set the affinity of thread " + threadId, error);
    }
  }
}
