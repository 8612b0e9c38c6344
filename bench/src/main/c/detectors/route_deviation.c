/*
 * Alerts once each time that a vehicle leaves the corridor around its planned route.
 *
 * Leaving and returning both take several consecutive reports, so a position that jumps neither
 * starts a deviation nor ends one.
 */
#include "detector.h"
#include "geometry.h"

/* Two thresholds, so that GPS noise at the edge of the corridor does not repeat an alert. */
#define LEAVE_METERS 200
#define RETURN_METERS 100

typedef struct {
  bool is_off_route;
  uint8_t change_count; /* Consecutive reports that disagree with is_off_route. */
  uint16_t odometer;
} Track;

#include "timeline.h"

struct State {
  Timeline timeline;
  Track live;
  Track spare;
  uint32_t gap_end_seconds; /* The live track has seen the reports from this time on. */
};

_Static_assert(sizeof(State) <= DETECTOR_STATE_SIZE, "State is too large");

/* Microdegrees of latitude, east and north of the vehicle. */
typedef struct {
  double x;
  double y;
} Point;

/* A tracker without a fix reports 0/0, or a value out of range. */
static bool is_valid(const Position *position) {
  int32_t latitude = position->latitude_microdegrees;
  int32_t longitude = position->longitude_microdegrees;
  return (latitude != 0 || longitude != 0) && latitude >= -90000000 && latitude <= 90000000 &&
         longitude >= -180000000 && longitude <= 180000000;
}

static Point project_waypoint(const Position *waypoint, const Position *origin, double scale) {
  double east = (double)waypoint->longitude_microdegrees - origin->longitude_microdegrees;
  double north = (double)waypoint->latitude_microdegrees - origin->latitude_microdegrees;
  return (Point){wrap_longitude(east, 180e6) * scale, north};
}

/* Returns the squared distance from the origin to the nearest point of a segment. */
static double get_squared_distance(Point start, Point end) {
  double dx = end.x - start.x;
  double dy = end.y - start.y;
  double along = -(start.x * dx + start.y * dy);
  double squared_length = dx * dx + dy * dy;
  double fraction = along <= 0 ? 0 : along >= squared_length ? 1 : along / squared_length;
  double x = start.x + fraction * dx;
  double y = start.y + fraction * dy;
  return x * x + y * y;
}

static uint32_t get_route_distance_meters(const Report *report) {
  double scale = get_longitude_scale(report->position.latitude_microdegrees * 1e-6);
  Point start = project_waypoint(&report->waypoints[0], &report->position, scale);
  double nearest = start.x * start.x + start.y * start.y;
  for (int index = 1; index < report->waypoint_count; index++) {
    Point end = project_waypoint(&report->waypoints[index], &report->position, scale);
    nearest = __builtin_wasm_min_f64(nearest, get_squared_distance(start, end));
    start = end;
  }
  return (uint32_t)(__builtin_sqrt(nearest) * (METERS_PER_DEGREE * 1e-6));
}

void detect(State *state, const Report *report, Text *alert) {
  if (report->waypoint_count > MAX_WAYPOINT_COUNT) PAWL_ABORT("waypoint_count is greater than 6");
  if (!is_valid(&report->position)) return;
  uint32_t time = report->device_time_seconds;
  Timeline *timeline = &state->timeline;
  if (precedes_live_track(timeline, &state->live, report) && time >= state->gap_end_seconds) return;
  Step step = place_report(timeline, &state->live, &state->spare, report, false);
  Track *track = step.track;
  if (!track) return;
  if (step.elapsed_seconds > MAX_REPORT_INTERVAL_SECONDS && timeline->spare_seconds == time - step.elapsed_seconds) {
    state->gap_end_seconds = time;
  }
  if (step.is_backward && step.elapsed_seconds == 0) {
    /* The live track reports a deviation that lasts beyond the end of the gap. */
    *track = (Track){.is_off_route = track->is_off_route || track->change_count > 0};
  }
  track->odometer = get_odometer(report);

  uint32_t meters = report->waypoint_count > 0 ? get_route_distance_meters(report) : 0;
  bool is_off_route = meters > (track->is_off_route ? RETURN_METERS : LEAVE_METERS);
  track->change_count = is_off_route == track->is_off_route ? 0 : track->change_count + 1;
  if (track->change_count < CONFIRMATION_COUNT) return;
  track->is_off_route = is_off_route;
  track->change_count = 0;
  if (!is_off_route) return;
  format_alert(alert, "route_deviation", time, "distance_meters", meters);
  /* If this report's time is wrong, the spare track takes over, and must not alert again. */
  if (!has_backlog(timeline)) state->spare = *track;
}
