package dev.pawl.bench.workload;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A Java implementation of one example detector's {@code detect} function and its state. */
interface DetectorModel {
  int STATE_SIZE = 24;
  int MIN_DRIVING_SPEED_KPH = 5;
  int MAX_SPEED_KPH = 250;

  /** Applies a {@link TelemetryReport} and returns the alert, if any. */
  @Nullable String detect(byte[] report);

  /** Writes the state as the C struct lays it out, to a little-endian buffer of zeros. */
  void writeState(ByteBuffer state);

  static String formatAlert(String name, long timeSeconds, String field, long value) {
    return "{\"alert\":\""
        + name
        + "\",\"device_time\":"
        + timeSeconds
        + ",\""
        + field
        + "\":"
        + value
        + "}";
  }
}
