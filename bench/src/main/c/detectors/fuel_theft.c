/*
 * Alerts when the tank loses more fuel than the distance and the time explain.
 *
 * Each reading is compared with the level that is expected after normal use. Only a difference that
 * several consecutive readings show is a refill or a theft. A backlog is checked too, because a
 * refill can hide a theft inside a gap.
 */
#include "detector.h"

#define THRESHOLD_LITERS 10
#define MAX_LEVEL_DECILITERS 20000

/* Normal use is at most a deciliter per odometer unit (50 liters per 100 km), and 4 liters per hour. */
#define IDLE_SECONDS_PER_DECILITER 90

/* Levels of 0 that confirm a loss are this far apart, so that three of them span a minute. */
#define ZERO_LEVEL_INTERVAL_SECONDS 30

/* A vehicle with this speed on both sides of a gap was not parked throughout it. */
#define MIN_CRUISING_SPEED_KPH 20

typedef struct {
  int16_t expected_deciliters;
  uint16_t odometer;
  int16_t change_liters : 12; /* The smallest difference of the last change_count readings. */
  uint16_t was_cruising : 1;
  uint16_t change_count : 2;
  uint16_t has_odometer_jump : 1; /* Those readings follow a distance that their time cannot explain. */
} Track;

#include "timeline.h"

struct State {
  Timeline timeline;
  Track live;
  Track spare;
};

_Static_assert(sizeof(State) <= DETECTOR_STATE_SIZE, "State is too large");

/* Returns the median of the samples, which filters out the spikes of sloshing fuel. */
static uint16_t get_median_level(const Report *report) {
  uint16_t sorted[FUEL_SAMPLE_COUNT];
  for (int count = 0; count < FUEL_SAMPLE_COUNT; count++) {
    uint16_t sample = report->fuel_deciliters[count];
    int index = count;
    for (; index > 0 && sorted[index - 1] > sample; index--) sorted[index] = sorted[index - 1];
    sorted[index] = sample;
  }
  return sorted[FUEL_SAMPLE_COUNT / 2];
}

/* A sensor that drops out reads 0 or its maximum. A level of 0 that lasts is believed. */
static bool is_valid_level(const State *state, uint32_t time, int32_t level) {
  if (level > 0) return level <= MAX_LEVEL_DECILITERS;
  int64_t elapsed = (int64_t)time - state->timeline.live_seconds;
  return state->live.change_count > 0 ? elapsed >= ZERO_LEVEL_INTERVAL_SECONDS : elapsed > MAX_REPORT_INTERVAL_SECONDS;
}

/*
 * Returns whether the spare track is ahead in time but not in distance. Its time was then wrong, and
 * its level is older than the live track's, so the report of `time` must not resume it.
 */
static bool is_spare_track_stale(const State *state, uint32_t time) {
  const Timeline *timeline = &state->timeline;
  return timeline->spare_seconds > timeline->live_seconds && time > timeline->spare_seconds &&
         time - timeline->live_seconds <= MAX_RESEND_AGE_SECONDS && state->live.expected_deciliters > 0 &&
         (int16_t)(state->spare.odometer - state->live.odometer) <= 0;
}

