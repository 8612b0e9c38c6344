package dev.pawl.sandbox.runner;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** Linux's calls for address space. Each throws {@link UnavailableException} if it fails. */
public final class VirtualMemory {
  /** The system has refused address space or a change of its protection. */
  public static final class UnavailableException extends RuntimeException {
    UnavailableException(String message) {
      super(message);
    }
  }

  static final int NO_ACCESS = 0;
  static final int READ = 1;
  static final int READ_WRITE = 3;
  static final int READ_EXECUTE = 5;

  static final int MADV_DONTNEED = 4;
  static final int MADV_HUGEPAGE = 14;
  static final int MADV_NOHUGEPAGE = 15;
  static final int MADV_COLLAPSE = 25;

  static final int PAGE_BYTES = 4096;
  static final int HUGE_PAGE_BYTES = 2 << 20;

  /**
   * The JVM exits if it gets no address space, and grows after its start: each thread may take 64
   * MiB for an arena of malloc.
   */
  private static final long MARGIN_BYTES = 8L << 30;

  private static final int RLIMIT_AS = 9;

  /** MAP_PRIVATE, MAP_ANONYMOUS and MAP_NORESERVE. */
  private static final int MAP_FLAGS = 0x4022;

  private static final MethodHandle MMAP =
      findFunction(
          "mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle GETRLIMIT =
      findFunction("getrlimit", JAVA_INT, JAVA_INT, ADDRESS);
  private static final MethodHandle MUNMAP = findFunction("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MPROTECT =
      findFunction("mprotect", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle MADVISE =
      findFunction("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private VirtualMemory() {}

  /**
   * Returns inaccessible address space that starts at a huge page. It leaves {@link #MARGIN_BYTES}
   * of the process's limit.
   */
  static synchronized long reserve(long sizeBytes) {
    long freeBytes = readFreeBytes();
    if (freeBytes - sizeBytes < MARGIN_BYTES) {
      throw new UnavailableException(
          "ulimit -v leaves %d MiB of address space, which is too little for %d MiB and the JVM's margin of %d MiB"
              .formatted(freeBytes >> 20, sizeBytes >> 20, MARGIN_BYTES >> 20));
    }
    long start = call(MMAP, 0L, sizeBytes + HUGE_PAGE_BYTES, NO_ACCESS, MAP_FLAGS, -1, 0L);
    if (start == -1) {
      throw new UnavailableException("mmap refuses " + sizeBytes + " bytes of address space");
    }
    long address = roundUp(start + 1, HUGE_PAGE_BYTES);
    release(start, address - start);
    release(address + sizeBytes, start + HUGE_PAGE_BYTES - address);
    return address;
  }

  /** Returns how far the process is below its soft limit of address space. */
  private static long readFreeBytes() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment limits = arena.allocate(JAVA_LONG, 2);
      if (call(GETRLIMIT, RLIMIT_AS, limits) != 0) {
        throw new UnavailableException("getrlimit refuses RLIMIT_AS");
      }
      long limitBytes = limits.get(JAVA_LONG, 0);
      if (limitBytes < 0) {
        return Long.MAX_VALUE; // RLIM_INFINITY
      }
      String pageCounts = Files.readString(Path.of("/proc/self/statm"));
      return limitBytes
          - Long.parseLong(pageCounts.substring(0, pageCounts.indexOf(' '))) * PAGE_BYTES;
    } catch (IOException e) {
      throw new UnavailableException("/proc/self/statm is unreadable: " + e);
    }
  }

  static void release(long address, long sizeBytes) {
    if (sizeBytes > 0 && call(MUNMAP, address, sizeBytes) != 0) {
      throw new UnavailableException("munmap refuses " + sizeBytes + " bytes");
    }
  }

  static void protect(long address, long sizeBytes, int protection) {
    if (call(MPROTECT, address, sizeBytes, protection) != 0) {
      throw new UnavailableException(
          "mprotect refuses protection " + protection + " for " + sizeBytes + " bytes");
    }
  }

  /** Nothing but speed and size may depend on the advice, which a kernel may ignore. */
  static void advise(long address, long sizeBytes, int advice) {
    var _ = call(MADVISE, address, sizeBytes, advice);
  }

  static long roundUp(long value, long unit) {
    return Math.ceilDiv(value, unit) * unit;
  }

  private static long call(MethodHandle function, Object... arguments) {
    try {
      return ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static MethodHandle findFunction(
      String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
  }
}
