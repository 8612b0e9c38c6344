package dev.pawl.bench.workload;

import java.nio.ByteBuffer;

/** The model of {@code examples/timeline.h}, for tracks of the immutable type {@code T}. */
final class TimelineModel<T> {
  static final int MAX_REPORT_INTERVAL_SECONDS = 15;
  static final int CONFIRMATION_COUNT = 3;

  private static final int MAX_REPETITION_AGE_SECONDS = 600;

  T live;
  T spare;
  long liveSeconds;

  /** Whether the last report that {@link #placeReport} accepted belongs to {@link #spare}. */
  boolean isBackward;

  /** The time from that report to its track's previous one, or 0 if it started the track. */
  long elapsedSeconds;

  private long spareSeconds;
  private long gapStartSeconds;

  TimelineModel(T initialTrack) {
    live = initialTrack;
    spare = initialTrack;
  }

  /** Returns false if the report of {@code time} belongs to no track. */
  boolean placeReport(long time) {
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
    } else if (time > gapStartSeconds && time < gapEnd) {
      spare = hasBacklog ? spare : live;
      spareSeconds = time;
      isBackward = true;
      elapsedSeconds = hasBacklog ? gapEnd - time : 0;
      return true;
    } else if (elapsedSeconds < 0) {
      if (-elapsedSeconds <= MAX_REPETITION_AGE_SECONDS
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

  private void saveLiveTrack() {
    spare = live;
    closeGap();
  }

  /** Writes the times, without the tracks. */
  void writeState(ByteBuffer state) {
    state.putInt((int) liveSeconds).putInt((int) spareSeconds).putInt((int) gapStartSeconds);
  }
}
