package dev.pawl.storage.local;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.invoke.MethodHandle;

/** Linux's {@code madvise} values that change no memory's content. */
public enum MemoryAdvice {
  /** Moves the range to huge pages in the background. */
  HUGE_PAGE(14),
  /** Takes the range's page faults now, since Linux 5.14. */
  POPULATE_WRITE(23),
  /** Moves the range to huge pages now, since Linux 6.1. */
  COLLAPSE(25);

  private static final MethodHandle MADVISE =
      Libc.linkFunction("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);

  private final int code;

  MemoryAdvice(int code) {
    this.code = code;
  }

  /** {@code address} is that of a page. A kernel may refuse the advice, which only costs speed. */
  public void applyToRange(long address, long sizeBytes) {
    try {
      var _ = (int) MADVISE.invokeExact(address, sizeBytes, code);
    } catch (Throwable error) {
      throw new LinkageError("cannot call madvise", error);
    }
  }
}
