package dev.pawl.server.core;

import dev.pawl.protocol.Clock;
import dev.pawl.protocol.NodeStatus.ProcessUsage;
import dev.pawl.sandbox.GuestRuntime;
import java.util.concurrent.Executor;

/** What a {@link Node} needs of the process around it. No method may block. */
public interface NodeEnvironment {
  Clock getClock();

  GuestRuntime getGuestRuntime();

  /** Returns the executor that validates and compiles modules off the loops. */
  Executor getBackgroundExecutor();

  /** Called on loop 0. */
  ProcessUsage getProcessUsage();

  /**
   * Gives a peer's {@code host:port}, when it is first known and whenever it changes. Frames for a
   * node with no address are dropped. Called on loop 0.
   */
  void setPeerAddress(int nodeId, String address);

  /** A node has left the cluster, so connections to it can be closed. Called on loop 0. */
  void removePeer(int nodeId);

  /** Requires that every session that fails {@link Node#isValid} be closed. Called on loop 0. */
  void onTokensRevoked();
}
