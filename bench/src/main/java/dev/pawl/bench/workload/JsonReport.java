package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getRandom;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HexFormat;

/**
 * The payload of the {@code json} workload. A random {@code id} fills it to {@link #SIZE} bytes.
 *
 * <pre>
 * {"time":1767225600,"lat":52.123456,"lon":4.123456,"speed_kph":88,"heading":271,
 *  "odometer_m":123456789,"fuel_l":200.5,"ignition":true,"sent_at":12345678901,"id":"9f3a..."}
 * </pre>
 */
record JsonReport(
    long timeSeconds,
    long latitudeMicrodegrees,
    long longitudeMicrodegrees,
    long speedKph,
    long headingDegrees,
    long odometerMeters,
    long fuelDeciliters,
    boolean isIgnitionOn,
    long sendTime) {
  static final int SIZE = 200;

  private static final int VALUE_COUNT = 9;
  private static final long START_TIME_SECONDS = 1_767_225_600;

  /** Creates a report on which only {@code guest} alerts, and only if {@code isIncident}. */
  static JsonReport create(
      long vehicleSeed, int ordinal, JsonGuest guest, boolean isIncident, long sendTime) {
    long random = getRandom(vehicleSeed, ordinal) >>> 1;
    long minLatitudeMicrodegrees =
        isIncident && guest == JsonGuest.GEOFENCE ? 57_000_000 : 45_000_000;
    return new JsonReport(
        START_TIME_SECONDS + (vehicleSeed & 0xffff) + 5L * ordinal,
        minLatitudeMicrodegrees + random % 10_000_000,
        1_000_000 + (random >>> 24) % 14_000_000,
        (isIncident && guest == JsonGuest.SPEEDING ? 125 : 40) + random % 61,
        random % 359,
        (vehicleSeed >>> 36) + 100L * ordinal,
        (isIncident && guest == JsonGuest.FUEL ? 1_200 : 2_000) + random % 53,
        !(isIncident && guest == JsonGuest.TRIPS),
        sendTime);
  }

  /** Reads a payload that {@link #write} wrote. */
  static JsonReport parse(byte[] payload) {
    long[] values = new long[VALUE_COUNT];
    int offset = 0;
    for (int index = 0; index < values.length; index++) {
      while (payload[offset] != ':') {
        offset++;
      }
      byte first = payload[++offset];
      long digits = 0;
      for (; payload[offset] != ','; offset++) {
        if (payload[offset] >= '0' && payload[offset] <= '9') {
          digits = digits * 10 + payload[offset] - '0';
        }
      }
      values[index] = first == 't' ? 1 : first == '-' ? -digits : digits;
    }
    return new JsonReport(
        values[0],
        values[1],
        values[2],
        values[3],
        values[4],
        values[5],
        values[6],
        values[7] != 0,
        values[8]);
  }

  void write(long idSeed, byte[] payload) {
    var json = new StringBuilder(SIZE + 16).append("{\"time\":").append(timeSeconds);
    appendDecimal(json.append(",\"lat\":"), latitudeMicrodegrees, 6);
    appendDecimal(json.append(",\"lon\":"), longitudeMicrodegrees, 6);
    json.append(",\"speed_kph\":").append(speedKph);
    json.append(",\"heading\":").append(headingDegrees);
    json.append(",\"odometer_m\":").append(odometerMeters);
    appendDecimal(json.append(",\"fuel_l\":"), fuelDeciliters, 1);
    json.append(",\"ignition\":").append(isIgnitionOn);
    json.append(",\"sent_at\":").append(sendTime).append(",\"id\":\"");
    while (json.length() < SIZE - 2) {
      json.append(HexFormat.of().toHexDigits(getRandom(idSeed, json.length())));
    }
    json.setLength(SIZE - 2);
    System.arraycopy(json.append("\"}").toString().getBytes(ISO_8859_1), 0, payload, 0, SIZE);
  }

  /** Appends {@code unscaledValue / 10^scale}, which must be at least 1. */
  private static void appendDecimal(StringBuilder json, long unscaledValue, int scale) {
    json.append(unscaledValue).insert(json.length() - scale, '.');
  }
}
