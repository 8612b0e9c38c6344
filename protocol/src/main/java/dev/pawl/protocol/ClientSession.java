package dev.pawl.protocol;

/** A node's side of an authenticated client connection, as an event loop sees it. */
public interface ClientSession {
  Principal getPrincipal();

  /** Queues a frame, without blocking, and takes ownership of it. Ignored once closed. */
  void send(byte[] frame);

  boolean isOpen();
}
