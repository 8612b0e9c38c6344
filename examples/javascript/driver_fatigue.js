// Alerts on 4.5 hours of driving without a 45-minute break, on drowsy steering, and on a tracker that
// stops reporting, as ../driver_fatigue.c does.

const DRIVING_LIMIT_SECONDS = 270 * 60;
const BREAK_SECONDS = 45 * 60;
const MAX_STEP_SECONDS = 16 * 60;
const MIN_STILL_SAMPLES = 8;
const MIN_CORRECTION_DEGREES = 20;
const SILENCE_TIMER_ID = 1;

const INITIAL_SUMMARY = { previous: null, drivingSeconds: 0, lastDriveSeconds: 0, isUncertain: false };

// Returns the first sharp correction that follows a still wheel, in degrees, or 0.
function findDrowsyCorrection({ steeringDegrees }) {
  let lastMovementIndex = 0;
  for (let index = 1; index < steeringDegrees.length; index++) {
    const change = Math.abs(steeringDegrees[index] - steeringDegrees[index - 1]);
    if (change <= 1) continue;
    if (change >= MIN_CORRECTION_DEGREES && index - lastMovementIndex > MIN_STILL_SAMPLES) return change;
    lastMovementIndex = index;
  }
  return 0;
}

function applyDrivingStep(summary, previous, entry) {
  if (previous[TIME] - summary.lastDriveSeconds >= BREAK_SECONDS) {
    summary.drivingSeconds = 0;
    summary.isUncertain = false;
  }
  const wasBelowLimit = summary.drivingSeconds < DRIVING_LIMIT_SECONDS;
  summary.drivingSeconds += entry[TIME] - previous[TIME];
  summary.lastDriveSeconds = (isMoving(entry) ? entry : previous)[TIME];
  if (!wasBelowLimit || summary.drivingSeconds < DRIVING_LIMIT_SECONDS) return [];
  const name = summary.isUncertain ? "driving_limit_uncertain" : "driving_limit";
  return [createAlert(name, entry, { minutes: Math.floor(summary.drivingSeconds / 60) })];
}

function applyStep(summary, previous, entry) {
  const seconds = entry[TIME] - previous[TIME];
  const meters = entry[ODOMETER] - previous[ODOMETER];
  const hasAdvanced = meters > ODOMETER_RESOLUTION_METERS;
  const isUnmeasured =
    seconds > MAX_STEP_SECONDS ? isMoving(previous) || hasAdvanced : hasAdvanced && !isMoving(previous) && !isMoving(entry);
  if (isClockFault(previous, entry)) {
    summary.isUncertain = true;
    return [createAlert("clock_fault", entry, { odometer_meters: entry[ODOMETER] })];
  }
  if (isUnmeasured) {
    summary.isUncertain = true;
    return [createAlert("driving_unmeasured", entry, { minutes: Math.floor(seconds / 60) })];
  }
  return isMoving(previous) && (isMoving(entry) || meters > 0) ? applyDrivingStep(summary, previous, entry) : [];
}

// An entry's measurement is its drowsy correction, in degrees.
function applyEntry(summary, entry) {
  const alerts = summary.previous ? applyStep(summary, summary.previous, entry) : [];
  summary.previous = entry;
  if (entry[MEASUREMENT] > 0 && isMoving(entry)) {
    alerts.push(createAlert("drowsy_steering", entry, { correction_degrees: entry[MEASUREMENT] }));
  }
  return alerts;
}

const findNewestEntry = ({ entries, newest }) => entries?.at(-1) ?? newest;

export function onMessage(message, context) {
  const report = parseReport(message);
  addEntry(context, createEntry(report, findDrowsyCorrection(report)));

  // Silence is measured on the server's clock: any report shows that the tracker is online.
  const timeoutSeconds = findNewestEntry(context.state)?.[SILENCE_TIMEOUT];
  if (timeoutSeconds > 0) {
    context.setTimer(SILENCE_TIMER_ID, Date.now() + timeoutSeconds * 1000);
  } else {
    context.cancelTimer(SILENCE_TIMER_ID);
  }
}

export function onTimer(id, context) {
  const newest = findNewestEntry(context.state);
  context.emit(createAlert("tracker_silent", newest, { silent_seconds: newest[SILENCE_TIMEOUT] }));
}

export const stateVersion = 2;

// The earlier layout has the sorted spans of time in which the vehicle drove or stood.
export function onUpgrade(previousStateVersion, context) {
  const { newestTimeSeconds, silenceTimeoutSeconds, spans = [] } = context.state;
  let [drivingSeconds, lastDriveSeconds, wasDriving, hasAlerted] = [0, 0, false, false];
  for (const [startSeconds, endSeconds, isDriving, hasSpanAlerted] of spans) {
    if (startSeconds > newestTimeSeconds) break;
    const gapSeconds = startSeconds - lastDriveSeconds;
    if (wasDriving && gapSeconds <= MAX_STEP_SECONDS) drivingSeconds += gapSeconds;
    wasDriving = isDriving;
    if (!isDriving) continue;
    if (gapSeconds >= BREAK_SECONDS) [drivingSeconds, hasAlerted] = [0, false];
    hasAlerted ||= hasSpanAlerted;
    drivingSeconds += endSeconds - startSeconds;
    lastDriveSeconds = endSeconds;
  }
  // The limit is reported once, by either version.
  drivingSeconds = hasAlerted ? DRIVING_LIMIT_SECONDS : Math.min(drivingSeconds, DRIVING_LIMIT_SECONDS - 1);
  finishUpgrade(context, { drivingSeconds, lastDriveSeconds, isUncertain: true }, newestTimeSeconds);
  context.state.newest = createEntry({ timeSeconds: newestTimeSeconds, odometerMeters: 0, speedKph: 0, silenceTimeoutSeconds }, 0);
}
