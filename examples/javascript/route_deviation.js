// Alerts once each time that a vehicle leaves the corridor around its route, as ../route_deviation.c does.

const LEAVE_METERS = 200;
const RETURN_METERS = 100;
const METERS_PER_MICRODEGREE = 111195 * 1e-6;

const createTrack = () => ({ odometer: 0, isOffRoute: false, changeCount: 0 });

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

export function onMessage(message, context) {
  const report = parseReport(message);
  if (report.waypointCount > MAX_WAYPOINT_COUNT) throw new Error(`waypoint_count is greater than ${MAX_WAYPOINT_COUNT}`);
  if (!hasValidPosition(report)) return;
  const timeline = loadTimeline(context, createTrack);
  const time = report.timeSeconds;
  // The live track has seen the reports from gapEndSeconds on.
  if (precedesLiveTrack(timeline, report) && time >= (timeline.gapEndSeconds ?? 0)) return;
  const step = placeReport(timeline, report, false);
  if (step === null) return;
  const { track, isBackward, elapsedSeconds } = step;
  if (elapsedSeconds > MAX_REPORT_INTERVAL_SECONDS && timeline.spareSeconds === time - elapsedSeconds) {
    timeline.gapEndSeconds = time;
  }
  if (isBackward && elapsedSeconds === 0) {
    // The live track reports a deviation that lasts beyond the end of the gap.
    track.isOffRoute ||= track.changeCount > 0;
    track.changeCount = 0;
  }
  track.odometer = getOdometer(report);

  const meters = report.waypointCount > 0 ? getRouteDistanceMeters(report) : 0;
  const isOffRoute = meters > (track.isOffRoute ? RETURN_METERS : LEAVE_METERS);
  track.changeCount = isOffRoute === track.isOffRoute ? 0 : track.changeCount + 1;
  if (track.changeCount < CONFIRMATION_COUNT) return;
  track.isOffRoute = isOffRoute;
  track.changeCount = 0;
  if (!isOffRoute) return;
  context.emit({ alert: "route_deviation", device_time: time, distance_meters: meters });
  // If this report's time is wrong, the spare track takes over, and must not alert again.
  if (!hasBacklog(timeline)) timeline.spare = { ...track };
}
