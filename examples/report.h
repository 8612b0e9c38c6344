/* The telemetry report, and the part of it that a detector keeps. */
#ifndef REPORT_H
#define REPORT_H

#include <stdbool.h>

#include "pawl.h"

#define FUEL_SAMPLE_COUNT 9
#define STEERING_SAMPLE_COUNT 24
#define MAX_WAYPOINT_COUNT 6

#define MIN_DRIVING_SPEED_KPH 5
#define MAX_SPEED_KPH 250
#define MAX_METERS_PER_SECOND 70

/* Some odometers count whole kilometers. */
#define ODOMETER_RESOLUTION_METERS 1000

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

typedef struct {
  uint32_t time; /* In seconds. */
  uint32_t odometer_meters;
  uint16_t speed_kph;
  uint16_t silence_timeout_seconds;
  uint32_t measurement; /* What the detector derives from the rest of the report. */
} Entry;

/* The value of one kind of alert at one entry. */
typedef struct {
  bool is_raised;
  uint32_t value;
} Alert;

static inline void read_report(Report *report) {
  if (pawl_input_size() < (int32_t)sizeof *report) {
    PAWL_ABORT("payload is shorter than a telemetry report of 112 bytes");
  }
  pawl_input_read(report, 0, sizeof *report);
}

static inline Entry create_entry(const Report *report, uint32_t measurement) {
  return (Entry){report->device_time_seconds, report->odometer_meters, report->speed_kph,
                 report->silence_timeout_seconds, measurement};
}

/* A speed above the maximum is a tracker's code for "not available". */
static inline bool is_moving(const Entry *entry) {
  return entry->speed_kph >= MIN_DRIVING_SPEED_KPH && entry->speed_kph <= MAX_SPEED_KPH;
}

/* Returns whether the odometer goes back, or advances more than the time between the entries allows. */
static inline bool is_clock_fault(const Entry *earlier, const Entry *later) {
  int64_t meters = (int64_t)later->odometer_meters - earlier->odometer_meters;
  int64_t seconds = later->time - earlier->time;
  return meters < 0 || meters > ODOMETER_RESOLUTION_METERS + MAX_METERS_PER_SECOND * seconds;
}

#endif
