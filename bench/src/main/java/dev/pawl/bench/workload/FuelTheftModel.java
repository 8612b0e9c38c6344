package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getUnsignedInt;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The model of {@code detectors/fuel_theft.c}. */
final class FuelTheftModel implements DetectorModel {
  private static final int THRESHOLD_LITERS = 10;
  private static final int MAX_LEVEL_DECILITERS = 20_000;
  private static final int IDLE_SECONDS_PER_DECILITER = 90;
  private static final int CHANGE_BITS = 12;
  private static final int ZERO_LEVEL_INTERVAL_SECONDS = 30;
  private static final int MIN_CRUISING_SPEED_KPH = 20;

  private record Track(
      int expectedDeciliters,
      int odometer,
      int changeLiters,
      int changeCount,
      boolean hasOdometerJump,
      boolean wasCruising)
      implements TimelineModel.Track {
    static final Track EMPTY = new Track(0, 0, 0, 0, false, false);
  }

  private final int[] samples = new int[TelemetryReport.FUEL_SAMPLE_COUNT];
  private final TimelineModel<Track> timeline = new TimelineModel<>(Track.EMPTY);

  @Override
  public @Nullable String detect(byte[] report) {
    long time = getUnsignedInt(report, TelemetryReport.TIME_OFFSET);
    int level = getMedianLevel(report);
    int zeroIntervalSeconds =
        timeline.live.changeCount > 0
            ? ZERO_LEVEL_INTERVAL_SECONDS
            : TimelineModel.MAX_REPORT_INTERVAL_SECONDS + 1;
    boolean isValid =
        level == 0
            ? time >= timeline.liveSeconds + zeroIntervalSeconds
            : level <= MAX_LEVEL_DECILITERS;
    if (!isValid) {
      return null;
    }
    if (isSpareTrackStale(time)) {
      timeline.saveLiveTrack();
    }
    int expected = timeline.live.expectedDeciliters;
    boolean hasMoreFuel = expected > 0 && level - expected >= THRESHOLD_LITERS * 10;
    if (!timeline.placeReport(time, TimelineModel.getOdometer(report), hasMoreFuel)) {
      return null;
    }
    int changeLiters =
        applyLevel(report, timeline.isBackward ? MAX_LEVEL_DECILITERS - level : level);
    if (changeLiters >= 0) {
      return null;
    }
    if (timeline.isBackward) {
      timeline.live = new Track(0, timeline.live.odometer, 0, 0, false, false);
    } else {
      timeline.spare = Track.EMPTY;
      timeline.closeGap();
    }
    return DetectorModel.formatAlert("fuel_theft", time, "missing_liters", -changeLiters);
  }

  private boolean isSpareTrackStale(long time) {
    return timeline.spareSeconds > timeline.liveSeconds
        && time > timeline.spareSeconds
        && time - timeline.liveSeconds <= TimelineModel.MAX_RESEND_AGE_SECONDS
        && timeline.live.expectedDeciliters > 0
        && (short) (timeline.spare.odometer - timeline.live.odometer) <= 0;
  }

  /** Updates the report's track, and returns the change that {@code level} confirms, or 0. */
  private int applyLevel(byte[] report, int level) {
    Track track = timeline.elapsedSeconds == 0 ? Track.EMPTY : timeline.getTrack();
    int odometer = TimelineModel.getOdometer(report);
    int driven =
        (timeline.isBackward ? track.odometer - odometer : odometer - track.odometer) & 0xffff;
    boolean hasOdometerJump = track.hasOdometerJump;
    if (driven > TimelineModel.getMaxDistance(timeline.elapsedSeconds)) {
      boolean hasLoss = track.changeCount > 0 && track.changeLiters < 0;
      boolean isForward = (short) driven > 0 && driven <= odometer;
      boolean explainsLevel = track.expectedDeciliters - driven - level < THRESHOLD_LITERS * 10;
      hasOdometerJump = isForward && track.odometer != 0 && !hasLoss && explainsLevel;
    }
    int speedKph = GuestMath.getUnsignedShort(report, TelemetryReport.SPEED_OFFSET);
    boolean isCruising = speedKph >= MIN_CRUISING_SPEED_KPH && speedKph <= MAX_SPEED_KPH;
    boolean isStuck =
        isCruising
            && track.wasCruising
            && timeline.elapsedSeconds > TimelineModel.MAX_REPORT_INTERVAL_SECONDS;
    boolean isDropout =
        getUnsignedInt(report, TelemetryReport.ODOMETER_OFFSET) == 0
            && timeline.elapsedSeconds > TimelineModel.MAX_REPETITION_AGE_SECONDS;
    if (driven == 0 && (isStuck || isDropout)) {
      driven = Integer.MAX_VALUE;
    }
    int expected = (int) Math.max(0, track.expectedDeciliters - getNormalUse(report, driven));
    int difference = level - expected;
    int liters = difference / 10;
    if (Math.abs(liters) < THRESHOLD_LITERS) {
      expected += difference > 0 || speedKph >= MIN_DRIVING_SPEED_KPH ? difference / 4 : 0;
      timeline.setTrack(new Track(expected, odometer, track.changeLiters, 0, false, isCruising));
      return 0;
    }
    int count = (liters < 0) == (track.changeLiters < 0) ? track.changeCount + 1 : 1;
    if (count > 1 && Math.abs(track.changeLiters) < Math.abs(liters)) {
      liters = track.changeLiters;
    }
    int confirmedLiters = count == TimelineModel.CONFIRMATION_COUNT ? liters : 0;
    timeline.setTrack(
        new Track(
            expected + confirmedLiters * 10,
            odometer,
            liters,
            count % TimelineModel.CONFIRMATION_COUNT,
            hasOdometerJump && confirmedLiters == 0,
            isCruising));
    return hasOdometerJump ? 0 : confirmedLiters;
  }

  private long getNormalUse(byte[] report, int driven) {
    long seconds = timeline.elapsedSeconds;
    long endTime =
        getUnsignedInt(report, TelemetryReport.TIME_OFFSET) + (timeline.isBackward ? seconds : 0);
    return Math.min(driven, TimelineModel.getMaxDistance(seconds))
        + endTime / IDLE_SECONDS_PER_DECILITER
        - (endTime - seconds) / IDLE_SECONDS_PER_DECILITER;
  }

  private int getMedianLevel(byte[] report) {
    for (int index = 0; index < samples.length; index++) {
      samples[index] =
          GuestMath.getUnsignedShort(report, TelemetryReport.FUEL_OFFSET + index * Short.BYTES);
    }
    Arrays.sort(samples);
    return samples[samples.length / 2];
  }

  @Override
  public void writeState(ByteBuffer state) {
    timeline.writeState(state);
    for (Track track : List.of(timeline.live, timeline.spare)) {
      state.putShort((short) track.expectedDeciliters).putShort((short) track.odometer);
      int changeBits = track.changeLiters & ((1 << CHANGE_BITS) - 1);
      int flags =
          (track.wasCruising ? 1 : 0) | track.changeCount << 1 | (track.hasOdometerJump ? 8 : 0);
      state.putShort((short) (changeBits | flags << CHANGE_BITS));
    }
  }
}
