/*
 * The benchmark's variant of detectors/driver_fatigue.c. Its workload leaves a detector 24 bytes of
 * state, so this one rounds driving time and breaks to slots of 7.5 minutes.
 *
 * Driving time is a bitmap of device-time slots, so the order of the reports does not matter. When
 * the device time jumps, the bitmap is saved, and it is restored if the time comes back.
 */
#include "attention.h"

#define SLOT_SECONDS 450
#define SLOT_COUNT 64
#define DRIVING_LIMIT_SLOTS 36
#define BREAK_SLOTS 6

struct State {
  uint64_t driving_slots; /* Bit N: the vehicle moved N slots before the newest report's slot. */
  uint32_t newest_time_seconds;
  uint16_t silence_timeout_seconds;
  uint16_t drowsy_time_seconds; /* The low bits of the last alert's time, to skip a repeated report. */
  uint64_t saved_driving_slots : 48;
  uint64_t saved_slot : 16; /* The low bits of the newest slot before the last jump. */
};

_Static_assert(sizeof(State) <= DETECTOR_STATE_SIZE, "State is too large");

/* Counts the driving slots next to `slot`, in the direction of `step`, up to the first break. */
static int count_driving_slots(uint64_t driving_slots, int slot, int step) {
  int driving_count = 0;
  int idle_count = 0;
  for (slot += step; slot >= 0 && slot < SLOT_COUNT && idle_count < BREAK_SLOTS; slot += step) {
    bool has_driven = driving_slots >> slot & 1;
    driving_count += has_driven;
    idle_count = has_driven ? 0 : idle_count + 1;
  }
  return driving_count;
}

/* Returns whether the idle `slot` is part of a break. */
static bool is_in_break(uint64_t driving_slots, int slot) {
  uint64_t break_mask = (1 << BREAK_SLOTS) - 1;
  for (int first = slot; first > slot - BREAK_SLOTS && first >= 0; first--) {
    if ((driving_slots >> first & break_mask) == 0) return true;
  }
  return false;
}

/* Marks a slot as driven. Returns the driving slots between breaks if this crossed the limit, or 0. */
static int record_driving(State *state, uint32_t time_seconds) {
  uint32_t slot = state->newest_time_seconds / SLOT_SECONDS - time_seconds / SLOT_SECONDS;
  if (slot >= SLOT_COUNT || state->driving_slots >> slot & 1) return 0;
  int older = count_driving_slots(state->driving_slots, slot, 1);
  int newer = count_driving_slots(state->driving_slots, slot, -1);
  int previous_total = !is_in_break(state->driving_slots, slot) ? older + newer : older > newer ? older : newer;
  state->driving_slots |= 1ull << slot;
  int total = older + 1 + newer;
  return previous_total < DRIVING_LIMIT_SLOTS && total >= DRIVING_LIMIT_SLOTS ? total : 0;
}

/* Returns a bitmap whose bit 0 is `slot_count` slots later than that of `driving_slots`. */
static uint64_t shift_slots(uint64_t driving_slots, int32_t slot_count) {
  if (__builtin_abs(slot_count) >= SLOT_COUNT) return 0;
  return slot_count >= 0 ? driving_slots << slot_count : driving_slots >> -slot_count;
}

/* Returns whether `slot` continues from before the last jump, or from before the first report. */
static bool is_return(const State *state, uint32_t slot) {
  bool is_new = state->saved_slot == 0 && state->driving_slots == 0;
  return is_new || (uint16_t)(slot - state->saved_slot) <= 1;
}

/* Moves the bitmap to `slot`, with what the saved one knows of that time, and saves it as it was. */
static void jump_to_slot(State *state, uint32_t newest_slot, uint32_t slot) {
  uint64_t driving_slots = state->driving_slots;
  state->driving_slots = shift_slots(driving_slots, slot - newest_slot) |
                         shift_slots(state->saved_driving_slots, (int16_t)(slot - state->saved_slot));
  /* Several wrong times in a row must not replace the real history with an empty one. */
  if (driving_slots == 0 && state->saved_driving_slots != 0) return;
  state->saved_driving_slots = driving_slots;
  state->saved_slot = newest_slot;
}

/* Makes `report` the newest one, unless it is part of a backlog. Returns true if its time jumped. */
static bool advance_time(State *state, const Report *report) {
  uint32_t time = report->device_time_seconds;
  uint32_t slot = time / SLOT_SECONDS;
  uint32_t newest_slot = state->newest_time_seconds / SLOT_SECONDS;
  int32_t elapsed_slots = slot - newest_slot;
  bool is_jump = elapsed_slots > 1 || (elapsed_slots < -1 && (elapsed_slots <= -SLOT_COUNT || is_return(state, slot)));
  if (is_jump) {
    jump_to_slot(state, newest_slot, slot);
  } else if (time < state->newest_time_seconds) {
    /* A backlog shows that the last jump was a real gap, so there is nothing to return to. */
    state->saved_driving_slots = 0;
    state->saved_slot = newest_slot;
    return false;
  } else if (elapsed_slots == 1) {
    state->driving_slots <<= 1;
    if (state->driving_slots == 0) state->saved_driving_slots = 0;
  }
  state->newest_time_seconds = time;
  state->silence_timeout_seconds = report->silence_timeout_seconds;
  return is_jump;
}

void detect(State *state, const Report *report, Text *alert) {
  uint32_t time = report->device_time_seconds;
  bool is_jump = advance_time(state, report);
  restart_silence_timer(state->silence_timeout_seconds);
  if (!is_driving(report)) return;
  /* If the time after a jump is right, the next report marks its slot. */
  int driving_slot_count = is_jump ? 0 : record_driving(state, time);
  if (driving_slot_count > 0) {
    format_alert(alert, "driving_limit", time, "minutes", driving_slot_count * SLOT_SECONDS / 60);
  } else {
    check_steering(&state->drowsy_time_seconds, report, alert);
  }
}

void on_timer(int32_t id) {
  (void)id;
  State state;
  pawl_state_read(&state, 0, sizeof state);
  emit_silence_alert(state.newest_time_seconds, state.silence_timeout_seconds);
}
