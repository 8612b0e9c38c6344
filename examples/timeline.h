/*
 * Orders a vehicle's reports by device time, without trusting any one of them.
 *
 * A detector keeps its state for two tracks. The live track follows the reports forward. At a gap
 * in device time, the spare track keeps a copy of it, and is then used in one of two ways:
 *
 *  - Reports that continue from the start of the gap show that the time after it was wrong, or are
 *    a backlog in its original order. The tracks change roles.
 *  - Other reports inside the gap are a backlog that arrives newest first. The spare track follows
 *    them backward.
 *
 * Define the type Track, the state of one track, before including this file.
 */
#ifndef TIMELINE_H
#define TIMELINE_H

#include <stdbool.h>
#include <stdint.h>

/* Reports that are further apart in device time have a gap between them. */
#define MAX_REPORT_INTERVAL_SECONDS 15

/* An old report is a repetition up to this age. Beyond it, the tracker's clock was set back. */
#define MAX_REPETITION_AGE_SECONDS 600

/* A change must show in this many consecutive reports of a track. A shorter one is a glitch. */
#define CONFIRMATION_COUNT 3

typedef struct {
  uint32_t live_seconds;
  uint32_t spare_seconds;
  uint32_t gap_start_seconds; /* Equal to spare_seconds until the spare track runs backward. */
} Timeline;

/* Where a report belongs. */
typedef struct {
  Track *track; /* Null for a report that is repeated, or too late to use. */
  bool is_backward;
  uint32_t elapsed_seconds; /* Since the track's last report, or 0 if this one starts the track. */
} Step;

static inline bool has_backlog(const Timeline *timeline) {
  return timeline->spare_seconds != timeline->gap_start_seconds;
}

static inline bool continues_spare_track(const Timeline *timeline, uint32_t time) {
  if (time < timeline->spare_seconds || has_backlog(timeline)) return false;
  uint32_t elapsed = time - timeline->spare_seconds;
  if (elapsed > MAX_REPETITION_AGE_SECONDS) return false;
  return time < timeline->live_seconds ? elapsed < timeline->live_seconds - time
                                       : elapsed < time - timeline->live_seconds;
}

/* A spare track that was ahead is stale once the live track reaches it: its time may have been wrong. */
static inline bool catches_up_with_spare_track(const Timeline *timeline, uint32_t time) {
  return timeline->spare_seconds > timeline->live_seconds && time >= timeline->spare_seconds &&
         timeline->spare_seconds - timeline->live_seconds <= MAX_REPORT_INTERVAL_SECONDS;
}

/* Makes the rest of the latest gap's backlog count as repetitions. */
static inline void close_gap(Timeline *timeline) {
  timeline->spare_seconds = timeline->gap_start_seconds = timeline->live_seconds;
}

static inline void save_live_track(Timeline *timeline, const Track *live, Track *spare) {
  *spare = *live;
  close_gap(timeline);
}

/* Places a report that is older than the live track's last one. */
static inline Step place_old_report(Timeline *timeline, Track *live, Track *spare, uint32_t time) {
  bool is_started = has_backlog(timeline);
  uint32_t gap_end = is_started ? timeline->spare_seconds : timeline->live_seconds;
  if (time > timeline->gap_start_seconds && time < gap_end) {
    if (!is_started) *spare = *live;
    timeline->spare_seconds = time;
    return (Step){spare, true, is_started ? gap_end - time : 0};
  }
  bool is_repetition = timeline->live_seconds - time <= MAX_REPETITION_AGE_SECONDS ||
                       (time > gap_end && time - gap_end <= MAX_REPORT_INTERVAL_SECONDS);
  if (is_repetition) return (Step){0};
  save_live_track(timeline, live, spare);
  timeline->live_seconds = time;
  return (Step){live, false, 0};
}

/* Advances the track to which the report of `time` belongs. A new track starts as a copy of `live`. */
static inline Step place_report(Timeline *timeline, Track *live, Track *spare, uint32_t time) {
  if (catches_up_with_spare_track(timeline, time)) save_live_track(timeline, live, spare);
  if (time == timeline->live_seconds || time == timeline->spare_seconds) return (Step){0};
  uint32_t previous_time = timeline->live_seconds;
  if (continues_spare_track(timeline, time)) {
    Track resumed = *spare;
    previous_time = timeline->spare_seconds;
    save_live_track(timeline, live, spare);
    *live = resumed;
  } else if (time < previous_time) {
    return place_old_report(timeline, live, spare, time);
  } else if (time - previous_time > MAX_REPORT_INTERVAL_SECONDS) {
    save_live_track(timeline, live, spare);
  }
  timeline->live_seconds = time;
  return (Step){live, false, time - previous_time};
}

#endif
