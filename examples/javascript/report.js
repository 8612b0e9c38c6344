// The telemetry report, as in ../report.h. Every detector starts with this file.

const REPORT_SIZE = 112;
const MAX_WAYPOINT_COUNT = 6;
const MIN_DRIVING_SPEED_KPH = 5;
const MAX_SPEED_KPH = 250;
const MAX_METERS_PER_SECOND = 70;
const ODOMETER_RESOLUTION_METERS = 1000;

// An entry is an array, which keeps the state short. These are its indexes.
const [TIME, ODOMETER, SPEED, SILENCE_TIMEOUT, MEASUREMENT] = [0, 1, 2, 3, 4];

// Typed arrays are little-endian in the sandbox.
function parseReport(message) {
  const { buffer, length } = message.bytes();
  if (length < REPORT_SIZE) throw new Error(`payload is shorter than a telemetry report of ${REPORT_SIZE} bytes`);
  const view = new DataView(buffer);
  return {
    timeSeconds: view.getUint32(0, true),
    odometerMeters: view.getUint32(4, true),
    latitudeMicrodegrees: view.getInt32(8, true),
    longitudeMicrodegrees: view.getInt32(12, true),
    speedKph: view.getUint16(16, true),
    silenceTimeoutSeconds: view.getUint16(18, true),
    waypointCount: view.getUint16(20, true),
    fuelDeciliters: new Uint16Array(buffer, 22, 9),
    steeringDegrees: new Int8Array(buffer, 40, 24),
    waypointMicrodegrees: new Int32Array(buffer, 64, 2 * MAX_WAYPOINT_COUNT),
  };
}

function createEntry(report, measurement) {
  return [report.timeSeconds, report.odometerMeters, report.speedKph, report.silenceTimeoutSeconds, measurement];
}

const isMoving = (entry) => entry[SPEED] >= MIN_DRIVING_SPEED_KPH && entry[SPEED] <= MAX_SPEED_KPH;

// Returns whether the odometer goes back, or advances more than the time between the entries allows.
function isClockFault(earlier, later) {
  const meters = later[ODOMETER] - earlier[ODOMETER];
  return meters < 0 || meters > ODOMETER_RESOLUTION_METERS + MAX_METERS_PER_SECOND * (later[TIME] - earlier[TIME]);
}
