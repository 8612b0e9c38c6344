// Alerts once each time that a vehicle leaves the corridor around its route, as ../route_deviation.c does.

const LEAVE_METERS = 200;
const RETURN_METERS = 100;
const METERS_PER_MICRODEGREE = 111195 * 1e-6;
const CONFIRMATION_COUNT = 3;

const INITIAL_SUMMARY = { isOffRoute: false, changeCount: 0 };

// The Taylor series of the cosine, so that distances equal those of ../geometry.h.
function getLongitudeScale(latitudeDegrees) {
  const radians = latitudeDegrees * (Math.PI / 180);
  const square = radians * radians;
  return 1 + square * (-1 / 2 + square * (1 / 24 + square * (-1 / 720)));
}

// Returns microdegrees of latitude, east and north of the vehicle.
function projectWaypoint(report, index, scale) {
  let east = report.waypointMicrodegrees[2 * index + 1] - report.longitudeMicrodegrees;
  if (Math.abs(east) > 180e6) east -= Math.sign(east) * 360e6;
  return { x: east * scale, y: report.waypointMicrodegrees[2 * index] - report.latitudeMicrodegrees };
}

// Returns the squared distance from the origin to the nearest point of a segment.
function getSquaredDistance(start, end) {
  const dx = end.x - start.x;
  const dy = end.y - start.y;
  const along = -(start.x * dx + start.y * dy);
  const fraction = along <= 0 ? 0 : Math.min(along / (dx * dx + dy * dy), 1);
  const x = start.x + fraction * dx;
  const y = start.y + fraction * dy;
  return x * x + y * y;
}

function getRouteDistanceMeters(report) {
  const scale = getLongitudeScale(report.latitudeMicrodegrees * 1e-6);
  let start = projectWaypoint(report, 0, scale);
  let nearest = getSquaredDistance(start, start);
  for (let index = 1; index < report.waypointCount; index++) {
    const end = projectWaypoint(report, index, scale);
    nearest = Math.min(nearest, getSquaredDistance(start, end));
    start = end;
  }
  return Math.trunc(Math.sqrt(nearest) * METERS_PER_MICRODEGREE);
}

// A tracker without a fix reports 0/0, or a value out of range.
function hasValidPosition({ latitudeMicrodegrees: latitude, longitudeMicrodegrees: longitude }) {
  return (latitude !== 0 || longitude !== 0) && Math.abs(latitude) <= 90e6 && Math.abs(longitude) <= 180e6;
}

// An entry's measurement is its distance from the route, in meters.
function applyEntry(summary, entry) {
  const isOffRoute = entry[MEASUREMENT] > (summary.isOffRoute ? RETURN_METERS : LEAVE_METERS);
  summary.changeCount = isOffRoute === summary.isOffRoute ? 0 : summary.changeCount + 1;
  if (summary.changeCount < CONFIRMATION_COUNT) return [];
  summary.isOffRoute = isOffRoute;
  summary.changeCount = 0;
  return isOffRoute ? [createAlert("route_deviation", entry, { distance_meters: entry[MEASUREMENT] })] : [];
}

export function onMessage(message, context) {
  const report = parseReport(message);
  if (report.waypointCount > MAX_WAYPOINT_COUNT) throw new Error(`waypoint_count is greater than ${MAX_WAYPOINT_COUNT}`);
  if (!hasValidPosition(report)) return;
  addEntry(context, createEntry(report, report.waypointCount > 0 ? getRouteDistanceMeters(report) : 0));
}

export const stateVersion = 2;

export function onUpgrade(previousStateVersion, context) {
  const { isOffRoute, changeCount } = context.state.live;
  finishUpgrade(context, { isOffRoute, changeCount }, context.state.liveSeconds);
}