/* Lowers the expected level by the most that the vehicle can have used since the last report. */
static void subtract_normal_use(Step step, const Report *report, int32_t level) {
  Track *track = step.track;
  uint16_t odometer = get_odometer(report);
  uint16_t driven = step.is_backward ? track->odometer - odometer : odometer - track->odometer;
  bool was_zero = track->odometer == 0;
  track->odometer = odometer;
  /* An odometer that was reset, rolled over or spiked shows more than the maximum speed allows. */
  uint32_t max_driven = get_max_distance(step.elapsed_seconds);
  bool is_cruising = report->speed_kph >= MIN_CRUISING_SPEED_KPH && is_driving(report);
  if (driven > max_driven) {
    /* So does a correct one after a time that was ahead. Unlike a spike, it does not go back. */
    bool is_forward = (int16_t)driven > 0 && driven <= report->odometer_meters / ODOMETER_UNIT_METERS;
    bool has_loss = track->change_count > 0 && track->change_liters < 0;
    bool explains_level = track->expected_deciliters - driven - level < THRESHOLD_LITERS * 10;
    /* A jump from 0 is the end of a sensor dropout, not a distance. */
    track->has_odometer_jump = is_forward && !was_zero && !has_loss && explains_level;
    driven = (uint16_t)max_driven;
  } else if (driven == 0 && step.elapsed_seconds > MAX_REPORT_INTERVAL_SECONDS) {
    /* The odometer is stuck or has dropped out, so the distance in this gap is unknown. */
    bool is_dropout = report->odometer_meters == 0 && step.elapsed_seconds > MAX_REPETITION_AGE_SECONDS;
    if (is_dropout || (is_cruising && track->was_cruising)) driven = max_driven < UINT16_MAX ? max_driven : UINT16_MAX;
  }
  track->was_cruising = is_cruising;

  uint32_t end_time = report->device_time_seconds + (step.is_backward ? step.elapsed_seconds : 0);
  uint32_t start_time = end_time - step.elapsed_seconds;
  int32_t idled = end_time / IDLE_SECONDS_PER_DECILITER - start_time / IDLE_SECONDS_PER_DECILITER;
  int32_t expected = track->expected_deciliters - driven - idled;
  track->expected_deciliters = expected > 0 ? expected : 0;
}

/* Returns the change in liters that `level` confirms, or 0 if there is none or distance may explain it. */
static int32_t apply_level(Track *track, int32_t level, bool is_parked) {
  int32_t difference = level - track->expected_deciliters;
  int32_t liters = difference / 10;
  if (__builtin_abs(liters) < THRESHOLD_LITERS) {
    /* A moving average follows the noise. A siphon is slow, so losses add up while parked. */
    if (difference > 0 || !is_parked) track->expected_deciliters += difference / 4;
    track->change_count = 0;
    track->has_odometer_jump = false;
    return 0;
  }
  if ((liters < 0) != (track->change_liters < 0)) track->change_count = 0;
  if (track->change_count == 0 || __builtin_abs(liters) < __builtin_abs(track->change_liters)) {
    track->change_liters = liters;
  }
  if (++track->change_count < CONFIRMATION_COUNT) return 0;
  track->change_count = 0;
  track->expected_deciliters += track->change_liters * 10;
  int32_t change_liters = track->has_odometer_jump ? 0 : track->change_liters;
  track->has_odometer_jump = false;
  return change_liters;
}

void detect(State *state, const Report *report, Text *alert) {
  uint32_t time = report->device_time_seconds;
  int32_t level = get_median_level(report);
  if (!is_valid_level(state, time, level)) return;
  if (is_spare_track_stale(state, time)) save_live_track(&state->timeline, &state->live, &state->spare);
  /* An old report with more fuel than the tank has now is from before a theft. */
  int32_t expected = state->live.expected_deciliters;
  bool has_more_fuel = expected > 0 && level - expected >= THRESHOLD_LITERS * 10;
  Step step = place_report(&state->timeline, &state->live, &state->spare, report, has_more_fuel);
  if (!step.track) return;
  if (step.elapsed_seconds == 0) *step.track = (Track){0};

  /* Backward in time, the empty part of the tank shrinks as the level does forward. */
  if (step.is_backward) level = MAX_LEVEL_DECILITERS - level;
  subtract_normal_use(step, report, level);
  int32_t change_liters = apply_level(step.track, level, report->speed_kph < MIN_DRIVING_SPEED_KPH);
  if (change_liters >= 0) return;
  format_alert(alert, "fuel_theft", time, "missing_liters", -change_liters);

  /* The other track may be about to confirm the same theft, so it starts again. */
  if (step.is_backward) {
    state->live = (Track){.odometer = state->live.odometer};
  } else {
    state->spare = (Track){0};
    close_gap(&state->timeline);
  }
}
