// Alerts when the tank loses more fuel than the distance and the time explain, as ../fuel_theft.c does.

const MICROLITERS_PER_LITER = 1_000_000;
const MICROLITERS_PER_DECILITER = 100_000;
const THRESHOLD_MICROLITERS = 10 * MICROLITERS_PER_LITER;
const MAX_LEVEL_DECILITERS = 20000;
const CONFIRMATION_COUNT = 3;
const MICROLITERS_PER_METER = 500;
const MICROLITERS_PER_SECOND = 1111;
const MAX_STEP_SECONDS = 300;
const MAX_PARKED_STEP_METERS = 50;
const MIN_ZERO_SECONDS = 60;

// The earlier layout has the odometer in these units, modulo 65,536.
const OLD_ODOMETER_UNIT_METERS = 200;

const INITIAL_SUMMARY = {
  previous: null,
  expectedMicroliters: 0,
  parkedExpectedMicroliters: 0,
  parkedCount: 0,
  zeroStartSeconds: null,
  levels: [],
};

// A sensor that drops out reads 0, so that level counts only once it has lasted.
function acceptLevel(summary, entry) {
  summary.zeroStartSeconds = entry[MEASUREMENT] > 0 ? null : (summary.zeroStartSeconds ?? entry[TIME]);
  return summary.zeroStartSeconds === null || entry[TIME] - summary.zeroStartSeconds >= MIN_ZERO_SECONDS;
}

const isParked = (entry) => entry[SPEED] < MIN_DRIVING_SPEED_KPH && entry[MEASUREMENT] > 0;

function subtractUse(summary, meters, seconds) {
  const used = meters * MICROLITERS_PER_METER + Math.min(seconds, MAX_STEP_SECONDS) * MICROLITERS_PER_SECOND;
  summary.expectedMicroliters = Math.max(summary.expectedMicroliters - used, 0);
  summary.parkedExpectedMicroliters = Math.max(summary.parkedExpectedMicroliters - used, 0);
}

// Subtracts the normal use since a converted state. The conversion of release 0.3.0 kept no time and odometer.
function applyFirstStep(summary, entry) {
  if (!summary.converted) summary.expectedMicroliters = 0;
  const { time = 0, odometer = 0 } = summary.converted ?? {};
  const unitCount = (Math.floor(entry[ODOMETER] / OLD_ODOMETER_UNIT_METERS) - odometer) & 0xffff;
  subtractUse(summary, (unitCount + 1) * OLD_ODOMETER_UNIT_METERS, (entry[TIME] - time) >>> 0);
  summary.converted = undefined;
}

// Subtracts the normal use since the previous entry. Returns whether the vehicle was parked throughout.
function applyStep(summary, entry, alerts) {
  const { previous } = summary;
  const isFault = isClockFault(previous, entry);
  if (isFault) alerts.push(createAlert("clock_fault", entry, { odometer_meters: entry[ODOMETER] }));
  const seconds = entry[TIME] - previous[TIME];
  const meters = isFault ? 0 : entry[ODOMETER] - previous[ODOMETER];
  subtractUse(summary, meters, seconds);
  return !isFault && seconds <= MAX_STEP_SECONDS && meters <= MAX_PARKED_STEP_METERS && isParked(previous) && isParked(entry);
}

function compareLevels(summary, entry, alerts) {
  const lowest = Math.min(...summary.levels) * MICROLITERS_PER_DECILITER;
  const highest = Math.max(...summary.levels) * MICROLITERS_PER_DECILITER;
  const isTheft = summary.parkedExpectedMicroliters - highest >= THRESHOLD_MICROLITERS;
  const missing = (isTheft ? summary.parkedExpectedMicroliters : summary.expectedMicroliters) - highest;
  if (missing >= THRESHOLD_MICROLITERS) {
    const fields = { missing_liters: Math.floor(missing / MICROLITERS_PER_LITER) };
    alerts.unshift(createAlert(isTheft ? "fuel_theft" : "fuel_unexplained", entry, fields));
    summary.expectedMicroliters = summary.parkedExpectedMicroliters = 0;
  }
  summary.expectedMicroliters = Math.max(summary.expectedMicroliters, lowest);
  if (summary.parkedCount >= CONFIRMATION_COUNT) {
    summary.parkedExpectedMicroliters = Math.max(summary.parkedExpectedMicroliters, lowest);
  }
}

// An entry's measurement is its level, in deciliters.
function applyEntry(summary, entry) {
  const alerts = [];
  if (!acceptLevel(summary, entry)) return alerts;
  if (!summary.previous) applyFirstStep(summary, entry);
  if (!summary.previous || !applyStep(summary, entry, alerts)) summary.parkedCount = summary.parkedExpectedMicroliters = 0;
  summary.previous = entry;
  summary.parkedCount++;
  summary.levels = [entry[MEASUREMENT], ...summary.levels.slice(0, CONFIRMATION_COUNT - 1)];
  if (summary.levels.length === CONFIRMATION_COUNT) compareLevels(summary, entry, alerts);
  return alerts;
}

export function onMessage(message, context) {
  const report = parseReport(message);
  // The median filters out the spikes of sloshing fuel.
  const level = report.fuelDeciliters.sort()[report.fuelDeciliters.length >> 1];
  if (level <= MAX_LEVEL_DECILITERS) addEntry(context, createEntry(report, level));
}

export const stateVersion = 2;

export function onUpgrade(previousStateVersion, context) {
  const { live, liveSeconds } = context.state;
  const expectedMicroliters = live.expectedDeciliters * MICROLITERS_PER_DECILITER;
  finishUpgrade(context, { expectedMicroliters, converted: { time: liveSeconds, odometer: live.odometer } }, liveSeconds);
}
