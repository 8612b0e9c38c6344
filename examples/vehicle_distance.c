/*
 * Counts each vehicle's rows and adds up the distance between their positions. README.md states the function.
 *
 * The payload is a flat JSON object: what `pawl send --key-field` makes of a CSV row. "latitude" and
 * "longitude" are decimal degrees, as strings or numbers.
 */
#include "geometry.h"
#include "json_row.h"
#include "pawl.h"
#include "text.h"

#define MAX_ROW_SIZE 4096
#define UNITS_PER_DEGREE 1e7

#define MAX_STEP_MILLIS (5 * 60 * 1000)
#define MAX_METERS_PER_SECOND 70
#define MAX_UNTIMED_STEP_METERS 20000

/* A timestamp without an offset counts as UTC, so a local time is up to 14 hours ahead. */
#define MAX_FUTURE_MILLIS (24 * 3600 * 1000)

#define NO_TIME (-1)

typedef struct {
  int64_t time;     /* In milliseconds, or NO_TIME. */
  int32_t latitude; /* Both have UNITS_PER_DEGREE. */
  int32_t longitude;
} Entry;

typedef struct {
  uint32_t row_count;
  uint32_t unmeasured_step_count;
  double measured_meters;
  double unmeasured_meters;
  Entry previous; /* At 0/0 until the first valid position. */
} Summary;

#define WINDOW_SIZE 1024
#include "window.h"

static int compare_entries(const Entry *left, const Entry *right) {
  COMPARE_FIELD(time);
  COMPARE_FIELD(latitude);
  COMPARE_FIELD(longitude);
  return 0;
}

static int64_t round_number(double number) { return (int64_t)__builtin_rint(number); }

static Entry create_entry(int64_t time, double latitude, double longitude) {
  return (Entry){time, round_number(latitude * UNITS_PER_DEGREE), round_number(longitude * UNITS_PER_DEGREE)};
}

static bool has_position(const Entry *entry) { return entry->latitude != 0 || entry->longitude != 0; }

static bool is_future_time(int64_t time) { return time > pawl_now_millis() + MAX_FUTURE_MILLIS; }

static double get_meters(const Entry *from, const Entry *to) {
  double north = (double)to->latitude - from->latitude;
  double scale = get_longitude_scale(((double)from->latitude + to->latitude) / (2 * UNITS_PER_DEGREE));
  double east = wrap_longitude((double)to->longitude - from->longitude, 180 * UNITS_PER_DEGREE) * scale;
  return __builtin_sqrt(north * north + east * east) * METERS_PER_DEGREE / UNITS_PER_DEGREE;
}

static bool is_measured(const Entry *from, const Entry *to, double meters) {
  if (to->time == NO_TIME) return meters <= MAX_UNTIMED_STEP_METERS;
  int64_t millis = to->time - from->time;
  return from->time != NO_TIME && millis <= MAX_STEP_MILLIS && meters * 1000 <= MAX_METERS_PER_SECOND * millis;
}

static void apply_entry(Summary *summary, const Entry *entry) {
  if (has_position(&summary->previous)) {
    double meters = get_meters(&summary->previous, entry);
    if (is_measured(&summary->previous, entry, meters)) {
      summary->measured_meters += meters;
    } else {
      summary->unmeasured_meters += meters;
      summary->unmeasured_step_count++;
    }
  }
  summary->previous = *entry;
}

/* A tracker without a fix reports 0/0, or a value that is out of range or not a number. */
static bool parse_position(const char *row, Entry *entry) {
  double latitude, longitude;
  bool is_in_range = parse_number(find_value(row, "\"latitude\""), &latitude) &&
                     parse_number(find_value(row, "\"longitude\""), &longitude) &&
                     __builtin_fabs(latitude) <= 90 && __builtin_fabs(longitude) <= 180;
  if (is_in_range) *entry = create_entry(NO_TIME, latitude, longitude);
  return is_in_range && has_position(entry);
}

/* Returns the remark for the row's output, which is empty if the row was used. */
static const char *add_row(Window *window, const char *row) {
  Entry entry;
  if (!parse_position(row, &entry)) return " (no valid position)";
  const char *timestamp = find_value(row, "\"timestamp\"");
  if (!timestamp) {
    if (window->count > 0 || window->min_time > 0) return " (rejected: no timestamp)";
    apply_entry(&window->summary, &entry);
    return "";
  }
  double seconds;
  if (!parse_time(timestamp, &seconds) || seconds < 0) return " (rejected: invalid timestamp)";
  entry.time = round_number(seconds * 1000);
  if (is_future_time(entry.time)) return " (rejected: timestamp in the future)";
  int index = insert_entry(window, &entry);
  return index == ENTRY_REPEATED ? " (repeated)" : index == ENTRY_TOO_OLD ? " (rejected: too old)" : "";
}

static void emit_summary(const Summary *summary, const char *remark) {
  Text text;
  text.length = 0;
  append_string(&text, "row ");
  append_number(&text, summary->row_count);
  append_string(&text, ": ");
  append_number(&text, (uint64_t)summary->measured_meters);
  append_string(&text, " m traveled");
  if (summary->unmeasured_step_count > 0) {
    append_string(&text, ", ");
    append_number(&text, (uint64_t)summary->unmeasured_meters);
    append_string(&text, " m in ");
    append_number(&text, summary->unmeasured_step_count);
    append_string(&text, summary->unmeasured_step_count == 1 ? " step unmeasured" : " steps unmeasured");
  }
  append_string(&text, remark);
  pawl_emit(text.bytes, text.length);
}

void on_message(void) {
  char row[MAX_ROW_SIZE + 1];
  int32_t row_size = pawl_input_size();
  if (row_size > MAX_ROW_SIZE) PAWL_ABORT("row is longer than 4096 bytes");
  pawl_input_read(row, 0, row_size);
  row[row_size] = 0;

  Window window;
  load_window(&window);
  window.summary.row_count++;
  const char *remark = add_row(&window, row);
  save_window(&window);
  Summary summary = summarize_entries(&window, window.count);
  emit_summary(&summary, remark);
}

int32_t state_version(void) { return 2; }

void on_upgrade(int32_t previous_state_version) {
  (void)previous_state_version;
  struct {
    uint32_t row_count;
    uint32_t unused_flags;
    double meters;
    double unused_oldest_row[3];
    double latitude;
    double longitude;
    double seconds; /* Of the newest row, or 0 if it has no time. */
  } old;
  read_old_state(&old, sizeof old);
  int64_t time = round_number(old.seconds * 1000);
  if (time <= 0 || is_future_time(time)) time = NO_TIME;
  Entry newest = create_entry(time, old.latitude, old.longitude);
  reset_window(&(Summary){.row_count = old.row_count, .measured_meters = old.meters, .previous = newest}, time + 1);
}
