package dev.pawl.storage.simulated;

/**
 * One group's log and store.
 *
 * @param generation the number of times that the group was deleted
 */
record GroupImage(int generation, LogImage log, StoreImage store) {
  GroupImage(int generation) {
    this(generation, new LogImage(), new StoreImage());
  }

  GroupImage copy() {
    return new GroupImage(generation, log.copy(), store.copy());
  }

  boolean isEmpty() {
    return log.isEmpty() && store.isEmpty();
  }
}
