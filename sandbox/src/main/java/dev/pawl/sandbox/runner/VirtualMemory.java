package dev.pawl.sandbox.runner;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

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

  /** MAP_PRIVATE, MAP_ANONYMOUS and MAP_NORESERVE. */
  private static final int MAP_FLAGS = 0x4022;

  private static final MethodHandle MMAP =
      findFunction(
          "mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle MUNMAP = findFunction("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MPROTECT =
      findFunction("mprotect", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle MADVISE =
      findFunction("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private VirtualMemory() {}

  /** Returns inaccessible address space that starts at a huge page. */
  static long reserve(long sizeBytes) {
    long start = call(MMAP, 0L, sizeBytes + HUGE_PAGE_BYTES, NO_ACCESS, MAP_FLAGS, -1, 0L);
    if (start == -1) {
      throw new UnavailableException("mmap refuses " + sizeBytes + " bytes of address space");
    }
    long address = roundUp(start + 1, HUGE_PAGE_BYTES);
    release(start, address - start);
    release(address + sizeBytes, start + HUGE_PAGE_BYTES - address);
    return address;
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
