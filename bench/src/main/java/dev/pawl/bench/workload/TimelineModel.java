package dev.pawl.bench.workload;

import java.nio.ByteBuffer;

/** The model of {@code detectors/timeline.h}, for tracks of the immutable type {@code T}. */
final class TimelineModel<T extends TimelineModel.Track> {
  static final int MAX_REPORT_INTERVAL_SECONDS = 15;
  static final int CONFIRMATION_COUNT = 3;
  static final int MAX_RESEND_AGE_SECONDS = 3 * 86_400;

  static final int MAX_REPETITION_AGE_SECONDS = 600;
  private static final int ODOMETER_UNIT_METERS = 200;

  /** What the timeline reads of a detector's track. */
  interface Track {
    int odometer();
  }

  T live;
  T spare;
  long liveSeconds;
  long spareSeconds;

  /** Whether the last report that {@link #placeReport} accepted belongs to {@link #spare}. */
  boolean isBackward;

  /** The time from that report to its track's previous one, or 0 if it started the track. */
  long elapsedSeconds;

  private long gapStartSeconds;

  TimelineModel(T initialTrack) {
    live = initialTrack;
    spare = initialTrack;
  }

  /** Returns the odometer of {@code report} in units of 200 m, before it wraps to 16 bits. */
  static int getOdometer(byte[] report) {
    return (int)
        (GuestMath.getUnsignedInt(report, TelemetryReport.ODOMETER_OFFSET) / ODOMETER_UNIT_METERS);
  }

  static long getMaxDistance(long seconds) {
    return 1 + seconds * DetectorModel.MAX_SPEED_KPH * 1000 / (3600 * ODOMETER_UNIT_METERS);
  }

  boolean precedesLiveTrack(long time, int odometer) {
    long age = liveSeconds - time;
    short distance = (short) (live.odometer() - odometer);
    return age > 0
        && age <= MAX_RESEND_AGE_SECONDS
        && distance > 0
        && distance <= getMaxDistance(age);
  }

  /** Returns false if the report of {@code time} belongs to no track. */
  boolean placeReport(long time, int odometer, boolean differsFromLive) {
    if (spareSeconds > liveSeconds
        && time >= spareSeconds
        && spareSeconds - liveSeconds <= MAX_REPORT_INTERVAL_SECONDS) {
      saveLiveTrack();
    }
    if (time == liveSeconds || time == spareSeconds) {
      return false;
    }
    boolean hasBacklog = hasBacklog();
    long sinceSpare = time - spareSeconds;
    long gapEnd = hasBacklog ? spareSeconds : liveSeconds;
    long age = liveSeconds - time;
    short distance = (short) (odometer - live.odometer());
    isBackward = false;
    elapsedSeconds = time - liveSeconds;
    if (!hasBacklog
        && sinceSpare > 0
        && sinceSpare <= MAX_REPETITION_AGE_SECONDS
        && sinceSpare < Math.abs(elapsedSeconds)) {
      T resumed = spare;
      saveLiveTrack();
      live = resumed;
      elapsedSeconds = sinceSpare;
    } else if (elapsedSeconds > MAX_REPORT_INTERVAL_SECONDS) {
      saveLiveTrack();
    } else if (age > 0
        && age <= MAX_REPETITION_AGE_SECONDS
        && distance > 0
        && distance <= getMaxDistance(MAX_REPORT_INTERVAL_SECONDS)) {
      saveLiveTrack();
      elapsedSeconds = MAX_REPORT_INTERVAL_SECONDS;
    } else if (time > gapStartSeconds && time < gapEnd) {
      spare = hasBacklog ? spare : live;
      spareSeconds = time;
      isBackward = true;
      elapsedSeconds = hasBacklog ? gapEnd - time : 0;
      return true;
    } else if (age > 0) {
      if (age <= MAX_REPETITION_AGE_SECONDS
          || precedesLiveTrack(time, odometer)
          || (age <= MAX_RESEND_AGE_SECONDS && distance == 0 && differsFromLive)
          || (hasBacklog && sinceSpare > 0 && sinceSpare <= MAX_REPORT_INTERVAL_SECONDS)) {
        return false;
      }
      saveLiveTrack();
      elapsedSeconds = 0;
    }
    liveSeconds = time;
    return true;
  }

  boolean hasBacklog() {
    return spareSeconds != gapStartSeconds;
  }

  /** Returns the track of the last accepted report. */
  T getTrack() {
    return isBackward ? spare : live;
  }

  void setTrack(T track) {
    if (isBackward) {
      spare = track;
    } else {
      live = track;
    }
  }

  void closeGap() {
    spareSeconds = liveSeconds;
    gapStartSeconds = liveSeconds;
  }

  void saveLiveTrack() {
    spare = live;
    closeGap();
  }

  /** Writes the times, without the tracks. */
  void writeState(ByteBuffer state) {
    state.putInt((int) liveSeconds).putInt((int) spareSeconds).putInt((int) gapStartSeconds);
  }
}
