/*
 * Alerts on 4.5 hours of driving without a 45-minute break, on drowsy steering, and on a tracker
 * that stops reporting.
 *
 * The state is a sorted list of the spans of device time in which the vehicle drove or stood. So
 * reports may arrive in any order, and one with a wrong time only adds a span elsewhere.
 */
#include "attention.h"

#define DRIVING_LIMIT_SECONDS (270 * 60)
#define BREAK_SECONDS (45 * 60)

/* A report extends a span of its kind up to this distance. */
#define MAX_MERGE_SECONDS 60

/* A span's activity lasts until the next span, up to this distance. A longer silence is a rest. */
#define MAX_INTERVAL_SECONDS (16 * 60)

/* Reports with wrong times may cover up to half of a break. */
#define MAX_MISPLACED_SECONDS (BREAK_SECONDS / 2)
#define MAX_MISPLACED_METERS 50000

#define MAX_BACKLOG_SECONDS (8 * 3600)

/* Above the minimum count, a new span replaces one that is over RETENTION_SECONDS away. */
#define MIN_SPAN_COUNT 64
#define MAX_SPAN_COUNT 1024
#define RETENTION_SECONDS 86400

typedef struct {
  uint32_t start_seconds;
  uint32_t end_seconds;
  uint32_t start_meters; /* The odometer. */
  uint32_t end_meters;
  uint8_t is_driving;
  uint8_t is_in_sequence; /* The report that arrived before or after it has a time near its own. */
  uint16_t has_alerted;
} Span;

struct State {
  uint32_t newest_time_seconds;
  uint16_t silence_timeout_seconds;
  uint16_t drowsy_time_seconds;
  int64_t previous_time_seconds; /* Of the report that arrived last. */
  Span spans[MAX_SPAN_COUNT + 1]; /* Only the first span_count are saved. */
  int span_count;
};

#define HEADER_SIZE __builtin_offsetof(State, spans)

static void load_state(State *state) {
  int32_t size = pawl_state_size();
  __builtin_memset(state, 0, HEADER_SIZE);
  state->span_count = 0;
  if (size == DETECTOR_STATE_SIZE) {
    /* The state of an earlier version, which has no spans. */
    pawl_state_read(state, sizeof(uint64_t), __builtin_offsetof(State, previous_time_seconds));
  } else if (size > 0) {
    pawl_state_read(state, 0, size);
    state->span_count = (size - HEADER_SIZE) / sizeof(Span);
  }
}

static void save_state(const State *state) {
  int32_t size = HEADER_SIZE + state->span_count * sizeof(Span);
  pawl_state_resize(size);
  pawl_state_write(0, state, size);
}

/* Returns the index of the first span that does not end before `time`, or else span_count. */
static int find_span(const State *state, uint32_t time) {
  int index = state->span_count;
  while (index > 0 && state->spans[index - 1].end_seconds >= time) index--;
  return index;
}

/* Returns the seconds between span `index` and its predecessor, or the maximum if either is missing. */
static uint32_t get_gap_before(const State *state, int index) {
  if (index <= 0 || index >= state->span_count) return UINT32_MAX;
  return state->spans[index].start_seconds - state->spans[index - 1].end_seconds;
}

static bool is_single_report(const Span *span) {
  return span->start_seconds == span->end_seconds;
}

static bool has_neighbors_within(const State *state, int index, uint32_t seconds) {
  return get_gap_before(state, index) <= seconds && get_gap_before(state, index + 1) <= seconds;
}

/* A single report may have a wrong time. */
static bool is_time_confirmed(const State *state, int index) {
  const Span *span = &state->spans[index];
  if (!is_single_report(span) || (span->is_in_sequence && index + 1 < state->span_count)) return true;
  return has_neighbors_within(state, index, MAX_INTERVAL_SECONDS) &&
         (!span->is_driving || span[-1].is_driving || span[1].is_driving || span[-1].end_meters != span[1].start_meters);
}

