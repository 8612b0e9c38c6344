/*
 * Alerts once each time that a vehicle leaves the corridor around its planned route.
 *
 * Live reports and a backlog are followed separately, so an old report neither ends the current
 * deviation nor repeats its alert.
 */
#include "detector.h"
#include "geometry.h"

/* Two thresholds, so that GPS noise at the edge of the corridor does not repeat an alert. */
#define LEAVE_METERS 200
#define RETURN_METERS 100

/* The last report of a sequence that runs forward (live) or backward (backlog) in device time. */
typedef struct {
  uint32_t time_seconds;
  uint32_t is_off_route;
} Track;

struct State {
  Track live;
  Track backlog;
  uint32_t gap_start_seconds;
};

_Static_assert(sizeof(State) <= DETECTOR_STATE_SIZE, "State is too large");

/* Microdegrees of latitude, east and north of the vehicle. */
typedef struct {
  double x;
  double y;
} Point;

static Point project_waypoint(const Position *waypoint, const Position *origin, double scale) {
  return (Point){((double)waypoint->longitude_microdegrees - origin->longitude_microdegrees) * scale,
                 (double)waypoint->latitude_microdegrees - origin->latitude_microdegrees};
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

static void advance_track(Track *track, uint32_t time_seconds, uint32_t meters, Text *alert) {
  bool is_off_route = meters > (track->is_off_route ? RETURN_METERS : LEAVE_METERS);
  if (is_off_route && !track->is_off_route) {
    format_alert(alert, "route_deviation", time_seconds, "distance_meters", meters);
  }
  *track = (Track){time_seconds, is_off_route};
}

void detect(State *state, const Report *report, Text *alert) {
  if (report->waypoint_count > MAX_WAYPOINT_COUNT) PAWL_ABORT("waypoint_count is greater than 6");
  uint32_t meters = report->waypoint_count > 0 ? get_route_distance_meters(report) : 0;
  uint32_t time = report->device_time_seconds;
  uint32_t newest_time = state->live.time_seconds;
  if (time > newest_time) {
    advance_track(&state->live, time, meters, alert);
    if (time - newest_time > MAX_REPORT_INTERVAL_SECONDS) {
      state->gap_start_seconds = newest_time;
      state->backlog = state->live;
    }
  } else if (time > state->gap_start_seconds && time < state->backlog.time_seconds) {
    advance_track(&state->backlog, time, meters, alert);
  }
}
