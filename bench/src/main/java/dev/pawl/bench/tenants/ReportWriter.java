package dev.pawl.bench.tenants;

import static dev.pawl.bench.workload.GuestMath.getRandom;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes a vehicle's report as nested JSON. A report depends only on the vehicle's seed and its
 * ordinal, and consecutive ones describe a continuous journey: the vehicle drives, idles and parks.
 *
 * <p>The last field, {@code trace}, has the send time. Rules copy it to the end of each output.
 */
public final class ReportWriter {
  /** An optional part of a report. A vehicle has those that its rules need, and some others. */
  enum Section {
    ROAD,
    TIRES,
    CARGO,
    MOTION,
    FAULTS,
    NOTE;

    int getMask() {
      return 1 << ordinal();
    }
  }

  public static final int MAX_SIZE = 900;

  /** The hexadecimal send time, and the quote and brace that end an output. */
  static final int TRACE_SUFFIX_SIZE = 18;

  static final int REPORTS_PER_TRIP = 20;

  private static final int DRIVING_REPORTS_PER_TRIP = 15;
  private static final int IDLING_REPORTS_PER_TRIP = 2;
  private static final int REPORTS_PER_ROAD = 5;
  private static final int INTERVAL_SECONDS = 30;
  private static final int SECONDS_PER_DAY = 86_400;
  private static final long FIRST_DAY = LocalDate.of(2027, 1, 4).toEpochDay();
  private static final int TRACE_DIGIT_COUNT = 16;

  /** One period of a sine, in millionths. */
  private static final int[] SINES =
      IntStream.range(0, 4096)
          .map(index -> (int) (1e6 * StrictMath.sin(index * Math.TAU / 4096)))
          .toArray();

  private static final List<String> TIRE_POSITIONS = List.of("FL", "FR", "RL", "RR");
  private static final List<String> ROADS =
      encodeAll(
          "A562 Speke Road",
          "M62 Eastbound",
          "A59 Scotland Road",
          "Queens Drive",
          "B5179 Prescot Road",
          "Penny Lane",
          "A5036 Dock Road",
          "Ffordd Tŷ Gwyn");
  private static final int[] ROAD_LIMITS_KPH = {60, 110, 60, 50, 50, 50, 80, 60};
  private static final List<String> FAULTS =
      encodeAll(
          "P0301 sev=3 cylinder misfire",
          "P0171 sev=1 mixture too lean",
          "P0217 sev=3 engine overheating",
          "P0420 sev=2 catalyst efficiency",
          "P0715 sev=2 turbine speed sensor",
          "C0035 sev=3 wheel speed sensor",
          "U0100 sev=1 lost communication",
          "B1318 sev=1 low voltage");
  private static final List<String> NOTES =
      encodeAll(
          " delivered, signed by Zoë",
          " delayed by 25 min, roadworks",
          ": nobody at the gate",
          " loaded 12 pallets at dock B",
          " needs a tail lift  please",
          ": customer changed the slot",
          " refused, damaged packaging",
          " is next, then fuel and a break");

  private final byte[] buffer;
  private final long vehicleSeed;
  private final long reportSeed;
  private final boolean isDriving;
  private final boolean isRunning;

  /** The number of reports for which the vehicle has driven, from an arbitrary origin. */
  private final long progress;

  private int position;
  private int drawCount;

  private ReportWriter(long vehicleSeed, int ordinal, byte[] buffer) {
    this.buffer = buffer;
    this.vehicleSeed = vehicleSeed;
    reportSeed = getRandom(vehicleSeed, ordinal);
    long step = (long) ordinal + getTrait(0, 1_000_000);
    long phase = step % REPORTS_PER_TRIP;
    isDriving = phase < DRIVING_REPORTS_PER_TRIP;
    isRunning = phase < DRIVING_REPORTS_PER_TRIP + IDLING_REPORTS_PER_TRIP;
    progress =
        step / REPORTS_PER_TRIP * DRIVING_REPORTS_PER_TRIP
            + Math.min(phase, DRIVING_REPORTS_PER_TRIP - 1);
  }

