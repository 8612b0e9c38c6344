package dev.pawl.verify.simulation.cluster;

import dev.pawl.verify.simulation.driver.FaultInjector;
import java.util.List;
import java.util.stream.Stream;

/** What {@link FaultInjector} does to a cluster. */
public enum Fault {
  CRASH_ONE,
  CRASH_MAJORITY,
  CRASH_ALL,
  /** A node hands over and is demoted before it exits, unless its timeout expires first. */
  PLANNED_STOP,
  /** Cuts a node off, so that it misses entries, and then restarts the others. */
  ISOLATE_THEN_CRASH_OTHERS,
  EMPTY_DISK,
  OLD_DISK,
  /** Cuts a node off, so that it misses entries, and then another that holds them loses data. */
  ISOLATE_THEN_LOSE_DATA,
  /**
   * A node continues on another machine. It then returns to the first, with the disk and the
   * restart marker that it has left there.
   */
  STALE_MARKER,
  /**
   * Cuts a node off until it is demoted, and then another, so that the third takes over. That one
   * may then return to an older disk, and reach only the second.
   */
  ISOLATE_TWO_IN_TURN,
  PAUSE,
  /** Short pauses in close succession, which make a leader hand over. */
  REPEATED_PAUSES,
  /** One loop gets no CPU while the others run, so their running times drift apart. */
  PAUSE_ONE_LOOP,
  /** A pause that also stops the monotonic clock, as a virtual machine's does, and loses frames. */
  SUSPEND,
  /**
   * Suspends a leader until others have committed without it. Its first requests are then reads.
   */
  STALE_LEADER,
  /** The same, but it then reaches only one voter, whose disk is from before the suspension. */
  STALE_LEADER_AND_OLD_DISK,
  ISOLATE,
  /** An isolation that only the other nodes notice at once, so they elect while it still leads. */
  HALF_OPEN_CONNECTIONS,
  PARTITION,
  ONE_WAY_PARTITION,
  /** Blocks random links, so that two nodes may reach a third but not each other. */
  PARTIAL_PARTITION,
  /** Blocks only the link between the catalog's leader and one other node. */
  CUT_CATALOG_LINK,
  CONNECTION_RESET,
  SLOW_NETWORK,
  LOSSY_NETWORK,
  SLOW_DISK,
  HUNG_DISK,
  FULL_DISK,
  /** Not even the reserve is free, so writes wait. */
  OUT_OF_SPACE,
  /** The node exits, and restarts without a power loss. */
  FAILED_FSYNC,
  FLIPPED_BIT,
  CLOCK_JUMP,
  /** All wall clocks jump together, and are later corrected. */
  ALL_CLOCKS_JUMP,
  /** All nodes are down for longer than a mark is kept. */
  LONG_OUTAGE,
  /** All nodes stand still for so long that ephemeral sources expire. */
  LONG_PAUSE,
  MEMBERSHIP_CHANGE,
  /**
   * A step in the replacement of the first three nodes, which then return with their first disks.
   */
  REMOVED_NODES_ON_OLD_DISKS;

  /** The faults that fit any scenario. */
  static final List<Fault> GENERAL =
      Stream.of(values()).filter(fault -> fault != REMOVED_NODES_ON_OLD_DISKS).toList();

  /** A probe's sources are not renewed. */
  boolean fitsDataLossRun() {
    return this != LONG_OUTAGE;
  }

  boolean losesData() {
    return this == EMPTY_DISK
        || this == OLD_DISK
        || this == ISOLATE_TWO_IN_TURN
        || this == STALE_MARKER
        || this == FLIPPED_BIT
        || this == ISOLATE_THEN_LOSE_DATA
        || this == STALE_LEADER_AND_OLD_DISK;
  }
}
