package dev.pawl.verify.faults;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** What {@link FaultInjector} can do to a cluster. docs/guarantees.md describes each. */
enum Fault {
  KILL_ONE,
  KILL_ALL_BUT_ONE,
  KILL_ALL,
  PAUSE,
  SLOW_DOWN,
  WIPE_DISK,
  RESTORE_OLD_DISK,
  TEAR_WAL_TAIL,
  FLIP_WAL_BITS,
  FLIP_STATE_BITS,
  KILL_CATALOG_LEADER,
  PAUSE_OWNER;

  /** Leaves out {@link #PAUSE_OWNER}, which would take a third of a default run. */
  static Set<Fault> getDefaults() {
    return EnumSet.complementOf(EnumSet.of(PAUSE_OWNER));
  }

  boolean replacesDisk() {
    return this == WIPE_DISK || this == RESTORE_OLD_DISK;
  }

  boolean damagesFiles() {
    return this == TEAR_WAL_TAIL || this == FLIP_WAL_BITS || this == FLIP_STATE_BITS;
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
