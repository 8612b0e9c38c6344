package dev.pawl.bench.workload;

/** Chooses the key of each message from a subset of a workload's keys. Used by one thread. */
public interface KeySelector {
  /** Returns the fraction of the workload's messages that go to this subset. */
  double getTrafficShare();

  /** Returns the next message's key, as an index into the subset. */
  int selectIndex();
}
