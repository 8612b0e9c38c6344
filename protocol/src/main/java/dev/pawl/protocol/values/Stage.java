package dev.pawl.protocol.values;

import java.util.Locale;

/** A span of the time that a batch of messages spends on its leader's node. */
public enum Stage {
  /** From the socket to its loop: the intake tick, and any backlog. */
  QUEUE,
  /** Until the turn's callbacks have run, and its entries are proposed. */
  EXECUTION,
  /** Until the first answer: the syncs and the quorum, and any wait in its tenant's queue. */
  COMMIT,
  /** The three together. The rest of a message's latency is in the client and the network. */
  NODE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
