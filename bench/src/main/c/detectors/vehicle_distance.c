/*
 * Counts each vehicle's rows and adds up the distance between their positions.
 *
 * The payload is a flat JSON object: what `pawl send --key-field` makes of a CSV row. "latitude" and
 * "longitude" are decimal degrees, as strings or numbers. Rows are ordered by "timestamp" if they
 * have one, and otherwise by arrival. A row whose position is not used is counted, and its output
 * says why.
 */
#include "geometry.h"
#include "json_row.h"
#include "pawl.h"
#include "text.h"

#define MAX_ROW_SIZE 4096

/* A step is a jump if it is longer than these allow. */
#define MAX_METERS_PER_SECOND 70
#define POSITION_ERROR_METERS 200
#define MAX_UNTIMED_STEP_METERS 20000

/* The row after this many consecutive jumps shows where the vehicle really is. */
#define MAX_JUMP_COUNT 2

/* An old row that fits nowhere is a repetition up to this age. */
#define MAX_REPETITION_AGE_SECONDS 600

/* State is followed by a ring of the hashes of this many timed rows, which grows a block at a time. */
#define MAX_HASH_COUNT 4096
#define HASHES_PER_BLOCK 32

#define NEARBY_METERS 1000
#define POSITION_NOISE_METERS 50

/* A backlog is expected for a step whose duration is between these. */
#define MIN_GAP_SECONDS 60
#define MAX_GAP_SECONDS (7 * 86400)

typedef struct {
  double latitude;
  double longitude;
  double time_seconds;
} Fix;

/* A part of the path that is counted as a straight line. */
typedef struct {
  Fix start;
  Fix end;
} Segment;

typedef struct {
  uint32_t row_count;
  uint8_t has_position;
  uint8_t has_backlog; /* A row was inserted into last_gap. */
  uint16_t jump_count;
  double distance_meters;
  Fix oldest;
  Fix newest;
  Segment last_step; /* Takes a row that is slightly late. */
  Segment last_gap;  /* Takes a backlog. */
  uint64_t hash_count;
} State;

static double get_meters(Fix from, Fix to) {
  double north = to.latitude - from.latitude;
  double scale = get_longitude_scale((from.latitude + to.latitude) / 2);
  double east = wrap_longitude(to.longitude - from.longitude, 180) * scale;
  return __builtin_sqrt(north * north + east * east) * METERS_PER_DEGREE;
}

static bool is_reachable(Fix from, Fix to) {
  double seconds = to.time_seconds - from.time_seconds;
  return get_meters(from, to) <= POSITION_ERROR_METERS + MAX_METERS_PER_SECOND * seconds;
}

static bool is_inside(const Segment *segment, Fix fix) {
  return fix.time_seconds > segment->start.time_seconds && fix.time_seconds < segment->end.time_seconds &&
         is_reachable(segment->start, fix) && is_reachable(fix, segment->end);
}

/* Adds the detour through `fix`, and keeps the longer part of `segment` for further rows. */
static void split_segment(State *state, Segment *segment, Fix fix) {
  state->distance_meters += get_meters(segment->start, fix) + get_meters(fix, segment->end) -
                            get_meters(segment->start, segment->end);
  double middle_seconds = (segment->start.time_seconds + segment->end.time_seconds) / 2;
  *(fix.time_seconds < middle_seconds ? &segment->start : &segment->end) = fix;
}

static void append_fix(State *state, Fix fix) {
  state->distance_meters += get_meters(state->newest, fix);
  double seconds = fix.time_seconds - state->newest.time_seconds;
  if (seconds <= MAX_GAP_SECONDS) {
    *(seconds < MIN_GAP_SECONDS ? &state->last_step : &state->last_gap) = (Segment){state->newest, fix};
    if (seconds >= MIN_GAP_SECONDS) state->has_backlog = false;
  }
  state->newest = fix;
}

/* Adds a fix that is older than the newest one to the path. Returns false if it fits nowhere. */
static bool insert_old_fix(State *state, Fix fix) {
  double seconds_before_path = state->oldest.time_seconds - fix.time_seconds;
  if (is_inside(&state->last_step, fix)) {
    split_segment(state, &state->last_step, fix);
  } else if (is_inside(&state->last_gap, fix)) {
    split_segment(state, &state->last_gap, fix);
    state->has_backlog = true;
  } else if (seconds_before_path > 0 && seconds_before_path <= MAX_GAP_SECONDS && is_reachable(fix, state->oldest)) {
    state->distance_meters += get_meters(fix, state->oldest);
    state->oldest = fix;
  } else {
    return false;
  }
  return true;
}

static bool is_just_before(Fix fix, Fix later) {
  return fix.time_seconds < later.time_seconds && fix.time_seconds + MIN_GAP_SECONDS >= later.time_seconds;
}

/*
 * After a clock that was ahead, a live row is inside the gap too. But it follows the gap's start by
 * more than the duration of the rows with wrong times, which are those from the gap's end on.
 */
