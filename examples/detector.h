/*
 * Emits the alerts that a detector derives from a vehicle's reports in the order of device time.
 *
 * A late report can change the alerts of newer ones. The difference is emitted, so the alerts that have
 * not been retracted are always those of the sorted reports.
 *
 * Before including this file, define ALERT_KIND_COUNT and the type Summary, whose array `alerts` has
 * those of the entry that was applied last.
 */
#ifndef DETECTOR_H
#define DETECTOR_H

#include "report.h"
#include "text.h"

#define WINDOW_SIZE 256
#include "window.h"

/* Reports from further ahead of the server's clock could fill the window for good. */
#define MAX_FUTURE_SECONDS 600

typedef struct {
  const char *name;
  const char *field;
} AlertKind;

static const AlertKind ALERT_KINDS[ALERT_KIND_COUNT];

static int compare_entries(const Entry *left, const Entry *right) {
  COMPARE_FIELD(time);
  COMPARE_FIELD(odometer_meters);
  COMPARE_FIELD(speed_kph);
  COMPARE_FIELD(silence_timeout_seconds);
  COMPARE_FIELD(measurement);
  return 0;
}

static inline bool is_future_time(uint32_t time) {
  return time > pawl_now_millis() / 1000 + MAX_FUTURE_SECONDS;
}

static void emit_alert(const AlertKind *kind, uint32_t time, uint32_t value, bool is_retraction) {
  Text text;
  text.length = 0;
  append_string(&text, is_retraction ? "{\"alert\":\"retracted\",\"retracted_alert\":\"" : "{\"alert\":\"");
  append_string(&text, kind->name);
  append_string(&text, "\",\"device_time\":");
  append_number(&text, time);
  append_string(&text, ",\"");
  append_string(&text, kind->field);
  append_string(&text, "\":");
  append_number(&text, value);
  append_char(&text, '}');
  pawl_emit(text.bytes, text.length);
}

/* Emits the alerts that exist only with the entry at `new_index`, or retracts those that exist only without it. */
static void emit_difference(Window *window, int new_index, const Summary *start, bool is_retraction) {
  Summary with = *start;
  Summary without = *start;
  __builtin_memset(without.alerts, 0, sizeof without.alerts);
  for (int index = new_index; index < window->count; index++) {
    const Entry *entry = get_entry(window, index);
    apply_entry(&with, entry);
    if (index > new_index) apply_entry(&without, entry);
    for (int kind = 0; kind < ALERT_KIND_COUNT; kind++) {
      Alert alert = (is_retraction ? without : with).alerts[kind];
      Alert other = (is_retraction ? with : without).alerts[kind];
      if (alert.is_raised && !(other.is_raised && other.value == alert.value)) {
        emit_alert(&ALERT_KINDS[kind], entry->time, alert.value, is_retraction);
      }
    }
  }
}

/* Loads `window`, adds `entry` or rejects it, and saves the result. */
static void add_entry(Window *window, const Entry *entry) {
  load_window(window);
  if (is_future_time(entry->time)) {
    uint32_t seconds = entry->time - pawl_now_millis() / 1000;
    emit_alert(&(AlertKind){"rejected", "seconds_ahead"}, entry->time, seconds, false);
    return;
  }
  int index = insert_entry(window, entry);
  if (index == ENTRY_TOO_OLD) {
    emit_alert(&(AlertKind){"rejected", "oldest_accepted_time"}, entry->time, window->min_time, false);
  } else if (index != ENTRY_REPEATED) {
    Summary start = summarize_entries(window, index);
    emit_difference(window, index, &start, true);
    emit_difference(window, index, &start, false);
    save_window(window);
  }
}

/* Continues from the converted state of an earlier layout, whose newest report had `time`. */
static void finish_upgrade(const Summary *summary, uint32_t time) {
  reset_window(summary, is_future_time(time) ? 0 : time + 1ll);
}

#endif