  /** Writes a report to {@code buffer}, which has {@link #MAX_SIZE} bytes, and returns its size. */
  static int writeReport(
      long vehicleSeed, int ordinal, int sectionMask, long sendTime, byte[] buffer) {
    var writer = new ReportWriter(vehicleSeed, ordinal, buffer);
    writer.writeRequiredFields(ordinal);
    writer.writeSections(sectionMask | writer.getTrait(1, 1 << Section.values().length));
    writer.writeText(",\"trace\":\"").writeText(HexFormat.of().toHexDigits(sendTime));
    return writer.writeText("\"}").position;
  }

  /** Returns a report with the sections of {@code sectionMask}, and a send time of 0. */
  public static byte[] createReport(long vehicleSeed, int ordinal, int sectionMask) {
    byte[] buffer = new byte[MAX_SIZE];
    return Arrays.copyOf(buffer, writeReport(vehicleSeed, ordinal, sectionMask, 0, buffer));
  }

  /** Returns the send time of the report that caused {@code output}. */
  static long parseSendTime(byte[] output) {
    return HexFormat.fromHexDigitsToLong(
        new String(output, output.length - TRACE_SUFFIX_SIZE, TRACE_DIGIT_COUNT, ISO_8859_1));
  }

  private void writeRequiredFields(int ordinal) {
    writeNumber("{\"id\":", draw(1 << 30), 0);
    writeTime(getTrait(2, 7 * SECONDS_PER_DAY) + (long) ordinal * INTERVAL_SECONDS + draw(10));

    long northAngle = progress * (23 + getTrait(3, 8));
    long eastAngle = progress * (17 + getTrait(4, 8)) + getTrait(5, SINES.length);
    writeNumber(",\"position\":{\"lat\":", 53_400_000 + getSine(northAngle) / 13 + draw(40), 6);
    writeNumber(",\"lon\":", -2_950_000 + getSine(eastAngle) / 8 + draw(60), 6);
    writeNumber(",\"heading\":", (northAngle + eastAngle) / 11 % 360, 0);
    int speedTenths = isDriving ? 520 + getSine(progress * 190) / 3_500 + draw(240) - 120 : 0;
    writeNumber(",\"speed_kph\":", speedTenths, 1);

    writeText("},\"engine\":{\"running\":").writeText(isRunning ? "true" : "false");
    writeNumber(",\"rpm\":", isRunning ? 650 + speedTenths * 3 / 2 + draw(200) : 0, 0);
    writeNumber(",\"gear\":", speedTenths / 100, 0);
    int fuelTenths = 950 - (int) (progress * 11 / 10 % 750) + draw(8);
    writeNumber(",\"fuel_pct\":", fuelTenths - drawIncident(16, 70), 1);
    writeNumber(",\"coolant_c\":", (isRunning ? 840 : 700) + draw(110), 1);
    writeNumber(",\"battery_v\":", 2_720 + draw(100) - drawIncident(19, 260), 2);
    writeNumber(",\"odometer_km\":", 50_000 + progress * 43 / 10, 1);

    writeNumber("},\"driver\":{\"id\":\"D-", 10_000 + getTrait(6, 90_000), 0);
    writeText("\",\"duty\":\"");
    writeText(isDriving ? "driving" : isRunning ? "on_duty" : "off_duty").writeText("\"}");
  }

  private void writeSections(int sectionMask) {
    if ((sectionMask & Section.ROAD.getMask()) != 0) {
      int road = Math.floorMod(getRandom(~vehicleSeed, progress / REPORTS_PER_ROAD), ROADS.size());
      writeText(",\"road\":{\"name\":\"").writeText(ROADS.get(road));
      writeNumber("\",\"limit_kph\":", ROAD_LIMITS_KPH[road], 0).writeText("}");
    }
    if ((sectionMask & Section.TIRES.getMask()) != 0) {
      writeTires();
    }
    if ((sectionMask & Section.CARGO.getMask()) != 0) {
      writeCargo();
    }
    if ((sectionMask & Section.MOTION.getMask()) != 0) {
      writeMotion();
    }
    if ((sectionMask & Section.FAULTS.getMask()) != 0 && draw(100) < 46) {
      writeText(",\"faults\":[\"").writeText(FAULTS.get(draw(FAULTS.size()))).writeText("\"]");
    }
    if ((sectionMask & Section.NOTE.getMask()) != 0 && draw(100) < 70) {
      writeNumber(",\"note\":\"ORD-", 10_000 + draw(90_000), 0);
      writeText(NOTES.get(draw(NOTES.size()))).writeText("\"");
    }
  }

