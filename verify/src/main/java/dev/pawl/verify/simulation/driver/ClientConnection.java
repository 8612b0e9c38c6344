package dev.pawl.verify.simulation.driver;

import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Network;
import dev.pawl.verify.simulation.cluster.NodeProcess;
import java.util.function.Consumer;

/** An ordered connection from a client to one boot of a node. Partitions do not affect it. */
final class ClientConnection implements ClientSession {
  private final Environment environment;
  private final Network network;
  private final NodeProcess process;
  private final Principal principal;
  private final Consumer<byte[]> onFrame;
  private long lastRequestArrivalNanos;
  private long lastReplyArrivalNanos;
  private boolean isOpen = true;

  ClientConnection(
      Environment environment,
      Network network,
      NodeProcess process,
      Principal principal,
      Consumer<byte[]> onFrame) {
    this.environment = environment;
    this.network = network;
    this.process = process;
    this.principal = principal;
    this.onFrame = onFrame;
  }

  void sendRequest(byte[] frame) {
    lastRequestArrivalNanos =
        scheduleAfter(
            Math.max(lastRequestArrivalNanos, process.getMinRequestArrivalNanos()),
            () -> process.getNode().onClientFrame(this, frame));
  }

  /** Requests that are on their way still arrive. */
  void close() {
    isOpen = false;
  }

  @Override
  public void send(byte[] frame) {
    if (isOpen) {
      lastReplyArrivalNanos = scheduleAfter(lastReplyArrivalNanos, () -> onFrame.accept(frame));
    }
  }

  @Override
  public Principal getPrincipal() {
    return principal;
  }

  @Override
  public boolean isOpen() {
    return isOpen && process.isRunning();
  }

  private long scheduleAfter(long previousArrivalNanos, Runnable onArrival) {
    long nowNanos = environment.getNowNanos();
    long arrivalNanos = Math.max(nowNanos + network.drawDelayNanos(), previousArrivalNanos);
    environment.schedule(arrivalNanos - nowNanos, onArrival);
    return arrivalNanos;
  }
}
