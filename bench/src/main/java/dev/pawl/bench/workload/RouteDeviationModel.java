package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getInt;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The model of {@code examples/route_deviation.c}, with the same floating-point operations. */
final class RouteDeviationModel implements DetectorModel {
  private static final int LEAVE_METERS = 200;
  private static final int RETURN_METERS = 100;
  private static final double METERS_PER_MICRODEGREE = 111195.0 * 1e-6;

  private static final class Track {
    long timeSeconds;
    boolean isOffRoute;

    @Nullable String advance(long time, long meters) {
      boolean wasOffRoute = isOffRoute;
      isOffRoute = meters > (wasOffRoute ? RETURN_METERS : LEAVE_METERS);
      timeSeconds = time;
      return isOffRoute && !wasOffRoute
          ? DetectorModel.formatAlert("route_deviation", time, "distance_meters", meters)
          : null;
    }
  }

  private final Track live = new Track();
  private final Track backlog = new Track();
  private long gapStartSeconds;

  @Override
  public @Nullable String detect(byte[] report) {
    long time = GuestMath.getUnsignedInt(report, TelemetryReport.TIME_OFFSET);
    long newestTime = live.timeSeconds;
    if (time <= newestTime) {
      boolean isInGap = time > gapStartSeconds && time < backlog.timeSeconds;
      return isInGap ? backlog.advance(time, getRouteDistanceMeters(report)) : null;
    }
    String alert = live.advance(time, getRouteDistanceMeters(report));
    if (time - newestTime > MAX_REPORT_INTERVAL_SECONDS) {
      gapStartSeconds = newestTime;
      backlog.timeSeconds = time;
      backlog.isOffRoute = live.isOffRoute;
    }
    return alert;
  }

  private static long getRouteDistanceMeters(byte[] report) {
    double latitude = getInt(report, TelemetryReport.POSITION_OFFSET);
    double longitude = getInt(report, TelemetryReport.POSITION_OFFSET + Integer.BYTES);
    double radians = latitude * 1e-6 * (Math.PI / 180);
    double square = radians * radians;
    double scale = 1 + square * (-1.0 / 2 + square * (1.0 / 24 + square * (-1.0 / 720)));
    int waypointCount = GuestMath.getUnsignedShort(report, TelemetryReport.WAYPOINT_COUNT_OFFSET);
    double nearest = 0;
    double startX = 0;
    double startY = 0;
    for (int index = 0; index < waypointCount; index++) {
      int offset = TelemetryReport.WAYPOINTS_OFFSET + index * TelemetryReport.POSITION_SIZE;
      double x = (getInt(report, offset + Integer.BYTES) - longitude) * scale;
      double y = getInt(report, offset) - latitude;
      nearest =
          index == 0
              ? x * x + y * y
              : Math.min(nearest, getSquaredDistance(startX, startY, x - startX, y - startY));
      startX = x;
      startY = y;
    }
    return (long) (Math.sqrt(nearest) * METERS_PER_MICRODEGREE);
  }

  private static double getSquaredDistance(double startX, double startY, double dx, double dy) {
    double along = -(startX * dx + startY * dy);
    double fraction = along <= 0 ? 0 : Math.min(1, along / (dx * dx + dy * dy));
    double x = startX + fraction * dx;
    double y = startY + fraction * dy;
    return x * x + y * y;
  }

  @Override
  public void writeState(ByteBuffer state) {
    for (Track track : List.of(live, backlog)) {
      state.putInt((int) track.timeSeconds).putInt(track.isOffRoute ? 1 : 0);
    }
    state.putInt((int) gapStartSeconds);
  }
}