  private void writeTires() {
    for (int tire = 0; tire < TIRE_POSITIONS.size(); tire++) {
      int celsius = (isDriving ? 35 : 20) + draw(12);
      writeText(tire == 0 ? ",\"tires\":[{\"at\":\"" : "},{\"at\":\"");
      writeText(TIRE_POSITIONS.get(tire));
      writeNumber("\",\"kpa\":", 686 + celsius * 29 / 10 + draw(12) - drawIncident(5, 70), 0);
      writeNumber(",\"c\":", celsius, 0);
    }
    writeText("}]");
  }

  private void writeCargo() {
    writeText(",\"cargo\":{\"door_open\":").writeText(isRunning ? "false" : "true");
    for (int probe = 1; probe <= 3; probe++) {
      writeNumber(probe == 1 ? ",\"probes\":[{\"id\":\"P" : "},{\"id\":\"P", probe, 0);
      writeNumber("\",\"temp_c\":", 20 + draw(45) + drawIncident(6, 65), 1);
    }
    writeText("}]}");
  }

  private void writeMotion() {
    int shockIndex = draw(46);
    for (int index = 0; index < 8; index++) {
      int forward = draw(40) - 20 - (index == shockIndex ? 70 : 0);
      writeNumber(index == 0 ? ",\"motion\":{\"hz\":4,\"g\":[[" : "],[", forward, 2);
      writeNumber(",", draw(50) - 25, 2);
    }
    writeText("]]}");
  }

  private void writeTime(long seconds) {
    LocalDate date = LocalDate.ofEpochDay(FIRST_DAY + seconds / SECONDS_PER_DAY);
    writeNumber(",\"time\":\"", date.getYear(), 0);
    writeText("-").writeDigits(date.getMonthValue(), 2);
    writeText("-").writeDigits(date.getDayOfMonth(), 2);
    writeText("T").writeDigits(seconds / 3600 % 24, 2);
    writeText(":").writeDigits(seconds / 60 % 60, 2);
    writeText(":").writeDigits(seconds % 60, 2).writeText("Z\"");
  }

  /** Writes {@code prefix}, and then {@code value} divided by 10 to the {@code decimalCount}. */
  private ReportWriter writeNumber(String prefix, long value, int decimalCount) {
    writeText(prefix).writeText(value < 0 ? "-" : "");
    long scale = Math.powExact(10L, decimalCount);
    long whole = Math.abs(value) / scale;
    int digitCount = 1;
    for (long limit = 10; whole >= limit; limit *= 10) {
      digitCount++;
    }
    writeDigits(whole, digitCount);
    return decimalCount == 0 ? this : writeText(".").writeDigits(Math.abs(value), decimalCount);
  }

  /** Writes the last {@code digitCount} digits of {@code value}. */
  private ReportWriter writeDigits(long value, int digitCount) {
    long remaining = value;
    for (int index = digitCount - 1; index >= 0; index--) {
      buffer[position + index] = (byte) ('0' + remaining % 10);
      remaining /= 10;
    }
    position += digitCount;
    return this;
  }

  /** Writes {@code bytes}, which has one byte in each character. */
  private ReportWriter writeText(String bytes) {
    for (int index = 0; index < bytes.length(); index++) {
      buffer[position + index] = (byte) bytes.charAt(index);
    }
    position += bytes.length();
    return this;
  }

  /** Returns a value below {@code bound} that is the same in all of the vehicle's reports. */
  private int getTrait(int index, int bound) {
    return scale(getRandom(vehicleSeed, -1 - index), bound);
  }

  private int draw(int bound) {
    return scale(getRandom(reportSeed, drawCount++), bound);
  }

  /** Returns {@code size} in {@code percent} of the calls, and otherwise 0. */
  private int drawIncident(int percent, int size) {
    return draw(100) < percent ? size : 0;
  }

  private static int scale(long random, int bound) {
    return (int) (((random >>> Integer.SIZE) * bound) >>> Integer.SIZE);
  }

  private static int getSine(long angle) {
    return SINES[(int) (angle % SINES.length)];
  }

  /** Returns the UTF-8 bytes of each text, one in each character. */
  private static List<String> encodeAll(String... texts) {
    return Stream.of(texts).map(text -> new String(text.getBytes(UTF_8), ISO_8859_1)).toList();
  }
}
