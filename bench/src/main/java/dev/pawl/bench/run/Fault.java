package dev.pawl.bench.run;

import java.util.Locale;

/** A fault that starts after one third of the timed part. */
public enum Fault {
  /** SIGKILL of one node, which is restarted when the fault ends. */
  KILL,
  /** SIGSTOP of one node, and SIGCONT when the fault ends. */
  PAUSE,
  /** One node runs slowly but stays alive. */
  SLOW_REPLICA,
  /** An extra tenant wastes every resource that it can. */
  HOSTILE_TENANT;

  /** Returns whether the fault acts on a node process, which must then be local. */
  boolean needsLocalCluster() {
    return this != HOSTILE_TENANT;
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
