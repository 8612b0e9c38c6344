package dev.pawl.storage.local;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.invoke.MethodHandle;

/** The nice value of a thread. Linux only; a thread id is the kernel's, or 0 for self. */
public final class ThreadPriority {
  private static final int PRIO_PROCESS = 0;
  private static final MethodHandle GET_PRIORITY =
      Libc.linkFunction("getpriority", JAVA_INT, JAVA_INT);
  private static final MethodHandle SET_PRIORITY =
      Libc.linkFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);

  private ThreadPriority() {}

  public static int getNiceValue(int threadId) {
    try {
      return (int) GET_PRIORITY.invokeExact(PRIO_PROCESS, threadId);
    } catch (Throwable error) {
      throw new LinkageError("cannot get the priority of thread " + threadId, error);
    }
  }

  /** The kernel ignores a lower value than the current one, unless the process is privileged. */
  public static void setNiceValue(int threadId, int niceValue) {
    try {
      var _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, niceValue);
    } catch (Throwable error) {
      throw new LinkageError("cannot set the priority of thread " + threadId, error);
    }
  }
}
