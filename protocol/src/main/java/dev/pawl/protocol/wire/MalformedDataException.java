package dev.pawl.protocol.wire;

/** Bytes do not follow the format that their reader expects. */
public final class MalformedDataException extends RuntimeException {
  public MalformedDataException(String message) {
    super(message);
  }
}
