// Splits reports into trips, stores each path as an encoded polyline, and reports their progress.

const MAX_TRIP_COUNT = 14; // Per tenant: 10 to 18.
const POINTS_PER_UPDATE = 8;
const MOVING_KPH = 3; // Per tenant: 2 to 6.

function encodeNumber(number) {
  let remaining = number < 0 ? ~(number << 1) : number << 1;
  let text = "";
  for (; remaining >= 0x20; remaining >>= 5) {
    text += String.fromCharCode((0x20 | (remaining & 0x1f)) + 63);
  }
  return text + String.fromCharCode(remaining + 63);
}

function encodePolyline(points) {
  let previous = [0, 0];
  return points
    .map(({ lat, lon }) => {
      const scaled = [Math.round(lat * 1e5), Math.round(lon * 1e5)];
      const text = encodeNumber(scaled[0] - previous[0]) + encodeNumber(scaled[1] - previous[1]);
      previous = scaled;
      return text;
    })
    .join("");
}

function createPath({ lat, lon }, pointCount, random) {
  return Array.from({ length: pointCount }, (_, index) => ({
    lat: round(lat - (pointCount - index) * 0.002 + random(0, 0.001), 6),
    lon: round(lon - (pointCount - index) * 0.003 + random(0, 0.002), 6),
  }));
}

function createState(report, random) {
  const now = Date.parse(report.time);
  const trips = Array.from({ length: MAX_TRIP_COUNT }, (_, index) => ({
    start: new Date(now - (MAX_TRIP_COUNT - index) * 720000).toISOString(),
    minutes: round(random(6, 12), 1),
    km: round(random(4, 11), 2),
    maxKph: round(random(50, 95), 1),
    path: encodePolyline(createPath(report.position, 12, random)),
  }));
  const points = createPath(report.position, Math.floor(random(1, 17)), random);
  const isMoving = report.position.speed_kph > MOVING_KPH;
  return {
    trips,
    current: isMoving ? { start: now - points.length * 30000, maxKph: 0, points } : null,
  };
}

function summarize({ start, maxKph, points }, now) {
  const meters = points
    .slice(1)
    .reduce((sum, point, index) => sum + getDistanceMeters(points[index], point), 0);
  return {
    start: new Date(start).toISOString(),
    minutes: round((now - start) / 60000, 1),
    km: round(meters / 1000, 2),
    maxKph,
    path: encodePolyline(points),
  };
}

export function onMessage(message, context) {
  const report = message.json();
  const state = loadState(context, report, createState);
  const now = Date.parse(report.time);
  const { lat, lon, speed_kph: speedKph } = report.position;

  if (speedKph > MOVING_KPH) {
    const trip = (state.current ??= { start: now, maxKph: 0, points: [] });
    trip.points.push({ lat, lon });
    trip.maxKph = Math.max(trip.maxKph, speedKph);
    if (trip.points.length % POINTS_PER_UPDATE === 1) {
      context.emit({ type: "trip_progress", ...summarize(trip, now), trace: report.trace });
    }
  } else if (state.current) {
    const trip = summarize(state.current, now);
    state.current = null;
    state.trips = [...state.trips.slice(1), trip];
    const longer = state.trips.filter(({ km }) => km > trip.km);
    context.emit({ type: "trip_end", ...trip, rank: longer.length + 1, trace: report.trace });
  }
}