/* A single report between frequent ones of a standing vehicle may have a wrong speed. */
static bool interrupts_break(const State *state, int index) {
  const Span *span = &state->spans[index];
  return span->is_driving && is_time_confirmed(state, index) &&
         !(is_single_report(span) && has_neighbors_within(state, index, MAX_MERGE_SECONDS));
}

static uint32_t get_driving_seconds(const State *state, int index) {
  const Span *span = &state->spans[index];
  if (!span->is_driving || !is_time_confirmed(state, index)) return 0;
  uint32_t gap = get_gap_before(state, index + 1);
  bool lasts_until_next = gap <= MAX_INTERVAL_SECONDS && is_time_confirmed(state, index + 1);
  return span->end_seconds - span->start_seconds + (lasts_until_next ? gap : 0);
}

/* Returns whether the odometer puts `span` elsewhere in the trip than between the other two. */
static bool is_misplaced(const State *state, const Span *earlier, const Span *span, const Span *later) {
  uint32_t meters = span->start_meters;
  uint32_t from_meters = earlier->end_meters;
  uint32_t to_meters = later->start_meters;
  if (from_meters > to_meters || (meters >= from_meters && meters <= to_meters)) return false;
  /* A reading outside the trip is a glitch of the odometer, not of the clock. */
  uint32_t min_meters = meters < from_meters ? meters : from_meters;
  uint32_t max_meters = meters > to_meters ? meters : to_meters;
  return min_meters >= state->spans[0].start_meters &&
         max_meters <= (int64_t)state->spans[state->span_count - 1].end_meters + MAX_MISPLACED_METERS;
}

/* Returns the driving seconds between two breaks if they have newly reached the limit, or 0. */
static uint32_t check_driving_limit(State *state, uint32_t time) {
  int current = find_span(state, time);
  if (current < state->span_count && state->spans[current].has_alerted) return 0;
  uint32_t total = 0;
  uint32_t misplaced_seconds = 0; /* Since last_drive. They count unless they are inside a break. */
  const Span *last_drive = &(Span){0};
  const Span *later = state->spans;
  const Span *last = &state->spans[state->span_count - 1];
  int first = 0;
  bool has_alerted = false;
  for (int index = 0; index < state->span_count; index++) {
    const Span *span = &state->spans[index];
    uint32_t seconds = get_driving_seconds(state, index);
    has_alerted |= span->has_alerted;
    while (later < last && later->end_seconds <= (int64_t)span->start_seconds + MAX_MISPLACED_SECONDS) later++;
    if (!interrupts_break(state, index)) {
      total += seconds;
    } else if (index > first && misplaced_seconds + seconds <= MAX_MISPLACED_SECONDS &&
               is_misplaced(state, last_drive, span, later)) {
      misplaced_seconds += seconds;
    } else {
      total += misplaced_seconds + seconds;
      misplaced_seconds = 0;
      last_drive = span;
    }
    if (span < last && span[1].start_seconds - last_drive->end_seconds < BREAK_SECONDS) continue;
    if (total >= DRIVING_LIMIT_SECONDS) {
      for (; first <= index; first++) state->spans[first].has_alerted = state->spans[first].is_driving;
      if (!has_alerted) return total;
    }
    first = index + 1;
    total = misplaced_seconds = 0;
    has_alerted = false;
  }
  return 0;
}

static void remove_span(State *state, int index) {
  __builtin_memmove(&state->spans[index], &state->spans[index + 1], (--state->span_count - index) * sizeof(Span));
}

static void mark_in_sequence(State *state, uint32_t time) {
  int index = find_span(state, time);
  if (index < state->span_count) state->spans[index].is_in_sequence = true;
}

