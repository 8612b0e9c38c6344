/* The alerts of driver_fatigue that do not depend on the driving time. */
#ifndef ATTENTION_H
#define ATTENTION_H

#include "detector.h"

/* A drowsy driver holds the wheel still while the vehicle drifts, then corrects sharply. */
#define MIN_STILL_SAMPLES 8
#define MIN_CORRECTION_DEGREES 20

#define SILENCE_TIMER_ID 1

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

/* `last_alert_seconds` has the low bits of the last alert's time, to skip a repeated report. */
static inline void check_steering(uint16_t *last_alert_seconds, const Report *report, Text *alert) {
  uint32_t time = report->device_time_seconds;
  int correction_degrees = find_drowsy_correction(report);
  if (correction_degrees == 0 || *last_alert_seconds == (uint16_t)time) return;
  *last_alert_seconds = (uint16_t)time;
  format_alert(alert, "drowsy_steering", time, "correction_degrees", correction_degrees);
}

/* Silence is measured on the server's clock: any report shows that the tracker is online. */
static inline void restart_silence_timer(uint16_t timeout_seconds) {
  if (timeout_seconds > 0) {
    pawl_timer_set(SILENCE_TIMER_ID, pawl_now_millis() + timeout_seconds * 1000ll);
  } else {
    pawl_timer_cancel(SILENCE_TIMER_ID);
  }
}

static inline void emit_silence_alert(uint32_t time_seconds, uint16_t timeout_seconds) {
  Text alert;
  alert.length = 0;
  format_alert(&alert, "tracker_silent", time_seconds, "silent_seconds", timeout_seconds);
  pawl_emit(alert.bytes, alert.length);
}

#endif
