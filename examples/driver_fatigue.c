/*
 * Alerts on 4.5 hours of driving without a 45-minute break, on drowsy steering, and on a tracker
 * that stops reporting.
 *
 * Driving time is a bitmap of device-time slots, so the order of the reports does not matter.
 */
#include "detector.h"

#define SLOT_SECONDS 450
#define SLOT_COUNT 64
#define DRIVING_LIMIT_SLOTS 36
#define BREAK_SLOTS 6
#define MIN_DRIVING_SPEED_KPH 5

/* A drowsy driver holds the wheel still while the vehicle drifts, then corrects sharply. */
#define MIN_STILL_SAMPLES 8
#define MIN_CORRECTION_DEGREES 20

#define SILENCE_TIMER_ID 1

struct State {
  uint64_t driving_slots; /* Bit N: the vehicle moved N slots before the newest report's slot. */
  uint32_t newest_time_seconds;
  uint32_t silence_timeout_seconds;
};

_Static_assert(sizeof(State) <= DETECTOR_STATE_SIZE, "State is too large");

/* Counts the driving slots next to `slot`, in the direction of `step`, up to the first break. */
static int count_driving_slots(uint64_t driving_slots, int slot, int step) {
  int driving_count = 0;
  int idle_count = 0;
  for (slot += step; slot >= 0 && slot < SLOT_COUNT && idle_count < BREAK_SLOTS; slot += step) {
    bool is_driving = driving_slots >> slot & 1;
    driving_count += is_driving;
    idle_count = is_driving ? 0 : idle_count + 1;
  }
  return driving_count;
}

/* Marks a slot as driven. Returns the driving slots between breaks if this crossed the limit, or 0. */
static int record_driving(State *state, uint32_t time_seconds) {
  uint32_t slot = state->newest_time_seconds / SLOT_SECONDS - time_seconds / SLOT_SECONDS;
  if (slot >= SLOT_COUNT || state->driving_slots >> slot & 1) return 0;
  state->driving_slots |= 1ull << slot;
  int older = count_driving_slots(state->driving_slots, slot, 1);
  int newer = count_driving_slots(state->driving_slots, slot, -1);
  int total = older + 1 + newer;
  bool was_within_limit = older < DRIVING_LIMIT_SLOTS && newer < DRIVING_LIMIT_SLOTS;
  return was_within_limit && total >= DRIVING_LIMIT_SLOTS ? total : 0;
}

/* Returns the first sharp correction that follows a still wheel, in degrees, or 0. */
static int find_drowsy_correction(const Report *report) {
  int last_movement_index = 0;
#pragma clang loop unroll(full)
  for (int index = 1; index < STEERING_SAMPLE_COUNT; index++) {
    int change = __builtin_abs(report->steering_degrees[index] - report->steering_degrees[index - 1]);
    if (change <= 1) continue;
    if (change >= MIN_CORRECTION_DEGREES && index - last_movement_index > MIN_STILL_SAMPLES) return change;
    last_movement_index = index;
  }
  return 0;
}

static void advance_time(State *state, const Report *report) {
  uint32_t time = report->device_time_seconds;
  uint32_t elapsed_slots = time / SLOT_SECONDS - state->newest_time_seconds / SLOT_SECONDS;
  state->driving_slots = elapsed_slots < SLOT_COUNT ? state->driving_slots << elapsed_slots : 0;
  state->newest_time_seconds = time;
  state->silence_timeout_seconds = report->silence_timeout_seconds;
}

void detect(State *state, const Report *report, Text *alert) {
  uint32_t time = report->device_time_seconds;
  if (time > state->newest_time_seconds) advance_time(state, report);

  /* Silence is measured on the server's clock: any report shows that the tracker is online. */
  if (state->silence_timeout_seconds > 0) {
    pawl_timer_set(SILENCE_TIMER_ID, pawl_now_millis() + state->silence_timeout_seconds * 1000ll);
  } else {
    pawl_timer_cancel(SILENCE_TIMER_ID);
  }

  if (report->speed_kph < MIN_DRIVING_SPEED_KPH) return;
  int driving_slot_count = record_driving(state, time);
  int correction_degrees = find_drowsy_correction(report);
  if (driving_slot_count > 0) {
    format_alert(alert, "driving_limit", time, "minutes", driving_slot_count * SLOT_SECONDS / 60);
  } else if (correction_degrees > 0) {
    format_alert(alert, "drowsy_steering", time, "correction_degrees", correction_degrees);
  }
}

void on_timer(int32_t id) {
  (void)id;
  State state;
  pawl_state_read(&state, 0, sizeof state);
  Text alert;
  alert.length = 0;
  format_alert(&alert, "tracker_silent", state.newest_time_seconds, "silent_seconds",
               state.silence_timeout_seconds);
  pawl_emit(alert.bytes, alert.length);
}
