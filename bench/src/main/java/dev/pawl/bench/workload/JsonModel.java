package dev.pawl.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The models of the guests in {@code bench/src/main/rust/examples}. */
abstract class JsonModel implements InstanceModel {
  private static final int MAX_STATE_SIZE = 80;

  private final TenantProgram program;
  private long digest;

  private JsonModel(TenantProgram program) {
    this.program = program;
  }

  static JsonModel create(JsonGuest guest, TenantProgram program) {
    return switch (guest) {
      case TRIPS -> new Trips(program);
      case FUEL -> new Fuel(program);
      case SPEEDING -> new Speeding(program);
      case GEOFENCE -> new Geofence(program);
    };
  }

  /** Applies {@code report} and returns its alert, if any. */
  abstract @Nullable String detectAlert(JsonReport report);

  abstract void writeState(ByteBuffer state, long digest);

  @Override
  public byte @Nullable [] apply(byte[] payload) {
    JsonReport report = JsonReport.parse(payload);
    digest = program.evaluate(GuestMath.foldWord(digest, report.timeSeconds()));
    String alert = detectAlert(report);
    return alert == null ? null : GuestMath.createOutput(alert, report.sendTime());
  }

  @Override
  public byte[] getState() {
    var state = ByteBuffer.allocate(MAX_STATE_SIZE).order(ByteOrder.LITTLE_ENDIAN);
    writeState(state, digest);
    return Arrays.copyOf(state.array(), state.position());
  }

  private static final class Trips extends JsonModel {
    private double latitude;
    private double longitude;
    private boolean hasTrip;
    private long startOdometerMeters;
    private long maxSpeedKph;

    Trips(TenantProgram program) {
      super(program);
    }

    @Override
    @Nullable String detectAlert(JsonReport report) {
      latitude = report.latitudeMicrodegrees() / 1e6;
      longitude = report.longitudeMicrodegrees() / 1e6;
      boolean hadTrip = hasTrip;
      hasTrip = report.isIgnitionOn();
      if (hadTrip && !hasTrip) {
        return "{\"alert\":\"trip_ended\",\"distance_m\":%s,\"max_speed_kph\":%s}"
            .formatted(report.odometerMeters() - startOdometerMeters, maxSpeedKph);
      }
      if (!hadTrip) {
        startOdometerMeters = report.odometerMeters();
        maxSpeedKph = 0;
      }
      maxSpeedKph = Math.max(maxSpeedKph, report.speedKph());
      return null;
    }

    @Override
    void writeState(ByteBuffer state, long digest) {
      state.putLong(digest).putDouble(latitude).putDouble(longitude).put((byte) (hasTrip ? 1 : 0));
      if (hasTrip) {
        state.putLong(startOdometerMeters).putInt((int) maxSpeedKph);
      }
    }
  }

  private static final class Fuel extends JsonModel {
    private static final int WINDOW_SIZE = 8;
    private static final double THRESHOLD_LITERS = 20;

    private final double[] levels = new double[WINDOW_SIZE];
    private int levelCount;

    Fuel(TenantProgram program) {
      super(program);
    }

    @Override
    @Nullable String detectAlert(JsonReport report) {
      if (levelCount == WINDOW_SIZE) {
        System.arraycopy(levels, 1, levels, 0, --levelCount);
      }
      double level = report.fuelDeciliters() / 10.0;
      levels[levelCount++] = level;
      double sum = 0; // DoubleStream.sum compensates for rounding, and Rust's sum does not.
      for (int index = 0; index < levelCount; index++) {
        sum += levels[index];
      }
      double missingLiters = sum / levelCount - level;
      return missingLiters > THRESHOLD_LITERS
          ? "{\"alert\":\"fuel_drop\",\"liters\":" + (int) missingLiters + "}"
          : null;
    }

    @Override
    void writeState(ByteBuffer state, long digest) {
      state.putLong(digest).putLong(levelCount);
      Arrays.stream(levels, 0, levelCount).forEach(state::putDouble);
    }
  }

  private static final class Speeding extends JsonModel {
    private static final int LIMIT_KPH = 120;

    private int violationCount;

    Speeding(TenantProgram program) {
      super(program);
    }

    @Override
    @Nullable String detectAlert(JsonReport report) {
      if (report.speedKph() <= LIMIT_KPH) {
        return null;
      }
      violationCount++;
      return "{\"alert\":\"speeding\",\"count\":%s,\"speed_kph\":%s}"
          .formatted(violationCount, report.speedKph());
    }

    @Override
    void writeState(ByteBuffer state, long digest) {
      state.putLong(digest).putInt(violationCount);
    }
  }

  private static final class Geofence extends JsonModel {
    /** The only edge of the service area that {@link JsonReport#create} crosses. */
    private static final int NORTH_EDGE_MICRODEGREES = 56_000_000;

    private boolean isOutside;

    Geofence(TenantProgram program) {
      super(program);
    }

    @Override
    @Nullable String detectAlert(JsonReport report) {
      boolean wasOutside = isOutside;
      isOutside = report.latitudeMicrodegrees() >= NORTH_EDGE_MICRODEGREES;
      return isOutside && !wasOutside
          ? "{\"alert\":\"left_service_area\",\"time\":" + report.timeSeconds() + "}"
          : null;
    }

    @Override
    void writeState(ByteBuffer state, long digest) {
      String json =
          "{\"digest\":" + Long.toUnsignedString(digest) + ",\"is_outside\":" + isOutside + "}";
      state.put(json.getBytes(US_ASCII));
    }
  }
}
