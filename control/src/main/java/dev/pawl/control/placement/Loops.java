package dev.pawl.control.placement;

import dev.pawl.protocol.Routing;

/** Maps groups to event loops, in the same way on every node. */
public final class Loops {
  /** The loop of the catalog and the controller, which hosts no partition. */
  public static final int CONTROL_LOOP_INDEX = 0;

  private Loops() {}

  public static int getLoopIndex(int groupId, int loopCount) {
    return groupId <= Routing.CATALOG_GROUP
        ? CONTROL_LOOP_INDEX
        : 1 + (groupId - 1) % (loopCount - 1);
  }
}