/* Adds a report to the spans. Returns whether it continues one of them forward. */
static bool record_activity(State *state, uint32_t time, uint32_t meters, bool is_moving) {
  int index = find_span(state, time);
  Span *next = &state->spans[index];
  int64_t since_previous = index > 0 ? time - next[-1].end_seconds : UINT32_MAX;
  int64_t until_next = index < state->span_count ? (int64_t)next->start_seconds - time : UINT32_MAX;
  if (since_previous <= MAX_MERGE_SECONDS && next[-1].is_driving == is_moving) {
    next[-1].end_seconds = time;
    /* An odometer that passes the adjoining span's belongs to a report with a wrong time. */
    bool passes_next = until_next <= MAX_MERGE_SECONDS && next[-1].end_meters <= next->start_meters && meters > next->start_meters;
    if (!passes_next) next[-1].end_meters = meters;
    /* A span that adjoins one of its kind may have begun with wrong times, and so with their odometer. */
    if (get_gap_before(state, index - 1) <= MAX_MERGE_SECONDS && next[-2].is_driving == is_moving) {
      next[-1].start_meters = next[-2].end_meters;
    }
    /* A span that this report contradicts had wrong times. */
    if (until_next <= 0 && next->end_seconds == time) {
      remove_span(state, index);
    } else if (until_next <= 0) {
      next->start_seconds = time + 1;
    }
  } else if (until_next > 0 && until_next <= MAX_MERGE_SECONDS && next->is_driving == is_moving) {
    next->start_seconds = time;
    next->start_meters = meters;
  } else if (until_next > 0) {
    __builtin_memmove(next + 1, next, (state->span_count++ - index) * sizeof(Span));
    *next = (Span){time, time, meters, meters, is_moving, false, false};
  }
  return since_previous <= MAX_INTERVAL_SECONDS && since_previous < until_next;
}

static void drop_farthest_span(State *state, int64_t time) {
  int64_t first_distance = time - state->spans[0].end_seconds;
  int64_t last_distance = state->spans[state->span_count - 1].start_seconds - time;
  bool is_expired = first_distance > RETENTION_SECONDS || last_distance > RETENTION_SECONDS;
  if (state->span_count <= (is_expired ? MIN_SPAN_COUNT : MAX_SPAN_COUNT)) return;
  remove_span(state, first_distance >= last_distance ? 0 : state->span_count - 1);
}

void detect(State *state, const Report *report, Text *alert) {
  uint32_t time = report->device_time_seconds;
  int64_t interval = time - state->previous_time_seconds;
  bool is_in_sequence = state->span_count > 0 && interval != 0 && __builtin_llabs(interval) <= MAX_INTERVAL_SECONDS;
  bool continues_span = record_activity(state, time, report->odometer_meters, is_driving(report));
  if (is_in_sequence) {
    mark_in_sequence(state, state->previous_time_seconds);
    mark_in_sequence(state, time);
  }
  state->previous_time_seconds = time;
  drop_farthest_span(state, time);
  if (continues_span || time >= state->newest_time_seconds || state->newest_time_seconds - time >= MAX_BACKLOG_SECONDS) {
    state->newest_time_seconds = time;
    state->silence_timeout_seconds = report->silence_timeout_seconds;
  }
  restart_silence_timer(state->silence_timeout_seconds);

  uint32_t driving_seconds = check_driving_limit(state, time);
  if (driving_seconds > 0) {
    format_alert(alert, "driving_limit", time, "minutes", driving_seconds / 60);
  } else if (is_driving(report)) {
    check_steering(&state->drowsy_time_seconds, report, alert);
  }
}

void on_message(void) {
  Report report;
  read_report(&report);
  State state;
  load_state(&state);

  Text alert;
  alert.length = 0;
  detect(&state, &report, &alert);

  save_state(&state);
  if (alert.length > 0) pawl_emit(alert.bytes, alert.length);
}

/* Spans have a layout of their own, so a rollback passes none to a version that would misread them. */
int32_t state_version(void) { return 2; }

void on_upgrade(int32_t previous_state_version) {
  (void)previous_state_version;
  State state;
  load_state(&state);
  save_state(&state);
}

void on_timer(int32_t id) {
  (void)id;
  State state;
  load_state(&state);
  emit_silence_alert(state.newest_time_seconds, state.silence_timeout_seconds);
}
