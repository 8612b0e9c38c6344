package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getInt;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The model of {@code detectors/route_deviation.c}, with the same floating-point operations. */
final class RouteDeviationModel implements DetectorModel {
  private static final int LEAVE_METERS = 200;
  private static final int RETURN_METERS = 100;
  private static final double METERS_PER_MICRODEGREE = 111195.0 * 1e-6;

  private record Track(boolean isOffRoute, int changeCount, int odometer)
      implements TimelineModel.Track {}

  private final TimelineModel<Track> timeline = new TimelineModel<>(new Track(false, 0, 0));
  private long gapEndSeconds;

  @Override
  public @Nullable String detect(byte[] report) {
    long time = GuestMath.getUnsignedInt(report, TelemetryReport.TIME_OFFSET);
    int odometer = TimelineModel.getOdometer(report);
    if (!hasValidPosition(report)
        || (timeline.precedesLiveTrack(time, odometer) && time >= gapEndSeconds)
        || !timeline.placeReport(time, odometer, false)) {
      return null;
    }
    if (timeline.elapsedSeconds > TimelineModel.MAX_REPORT_INTERVAL_SECONDS
        && timeline.spareSeconds == time - timeline.elapsedSeconds) {
      gapEndSeconds = time;
    }
    Track track = timeline.getTrack();
    if (timeline.isBackward && timeline.elapsedSeconds == 0) {
      track = new Track(track.isOffRoute || track.changeCount > 0, 0, odometer);
    }
    long meters = getRouteDistanceMeters(report);
    boolean isOffRoute = meters > (track.isOffRoute ? RETURN_METERS : LEAVE_METERS);
    int changeCount = isOffRoute == track.isOffRoute ? 0 : track.changeCount + 1;
    boolean isConfirmed = changeCount == TimelineModel.CONFIRMATION_COUNT;
    timeline.setTrack(
        isConfirmed
            ? new Track(isOffRoute, 0, odometer)
            : new Track(track.isOffRoute, changeCount, odometer));
    if (!isConfirmed || !isOffRoute) {
      return null;
    }
    if (!timeline.hasBacklog()) {
      timeline.spare = timeline.live;
    }
    return DetectorModel.formatAlert("route_deviation", time, "distance_meters", meters);
  }

  static boolean hasValidPosition(byte[] report) {
    long latitude = getInt(report, TelemetryReport.POSITION_OFFSET);
    long longitude = getInt(report, TelemetryReport.POSITION_OFFSET + Integer.BYTES);
    return (latitude != 0 || longitude != 0)
        && Math.abs(latitude) <= 90_000_000
        && Math.abs(longitude) <= 180_000_000;
  }

  static long getRouteDistanceMeters(byte[] report) {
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
      double east = getInt(report, offset + Integer.BYTES) - longitude;
      double x = (Math.abs(east) <= 180e6 ? east : east - Math.copySign(360e6, east)) * scale;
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
    timeline.writeState(state);
    for (Track track : List.of(timeline.live, timeline.spare)) {
      state.put((byte) (track.isOffRoute ? 1 : 0)).put((byte) track.changeCount);
      state.putShort((short) track.odometer);
    }
    state.putInt((int) gapEndSeconds);
  }
}
