/*
 * Alerts on 4.5 hours of driving without a 45-minute break, on drowsy steering, and on a tracker
 * that stops reporting. README.md states the function.
 */
#include "report.h"

#define DRIVING_LIMIT_SECONDS (270 * 60)
#define BREAK_SECONDS (45 * 60)
#define MAX_STEP_SECONDS (16 * 60)

/* A drowsy driver holds the wheel still while the vehicle drifts, then corrects sharply. */
#define MIN_STILL_SAMPLES 8
#define MIN_CORRECTION_DEGREES 20

#define SILENCE_TIMER_ID 1

enum { CLOCK_FAULT, DRIVING_UNMEASURED, DRIVING_LIMIT, DRIVING_LIMIT_UNCERTAIN, DROWSY_STEERING, ALERT_KIND_COUNT };

typedef struct {
  Entry previous;
  uint32_t driving_seconds;    /* Since the last break. */
  uint32_t last_drive_seconds; /* The time of the last moving entry of a driving step. */
  bool has_previous;
  bool is_uncertain; /* A step since the last break was a fault, or unmeasured. */
  Alert alerts[ALERT_KIND_COUNT];
} Summary;

#include "detector.h"

static const AlertKind ALERT_KINDS[] = {{"clock_fault", "odometer_meters"},
                                        {"driving_unmeasured", "minutes"},
                                        {"driving_limit", "minutes"},
                                        {"driving_limit_uncertain", "minutes"},
                                        {"drowsy_steering", "correction_degrees"}};

/* Returns the first sharp correction that follows a still wheel, in degrees, or 0. */
static int find_drowsy_correction(const Report *report) {
  int last_movement_index = 0;
  for (int index = 1; index < STEERING_SAMPLE_COUNT; index++) {
    int change = __builtin_abs(report->steering_degrees[index] - report->steering_degrees[index - 1]);
    if (change <= 1) continue;
    if (change >= MIN_CORRECTION_DEGREES && index - last_movement_index > MIN_STILL_SAMPLES) return change;
    last_movement_index = index;
  }
  return 0;
}

static void apply_driving_step(Summary *summary, const Entry *previous, const Entry *entry) {
  if (previous->time - summary->last_drive_seconds >= BREAK_SECONDS) {
    summary->driving_seconds = 0;
    summary->is_uncertain = false;
  }
  bool was_below_limit = summary->driving_seconds < DRIVING_LIMIT_SECONDS;
  summary->driving_seconds += entry->time - previous->time;
  summary->last_drive_seconds = is_moving(entry) ? entry->time : previous->time;
  summary->alerts[summary->is_uncertain ? DRIVING_LIMIT_UNCERTAIN : DRIVING_LIMIT] =
      (Alert){was_below_limit && summary->driving_seconds >= DRIVING_LIMIT_SECONDS, summary->driving_seconds / 60};
}

static void apply_step(Summary *summary, const Entry *previous, const Entry *entry) {
  uint32_t seconds = entry->time - previous->time;
  uint32_t meters = entry->odometer_meters - previous->odometer_meters;
  bool has_advanced = meters > ODOMETER_RESOLUTION_METERS;
  bool is_unmeasured = seconds > MAX_STEP_SECONDS ? is_moving(previous) || has_advanced
                                                  : has_advanced && !is_moving(previous) && !is_moving(entry);
  if (is_clock_fault(previous, entry)) {
    summary->alerts[CLOCK_FAULT] = (Alert){true, entry->odometer_meters};
    summary->is_uncertain = true;
  } else if (is_unmeasured) {
    summary->alerts[DRIVING_UNMEASURED] = (Alert){true, seconds / 60};
    summary->is_uncertain = true;
  } else if (is_moving(previous) && (is_moving(entry) || meters > 0)) {
    apply_driving_step(summary, previous, entry);
  }
}

/* An entry's measurement is its drowsy correction, in degrees. */
static void apply_entry(Summary *summary, const Entry *entry) {
  __builtin_memset(summary->alerts, 0, sizeof summary->alerts);
  if (summary->has_previous) apply_step(summary, &summary->previous, entry);
  summary->previous = *entry;
  summary->has_previous = true;
  summary->alerts[DROWSY_STEERING] = (Alert){is_moving(entry) && entry->measurement > 0, entry->measurement};
}

static const Entry *get_newest_entry(Window *window) {
  return window->count > 0 ? get_entry(window, window->count - 1) : &window->summary.previous;
}

void on_message(void) {
  Report report;
  read_report(&report);
  Entry entry = create_entry(&report, find_drowsy_correction(&report));
  Window window;
  add_entry(&window, &entry);

  /* Silence is measured on the server's clock: any report shows that the tracker is online. */
  uint16_t timeout_seconds = get_newest_entry(&window)->silence_timeout_seconds;
  if (timeout_seconds > 0) {
    pawl_timer_set(SILENCE_TIMER_ID, pawl_now_millis() + timeout_seconds * 1000ll);
  } else {
    pawl_timer_cancel(SILENCE_TIMER_ID);
  }
}

void on_timer(int32_t id) {
  (void)id;
  Window window;
  load_window(&window);
  const Entry *newest = get_newest_entry(&window);
  emit_alert(&(AlertKind){"tracker_silent", "silent_seconds"}, newest->time, newest->silence_timeout_seconds, false);
}

/* Pawl 0.2.0 numbered this module's earlier layout 1 or 2, depending on the binary that it replaced. */
int32_t state_version(void) { return 3; }
int32_t oldest_state_version(void) { return 1; }

/* The earlier layout has a header, and then the sorted spans of time in which the vehicle drove or stood. */
void on_upgrade(int32_t previous_state_version) {
  (void)previous_state_version;
  struct {
    uint32_t time;
    uint16_t silence_timeout_seconds;
    uint16_t unused[5];
  } old;
  struct {
    uint32_t start_seconds;
    uint32_t end_seconds;
    uint32_t unused[2];
    bool is_driving;
    uint16_t has_alerted;
  } span;
  read_old_state(&old, sizeof old);
  /* The state of 0.1.0 has 24 bytes, with the same header at offset 8, and no spans. */
  if (pawl_state_size() == 24) pawl_state_read(&old, 8, sizeof old);

  Summary summary = {.previous = {.time = old.time, .silence_timeout_seconds = old.silence_timeout_seconds}};
  bool was_driving = false;
  bool has_alerted = false;
  for (int32_t offset = sizeof old; offset + (int32_t)sizeof span <= pawl_state_size(); offset += sizeof span) {
    pawl_state_read(&span, offset, sizeof span);
    if (span.start_seconds > old.time) break;
    uint32_t gap_seconds = span.start_seconds - summary.last_drive_seconds;
    if (was_driving && gap_seconds <= MAX_STEP_SECONDS) summary.driving_seconds += gap_seconds;
    was_driving = span.is_driving;
    if (!span.is_driving) continue;
    if (gap_seconds >= BREAK_SECONDS) summary.driving_seconds = has_alerted = 0;
    has_alerted |= span.has_alerted;
    summary.driving_seconds += span.end_seconds - span.start_seconds;
    summary.last_drive_seconds = span.end_seconds;
  }
  /* The limit is reported once, by either version. */
  if (has_alerted || summary.driving_seconds >= DRIVING_LIMIT_SECONDS) {
    summary.driving_seconds = DRIVING_LIMIT_SECONDS - !has_alerted;
  }
  summary.is_uncertain = true;
  finish_upgrade(&summary, old.time);
}