static bool is_backlog(const State *state, Fix fix) {
  const Segment *gap = &state->last_gap;
  if (!is_inside(gap, fix)) return false;
  if (state->has_backlog) return true;
  double seconds_into_gap = fix.time_seconds - gap->start.time_seconds;
  return seconds_into_gap <= state->newest.time_seconds - gap->end.time_seconds &&
         get_meters(gap->start, fix) + POSITION_NOISE_METERS < get_meters(state->newest, fix);
}

/* Returns whether `fix` continues the path from its newest end. */
static bool is_next_fix(const State *state, Fix fix, bool has_time) {
  double meters = get_meters(state->newest, fix);
  if (!has_time) return meters <= MAX_UNTIMED_STEP_METERS;
  double age_seconds = state->newest.time_seconds - fix.time_seconds;
  if (age_seconds < 0) return is_reachable(state->newest, fix);
  if (is_just_before(fix, state->last_gap.end) || is_just_before(fix, state->oldest)) return false;
  if (is_backlog(state, fix)) return false;
  /* A clock that is stuck, was set back or was ahead: the vehicle is still where it just was. */
  return (age_seconds == 0 || age_seconds > MAX_REPETITION_AGE_SECONDS) && meters <= NEARBY_METERS;
}

static uint32_t hash_fix(Fix fix) {
  uint64_t words[sizeof fix / sizeof(uint64_t)];
  __builtin_memcpy(words, &fix, sizeof fix);
  uint64_t hash = 0;
  for (unsigned index = 0; index < sizeof words / sizeof *words; index++) {
    hash = __builtin_rotateleft64((hash ^ words[index]) * 0x9e3779b97f4a7c15ull, 32);
  }
  return (uint32_t)hash;
}

static bool contains_hash(uint32_t hash) {
  uint32_t block[HASHES_PER_BLOCK];
  for (int32_t offset = sizeof(State); offset < pawl_state_size(); offset += sizeof block) {
    pawl_state_read(block, offset, sizeof block);
    for (int index = 0; index < HASHES_PER_BLOCK; index++) {
      if (block[index] == hash) return true;
    }
  }
  return false;
}

static void add_hash(State *state, uint32_t hash) {
  int32_t offset = sizeof(State) + state->hash_count++ % MAX_HASH_COUNT * sizeof hash;
  if (offset >= pawl_state_size()) pawl_state_resize(offset + HASHES_PER_BLOCK * sizeof hash);
  pawl_state_write(offset, &hash, sizeof hash);
}

/* Applies a valid position. Returns the remark for its output, which is empty if it was used. */
static const char *apply_fix(State *state, Fix fix, bool has_time) {
  if (has_time) {
    uint32_t hash = hash_fix(fix);
    if (fix.time_seconds < state->newest.time_seconds && contains_hash(hash)) return " (repeated or late)";
    add_hash(state, hash);
  }
  if (!state->has_position) {
    state->has_position = true;
    state->oldest = state->newest = fix;
    return "";
  }
  double age_seconds = state->newest.time_seconds - fix.time_seconds;
  if (is_next_fix(state, fix, has_time)) {
    append_fix(state, fix);
  } else if (!insert_old_fix(state, fix)) {
    if (age_seconds > 0 && age_seconds <= MAX_REPETITION_AGE_SECONDS) return " (repeated or late)";
    if (state->jump_count++ < MAX_JUMP_COUNT) return " (position jump)";
    state->newest = fix;
    state->jump_count = 0;
    return " (continuing after a position jump)";
  }
  state->jump_count = 0;
  return "";
}

/* A tracker without a fix reports 0/0, or a value that is out of range or not a number. */
static bool parse_position(const char *row, Fix *fix) {
  return parse_number(find_value(row, "\"latitude\""), &fix->latitude) &&
         parse_number(find_value(row, "\"longitude\""), &fix->longitude) &&
         __builtin_fabs(fix->latitude) <= 90 && __builtin_fabs(fix->longitude) <= 180 &&
         (fix->latitude != 0 || fix->longitude != 0);
}

void on_message(void) {
  char row[MAX_ROW_SIZE + 1];
  int32_t row_size = pawl_input_size();
  if (row_size > MAX_ROW_SIZE) PAWL_ABORT("row is longer than 4096 bytes");
  pawl_input_read(row, 0, row_size);
  row[row_size] = 0;

  State state;
  if (pawl_state_size() < (int32_t)sizeof state) pawl_state_resize(sizeof state);
  pawl_state_read(&state, 0, sizeof state);
  state.row_count++;
  Fix fix;
  bool has_time = parse_time(find_value(row, "\"timestamp\""), &fix.time_seconds);
  if (!has_time) fix.time_seconds = state.newest.time_seconds;
  const char *remark = parse_position(row, &fix) ? apply_fix(&state, fix, has_time) : " (no valid position)";
  pawl_state_write(0, &state, sizeof state);

  Text text;
  text.length = 0;
  append_string(&text, "row ");
  append_number(&text, state.row_count);
  append_string(&text, ": ");
  append_number(&text, (uint64_t)state.distance_meters);
  append_string(&text, " m traveled");
  append_string(&text, remark);
  pawl_emit(text.bytes, text.length);
}
