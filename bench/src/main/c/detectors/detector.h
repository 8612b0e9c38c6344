/* The telemetry report, and the interface between a detector and its entry point. */
#ifndef DETECTOR_H
#define DETECTOR_H

#include <stdbool.h>

#include "pawl.h"
#include "text.h"

#define FUEL_SAMPLE_COUNT 9
#define STEERING_SAMPLE_COUNT 24
#define MAX_WAYPOINT_COUNT 6

#define MIN_DRIVING_SPEED_KPH 5
#define MAX_SPEED_KPH 250

typedef struct {
  int32_t latitude_microdegrees;
  int32_t longitude_microdegrees;
} Position;

/* The first 112 bytes of a payload, little-endian. README.md has the offsets. */
typedef struct {
  uint32_t device_time_seconds;
  uint32_t odometer_meters;
  Position position;
  uint16_t speed_kph;
  uint16_t silence_timeout_seconds;
  uint16_t waypoint_count;
  uint16_t fuel_deciliters[FUEL_SAMPLE_COUNT];
  int8_t steering_degrees[STEERING_SAMPLE_COUNT];
  Position waypoints[MAX_WAYPOINT_COUNT];
} Report;

_Static_assert(sizeof(Report) == 112, "Report must match the documented payload");

static inline void read_report(Report *report) {
  if (pawl_input_size() < (int32_t)sizeof *report) {
    PAWL_ABORT("payload is shorter than a telemetry report of 112 bytes");
  }
  pawl_input_read(report, 0, sizeof *report);
}

/* A speed above the maximum is a glitch, or a tracker's code for "not available". */
static inline bool is_driving(const Report *report) {
  return report->speed_kph >= MIN_DRIVING_SPEED_KPH && report->speed_kph <= MAX_SPEED_KPH;
}

/* Each detector defines this type. With detector_main.c, it starts as zeros and fits in DETECTOR_STATE_SIZE bytes. */
typedef struct State State;

#define DETECTOR_STATE_SIZE 24

/* Applies `report` to `state`, and writes an alert to the empty `alert` if one is due. */
void detect(State *state, const Report *report, Text *alert);

/* Writes {"alert":"<name>","device_time":<seconds>,"<field>":<value>}. */
__attribute__((noinline, unused)) static void format_alert(
    Text *alert, const char *name, uint32_t device_time_seconds, const char *field, uint32_t value) {
  append_string(alert, "{\"alert\":\"");
  append_string(alert, name);
  append_string(alert, "\",\"device_time\":");
  append_number(alert, device_time_seconds);
  append_string(alert, ",\"");
  append_string(alert, field);
  append_string(alert, "\":");
  append_number(alert, value);
  append_char(alert, '}');
}

#endif
