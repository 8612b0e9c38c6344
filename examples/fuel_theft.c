/* Alerts when the tank loses more fuel than the distance and the time explain. README.md states the function. */
#include "report.h"

#define MICROLITERS_PER_LITER 1000000
#define THRESHOLD_MICROLITERS (10 * MICROLITERS_PER_LITER)
#define MAX_LEVEL_DECILITERS 20000
#define CONFIRMATION_COUNT 3

/* Normal use is at most 50 liters per 100 km, and 4 liters per hour. */
#define MICROLITERS_PER_METER 500
#define MICROLITERS_PER_SECOND 1111

#define MAX_STEP_SECONDS 300
#define MAX_PARKED_STEP_METERS 50
#define MIN_ZERO_SECONDS 60

/* The earlier layout has the odometer in these units, modulo 65,536. */
#define OLD_ODOMETER_UNIT_METERS 200

enum { FUEL_THEFT, FUEL_UNEXPLAINED, CLOCK_FAULT, ALERT_KIND_COUNT };

typedef struct {
  Entry previous;
  int64_t expected_microliters;        /* The least that the tank should hold. */
  int64_t parked_expected_microliters; /* The same, from only the last parked_count entries. */
  uint32_t zero_start_seconds;
  uint16_t levels[CONFIRMATION_COUNT]; /* Of the last level_count entries, in deciliters, newest first. */
  uint8_t level_count;
  uint8_t parked_count; /* Both counts stop at CONFIRMATION_COUNT. */
  bool is_zero;
  Alert alerts[ALERT_KIND_COUNT];
} Summary;

#include "detector.h"

static const AlertKind ALERT_KINDS[] = {
    {"fuel_theft", "missing_liters"}, {"fuel_unexplained", "missing_liters"}, {"clock_fault", "odometer_meters"}};

static int64_t get_min(int64_t left, int64_t right) { return left < right ? left : right; }
static int64_t get_max(int64_t left, int64_t right) { return left > right ? left : right; }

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

/* A sensor that drops out reads 0, so that level counts only once it has lasted. */
static bool accept_level(Summary *summary, const Entry *entry) {
  if (!summary->is_zero) summary->zero_start_seconds = entry->time;
  summary->is_zero = entry->measurement == 0;
  return !summary->is_zero || entry->time - summary->zero_start_seconds >= MIN_ZERO_SECONDS;
}

static bool is_parked(const Entry *entry) {
  return entry->speed_kph < MIN_DRIVING_SPEED_KPH && entry->measurement > 0;
}

/* Subtracts the normal use of `meters`, and of the time since the previous entry. */
static void subtract_use(Summary *summary, const Entry *entry, int64_t meters) {
  /* A longer step earns no more idling, so that a clock which jumps ahead explains no loss. */
  int64_t seconds = get_min(entry->time - summary->previous.time, MAX_STEP_SECONDS);
  int64_t used = meters * MICROLITERS_PER_METER + seconds * MICROLITERS_PER_SECOND;
  summary->expected_microliters = get_max(summary->expected_microliters - used, 0);
  summary->parked_expected_microliters = get_max(summary->parked_expected_microliters - used, 0);
}

/* Subtracts the normal use since a converted state, whose previous entry has only a time and an old odometer. */
static void apply_first_step(Summary *summary, const Entry *entry) {
  /* The conversion of release 0.3.0 kept neither. */
  if (summary->previous.time == 0) summary->expected_microliters = 0;
  uint16_t unit_count =
      entry->odometer_meters / OLD_ODOMETER_UNIT_METERS - summary->previous.odometer_meters / OLD_ODOMETER_UNIT_METERS;
  subtract_use(summary, entry, (unit_count + 1) * OLD_ODOMETER_UNIT_METERS);
}

/* Subtracts the normal use since the previous entry. Returns whether the vehicle was parked throughout. */
static bool apply_step(Summary *summary, const Entry *entry) {
  const Entry *previous = &summary->previous;
  bool is_fault = is_clock_fault(previous, entry);
  summary->alerts[CLOCK_FAULT] = (Alert){is_fault, entry->odometer_meters};
  int64_t seconds = entry->time - previous->time;
  int64_t meters = is_fault ? 0 : entry->odometer_meters - previous->odometer_meters;
  subtract_use(summary, entry, meters);
  return !is_fault && seconds <= MAX_STEP_SECONDS && meters <= MAX_PARKED_STEP_METERS && is_parked(previous) &&
         is_parked(entry);
}

static void compare_levels(Summary *summary) {
  int64_t lowest = INT64_MAX;
  int64_t highest = 0;
  for (int index = 0; index < CONFIRMATION_COUNT; index++) {
    int64_t microliters = summary->levels[index] * (MICROLITERS_PER_LITER / 10ll);
    lowest = get_min(lowest, microliters);
    highest = get_max(highest, microliters);
  }
  bool is_theft = summary->parked_expected_microliters - highest >= THRESHOLD_MICROLITERS;
  int64_t missing = (is_theft ? summary->parked_expected_microliters : summary->expected_microliters) - highest;
  if (missing >= THRESHOLD_MICROLITERS) {
    summary->alerts[is_theft ? FUEL_THEFT : FUEL_UNEXPLAINED] = (Alert){true, missing / MICROLITERS_PER_LITER};
    summary->expected_microliters = summary->parked_expected_microliters = 0;
  }
  summary->expected_microliters = get_max(summary->expected_microliters, lowest);
  if (summary->parked_count == CONFIRMATION_COUNT) {
    summary->parked_expected_microliters = get_max(summary->parked_expected_microliters, lowest);
  }
}

/* An entry's measurement is its level, in deciliters. */
static void apply_entry(Summary *summary, const Entry *entry) {
  __builtin_memset(summary->alerts, 0, sizeof summary->alerts);
  if (!accept_level(summary, entry)) return;
  if (summary->level_count == 0) apply_first_step(summary, entry);
  if (summary->level_count == 0 || !apply_step(summary, entry)) {
    summary->parked_count = 0;
    summary->parked_expected_microliters = 0;
  }
  summary->previous = *entry;
  summary->parked_count += summary->parked_count < CONFIRMATION_COUNT;
  summary->level_count += summary->level_count < CONFIRMATION_COUNT;
  for (int index = CONFIRMATION_COUNT - 1; index > 0; index--) summary->levels[index] = summary->levels[index - 1];
  summary->levels[0] = entry->measurement;
  if (summary->level_count == CONFIRMATION_COUNT) compare_levels(summary);
}

void on_message(void) {
  Report report;
  read_report(&report);
  Entry entry = create_entry(&report, get_median_level(&report));
  Window window;
  if (entry.measurement <= MAX_LEVEL_DECILITERS) add_entry(&window, &entry);
}

int32_t state_version(void) { return 2; }

void on_upgrade(int32_t previous_state_version) {
  (void)previous_state_version;
  struct {
    uint32_t time;
    uint32_t unused[2];
    uint16_t expected_deciliters;
    uint16_t odometer;
  } old;
  read_old_state(&old, sizeof old);
  Summary summary = {.previous = {.time = old.time, .odometer_meters = old.odometer * OLD_ODOMETER_UNIT_METERS},
                     .expected_microliters = old.expected_deciliters * (MICROLITERS_PER_LITER / 10ll)};
  finish_upgrade(&summary, old.time);
}
