/*
 * Alerts when the tank loses more fuel than the distance and the time explain.
 *
 * After a gap in device time, the readings on both sides are compared at once. If they look normal,
 * the backlog is checked as it arrives, because a refill can hide a theft.
 */
#include "detector.h"

#define THEFT_THRESHOLD_DECILITERS 100
/* Upper bounds on normal use: 50 liters per 100 km, and 4 liters per hour when idling. */
#define DECILITERS_PER_KILOMETER 5
#define IDLE_SECONDS_PER_DECILITER 90

typedef struct {
  uint32_t time_seconds;
  uint16_t fuel_deciliters;
  uint16_t odometer_hectometers; /* Wraps; only differences are used. */
} Reading;

struct State {
  Reading newest;
  /* The interval that no report has covered yet. Empty when gap_end.time_seconds is 0. */
  Reading gap_start;
  Reading gap_end;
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

/* Writes an alert and returns true if fuel was stolen between two readings. */
static bool check_interval(const Reading *earlier, const Reading *later, Text *alert) {
  uint16_t hectometers = later->odometer_hectometers - earlier->odometer_hectometers;
  uint32_t seconds = later->time_seconds - earlier->time_seconds;
  int32_t burned = hectometers * DECILITERS_PER_KILOMETER / 10 + seconds / IDLE_SECONDS_PER_DECILITER;
  int32_t missing = earlier->fuel_deciliters - later->fuel_deciliters - burned;
  if (missing < THEFT_THRESHOLD_DECILITERS) return false;
  format_alert(alert, "fuel_theft", later->time_seconds, "missing_liters", missing / 10);
  return true;
}

void detect(State *state, const Report *report, Text *alert) {
  uint32_t time = report->device_time_seconds;
  Reading reading = {time, get_median_level(report), (uint16_t)(report->odometer_meters / 100)};
  if (time > state->newest.time_seconds) {
    bool is_theft = check_interval(&state->newest, &reading, alert);
    if (!is_theft && time - state->newest.time_seconds > MAX_REPORT_INTERVAL_SECONDS) {
      state->gap_start = state->newest;
      state->gap_end = reading;
    }
    state->newest = reading;
  } else if (time > state->gap_start.time_seconds && time < state->gap_end.time_seconds) {
    bool is_theft = check_interval(&reading, &state->gap_end, alert) ||
                    check_interval(&state->gap_start, &reading, alert);
    state->gap_end = is_theft ? (Reading){0} : reading;
  }
}
