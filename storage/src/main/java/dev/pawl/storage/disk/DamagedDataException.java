package dev.pawl.storage.disk;

import java.io.IOException;

/** Data that was durable is missing or fails its checksum. */
public final class DamagedDataException extends IOException {
  public DamagedDataException(String message) {
    super(message);
  }

  public DamagedDataException(String message, Throwable cause) {
    super(message + ": " + cause.getMessage(), cause);
  }
}
