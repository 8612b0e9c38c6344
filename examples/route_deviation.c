/* Alerts once each time that a vehicle leaves the corridor around its route. README.md states the function. */
#include "geometry.h"
#include "report.h"

/* Two thresholds, so that GPS noise at the edge of the corridor does not repeat an alert. */
#define LEAVE_METERS 200
#define RETURN_METERS 100
#define CONFIRMATION_COUNT 3

enum { ROUTE_DEVIATION, ALERT_KIND_COUNT };

typedef struct {
  bool is_off_route;
  uint8_t change_count; /* Consecutive reports that disagree with is_off_route. */
  Alert alerts[ALERT_KIND_COUNT];
} Summary;

#include "detector.h"

static const AlertKind ALERT_KINDS[] = {{"route_deviation", "distance_meters"}};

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

/* An entry's measurement is its distance from the route, in meters. */
static void apply_entry(Summary *summary, const Entry *entry) {
  bool is_off_route = entry->measurement > (summary->is_off_route ? RETURN_METERS : LEAVE_METERS);
  summary->change_count = is_off_route == summary->is_off_route ? 0 : summary->change_count + 1;
  bool is_confirmed = summary->change_count == CONFIRMATION_COUNT;
  if (is_confirmed) {
    summary->is_off_route = is_off_route;
    summary->change_count = 0;
  }
  summary->alerts[ROUTE_DEVIATION] = (Alert){is_confirmed && is_off_route, entry->measurement};
}

void on_message(void) {
  Report report;
  read_report(&report);
  if (report.waypoint_count > MAX_WAYPOINT_COUNT) PAWL_ABORT("waypoint_count is greater than 6");
  if (!is_valid(&report.position)) return;
  Entry entry = create_entry(&report, report.waypoint_count > 0 ? get_route_distance_meters(&report) : 0);
  Window window;
  add_entry(&window, &entry);
}

int32_t state_version(void) { return 2; }

void on_upgrade(int32_t previous_state_version) {
  (void)previous_state_version;
  struct {
    uint32_t time;
    uint32_t unused[2];
    bool is_off_route;
    uint8_t change_count;
  } old;
  read_old_state(&old, sizeof old);
  finish_upgrade(&(Summary){.is_off_route = old.is_off_route, .change_count = old.change_count}, old.time);
}
