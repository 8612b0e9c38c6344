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
 * Any other old report is a repetition, or shows that the clock was set back. The odometer tells
 * them apart: it is behind the live track's in a repetition.
 *
 * Define the type Track, the state of one track, before including this file. The detector keeps its
 * field `odometer` at get_odometer() of the track's last report.
 */
#ifndef TIMELINE_H
#define TIMELINE_H

#include <stdbool.h>
#include <stdint.h>

#include "detector.h"

/* Reports that are further apart in device time have a gap between them. */
#define MAX_REPORT_INTERVAL_SECONDS 15

/* An old report is a repetition up to this age, unless its odometer continues the live track. */
#define MAX_REPETITION_AGE_SECONDS 600

/* The age up to which odometers are compared. Their 16-bit difference covers 6,500 km. */
#define MAX_RESEND_AGE_SECONDS (3 * 86400)

#define ODOMETER_UNIT_METERS 200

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

/* Returns the odometer in units of ODOMETER_UNIT_METERS. It wraps, so only differences are used. */
static inline uint16_t get_odometer(const Report *report) {
  return (uint16_t)(report->odometer_meters / ODOMETER_UNIT_METERS);
}

/* Returns the most that get_odometer() can advance in `seconds`. */
static inline uint32_t get_max_distance(uint32_t seconds) {
  return 1 + (uint64_t)seconds * MAX_SPEED_KPH * 1000 / (3600 * ODOMETER_UNIT_METERS);
}

/* Returns whether both the time and the odometer of `report` precede those of the live track. */
static inline bool precedes_live_track(const Timeline *timeline, const Track *live, const Report *report) {
  if (report->device_time_seconds >= timeline->live_seconds) return false;
  uint32_t age = timeline->live_seconds - report->device_time_seconds;
  int16_t distance = live->odometer - get_odometer(report);
  return age <= MAX_RESEND_AGE_SECONDS && distance > 0 && (uint32_t)distance <= get_max_distance(age);
}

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
static inline Step place_old_report(
    Timeline *timeline, Track *live, Track *spare, const Report *report, bool differs_from_live) {
  uint32_t time = report->device_time_seconds;
  uint32_t age = timeline->live_seconds - time;
  uint16_t distance = get_odometer(report) - live->odometer;
  if (age <= MAX_REPETITION_AGE_SECONDS && distance > 0 && distance <= get_max_distance(MAX_REPORT_INTERVAL_SECONDS)) {
    /* The vehicle has moved on, so this is the next report, from a clock that was set back. */
    save_live_track(timeline, live, spare);
    timeline->live_seconds = time;
    return (Step){live, false, MAX_REPORT_INTERVAL_SECONDS};
  }
  bool is_started = has_backlog(timeline);
  uint32_t gap_end = is_started ? timeline->spare_seconds : timeline->live_seconds;
  if (time > timeline->gap_start_seconds && time < gap_end) {
    if (!is_started) *spare = *live;
    timeline->spare_seconds = time;
    return (Step){spare, true, is_started ? gap_end - time : 0};
  }
  bool is_repetition = age <= MAX_REPETITION_AGE_SECONDS || precedes_live_track(timeline, live, report) ||
                       (age <= MAX_RESEND_AGE_SECONDS && distance == 0 && differs_from_live) ||
                       (time > gap_end && time - gap_end <= MAX_REPORT_INTERVAL_SECONDS);
  if (is_repetition) return (Step){0};
  save_live_track(timeline, live, spare);
  timeline->live_seconds = time;
  return (Step){live, false, 0};
}

/*
 * Advances the track to which `report` belongs. A new track starts as a copy of `live`.
 * `differs_from_live` marks an old report as a repetition when the odometer has not moved.
 */
static inline Step place_report(
    Timeline *timeline, Track *live, Track *spare, const Report *report, bool differs_from_live) {
  uint32_t time = report->device_time_seconds;
  uint32_t previous_time = timeline->live_seconds;
  if (time > previous_time && time - previous_time <= MAX_REPORT_INTERVAL_SECONDS &&
      timeline->spare_seconds <= previous_time) {
    timeline->live_seconds = time;
    return (Step){live, false, time - previous_time};
  }
  if (catches_up_with_spare_track(timeline, time)) save_live_track(timeline, live, spare);
  if (time == timeline->live_seconds || time == timeline->spare_seconds) return (Step){0};
  if (continues_spare_track(timeline, time)) {
    Track resumed = *spare;
    previous_time = timeline->spare_seconds;
    save_live_track(timeline, live, spare);
    *live = resumed;
  } else if (time < previous_time) {
    return place_old_report(timeline, live, spare, report, differs_from_live);
  } else if (time - previous_time > MAX_REPORT_INTERVAL_SECONDS) {
    save_live_track(timeline, live, spare);
  }
  timeline->live_seconds = time;
  return (Step){live, false, time - previous_time};
}

#endif
