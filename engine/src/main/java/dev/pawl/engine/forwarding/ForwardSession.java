package dev.pawl.engine.forwarding;

import dev.pawl.engine.runtime.ForwardTransport;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.ClientSession;

/** The node from which one of the {@link ForwardFrames} came. No client has such a session. */
public record ForwardSession(int nodeId, ForwardTransport transport) implements ClientSession {
  @Override
  public Principal getPrincipal() {
    return Principal.OPERATOR;
  }

  @Override
  public void send(byte[] answer) {
    transport.send(nodeId, ForwardFrames.encodeAnswer(answer));
  }

  @Override
  public boolean isOpen() {
    return true;
  }
}
