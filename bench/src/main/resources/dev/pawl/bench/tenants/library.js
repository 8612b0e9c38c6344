// Bundled into every script, before its rule. A rule's createState invents a past from the first
// report, so that the state has its full size at once.

const EARTH_RADIUS_METERS = 6371000;
const REPORT_INTERVAL_SECONDS = 30;

// Engines' transcendental functions differ in the last bit, so rules round what they store or emit.
function round(value, digitCount = 0) {
  const scale = 10 ** digitCount;
  return Math.round(value * scale) / scale + 0; // A state would keep -0, which the oracle's JSON does not.
}

function toRadians(degrees) {
  return (degrees * Math.PI) / 180;
}

function getDistanceMeters(from, to) {
  const haversine =
    Math.sin(toRadians(to.lat - from.lat) / 2) ** 2 +
    Math.cos(toRadians(from.lat)) *
      Math.cos(toRadians(to.lat)) *
      Math.sin(toRadians(to.lon - from.lon) / 2) ** 2;
  return Math.round(2 * EARTH_RADIUS_METERS * Math.asin(Math.sqrt(haversine)));
}

function getSeconds(report) {
  return Date.parse(report.time) / 1000;
}

// Returns a function that draws a number from min to max.
function createRandom(seed) {
  let value = seed | 1;
  return (min, max) => {
    value = (Math.imul(value, 1664525) + 1013904223) | 0;
    return min + ((value >>> 8) / 0x1000000) * (max - min);
  };
}

function loadState(context, report, createState) {
  if (context.state.checksum === undefined) {
    context.state = { checksum: 0, ...createState(report, createRandom(report.id)) };
  }
  context.state.checksum = updateChecksum(context.state.checksum, report);
  return context.state;
}
