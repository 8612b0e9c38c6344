// Alerts on 4.5 hours of driving without a 45-minute break, on drowsy steering, and on a tracker that
// stops reporting, as ../driver_fatigue.c does.
//
// The state is a sorted list of the spans of device time in which the vehicle drove or stood, each as
// [startSeconds, endSeconds, isDriving, hasAlerted, isInSequence, startMeters, endMeters]. The flags are
// 0 or 1, so that a full list fits in 64 KiB. The C source explains the rules.

const [START, END, IS_DRIVING, HAS_ALERTED, IS_IN_SEQUENCE, START_METERS, END_METERS] = [0, 1, 2, 3, 4, 5, 6];
const DRIVING_LIMIT_SECONDS = 270 * 60;
const BREAK_SECONDS = 45 * 60;
const MAX_MERGE_SECONDS = 60;
const MAX_INTERVAL_SECONDS = 16 * 60;
const MAX_MISPLACED_SECONDS = BREAK_SECONDS / 2;
const MAX_MISPLACED_METERS = 50000;
const MAX_BACKLOG_SECONDS = 8 * 3600;
const MIN_SPAN_COUNT = 64;
const MAX_SPAN_COUNT = 1024;
const RETENTION_SECONDS = 86400;
const MIN_STILL_SAMPLES = 8;
const MIN_CORRECTION_DEGREES = 20;
const SILENCE_TIMER_ID = 1;

function loadState(context) {
  const { newestTimeSeconds = 0, silenceTimeoutSeconds = 0, drowsyTimeSeconds = 0, previousTimeSeconds = 0, spans = [] } = context.state;
  return (context.state = { newestTimeSeconds, silenceTimeoutSeconds, drowsyTimeSeconds, previousTimeSeconds, spans });
}

const createSpan = (time, meters, isDriving) => [time, time, isDriving, 0, 0, meters, meters];

const findSpan = (spans, time) => spans.findLastIndex((span) => span[END] < time) + 1;

const getGapBefore = (spans, index) =>
  index > 0 && index < spans.length ? spans[index][START] - spans[index - 1][END] : Infinity;

const isSingleReport = (span) => span[START] === span[END];

const hasNeighborsWithin = (spans, index, seconds) =>
  getGapBefore(spans, index) <= seconds && getGapBefore(spans, index + 1) <= seconds;

function isTimeConfirmed(spans, index) {
  const span = spans[index];
  if (!isSingleReport(span) || (span[IS_IN_SEQUENCE] && index + 1 < spans.length)) return true;
  return (
    hasNeighborsWithin(spans, index, MAX_INTERVAL_SECONDS) &&
    (!span[IS_DRIVING] ||
      spans[index - 1][IS_DRIVING] ||
      spans[index + 1][IS_DRIVING] ||
      spans[index - 1][END_METERS] !== spans[index + 1][START_METERS])
  );
}

// Returns whether the odometer puts `span` elsewhere in the trip than between the other two.
function isMisplaced(spans, earlier, span, later) {
  const meters = span[START_METERS];
  const fromMeters = earlier[END_METERS];
  const toMeters = later[START_METERS];
  if (fromMeters > toMeters || (meters >= fromMeters && meters <= toMeters)) return false;
  return (
    Math.min(meters, fromMeters) >= spans[0][START_METERS] &&
    Math.max(meters, toMeters) <= spans.at(-1)[END_METERS] + MAX_MISPLACED_METERS
  );
}

// Returns the driving seconds between two breaks if they have newly reached the limit, or 0.
function checkDrivingLimit(spans, time) {
  if (spans[findSpan(spans, time)]?.[HAS_ALERTED]) return 0;
  let [total, misplacedSeconds, first, laterIndex] = [0, 0, 0, 0];
  let lastDrive = createSpan(0, 0, 0);
  for (let index = 0; index < spans.length; index++) {
    const span = spans[index];
    const gap = getGapBefore(spans, index + 1);
    if (span[IS_DRIVING] && isTimeConfirmed(spans, index)) {
      const seconds = span[END] - span[START] + (gap <= MAX_INTERVAL_SECONDS && isTimeConfirmed(spans, index + 1) ? gap : 0);
      while (laterIndex + 1 < spans.length && spans[laterIndex][END] <= span[START] + MAX_MISPLACED_SECONDS) laterIndex++;
      const mayBeMisplaced = index > first && misplacedSeconds + seconds <= MAX_MISPLACED_SECONDS;
      if (isSingleReport(span) && hasNeighborsWithin(spans, index, MAX_MERGE_SECONDS)) {
        total += seconds;
      } else if (mayBeMisplaced && isMisplaced(spans, lastDrive, span, spans[laterIndex])) {
        misplacedSeconds += seconds;
      } else {
        total += misplacedSeconds + seconds;
        misplacedSeconds = 0;
        lastDrive = span;
      }
    }
    if (span[END] + gap - lastDrive[END] < BREAK_SECONDS) continue;
    if (total >= DRIVING_LIMIT_SECONDS) {
      const periodSpans = spans.slice(first, index + 1);
      const hasAlerted = periodSpans.some((other) => other[HAS_ALERTED]);
      for (const other of periodSpans) other[HAS_ALERTED] = other[IS_DRIVING];
      if (!hasAlerted) return total;
    }
    first = index + 1;
    total = misplacedSeconds = 0;
  }
  return 0;
}

function markInSequence(spans, time) {
  const span = spans[findSpan(spans, time)];
  if (span) span[IS_IN_SEQUENCE] = 1;
}

// Adds a report to the spans. Returns whether it continues one of them forward.
function recordActivity(spans, time, meters, isDriving) {
  const index = findSpan(spans, time);
  const [previous, next] = [spans[index - 1], spans[index]];
  const sincePrevious = previous ? time - previous[END] : Infinity;
  const untilNext = next ? next[START] - time : Infinity;
  if (sincePrevious <= MAX_MERGE_SECONDS && previous[IS_DRIVING] === isDriving) {
    previous[END] = time;
    // An odometer that passes the adjoining span's belongs to a report with a wrong time.
    const passesNext = untilNext <= MAX_MERGE_SECONDS && previous[END_METERS] <= next[START_METERS] && meters > next[START_METERS];
    if (!passesNext) previous[END_METERS] = meters;
    if (getGapBefore(spans, index - 1) <= MAX_MERGE_SECONDS && spans[index - 2][IS_DRIVING] === isDriving) {
      previous[START_METERS] = spans[index - 2][END_METERS];
    }
    // A span that this report contradicts had wrong times.
    if (next?.[END] === time) spans.splice(index, 1);
    else if (untilNext <= 0) next[START] = time + 1;
  } else if (untilNext > 0 && untilNext <= MAX_MERGE_SECONDS && next[IS_DRIVING] === isDriving) {
    next[START] = time;
    next[START_METERS] = meters;
  } else if (untilNext > 0) {
    spans.splice(index, 0, createSpan(time, meters, isDriving));
  }
  return sincePrevious <= MAX_INTERVAL_SECONDS && sincePrevious < untilNext;
}

function dropFarthestSpan(spans, time) {
  const firstDistance = time - spans[0][END];
  const lastDistance = spans.at(-1)[START] - time;
  if (spans.length <= (Math.max(firstDistance, lastDistance) > RETENTION_SECONDS ? MIN_SPAN_COUNT : MAX_SPAN_COUNT)) return;
  spans.splice(firstDistance >= lastDistance ? 0 : -1, 1);
}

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

export function onMessage(message, context) {
  const report = parseReport(message);
  const state = loadState(context);
  const time = report.timeSeconds;
  const isDriving = report.speedKph >= MIN_DRIVING_SPEED_KPH && report.speedKph <= MAX_SPEED_KPH;
  const interval = time - state.previousTimeSeconds;
  const isInSequence = state.spans.length > 0 && interval !== 0 && Math.abs(interval) <= MAX_INTERVAL_SECONDS;
  const continuesSpan = recordActivity(state.spans, time, report.odometerMeters, Number(isDriving));
  if (isInSequence) {
    markInSequence(state.spans, state.previousTimeSeconds);
    markInSequence(state.spans, time);
  }
  state.previousTimeSeconds = time;
  dropFarthestSpan(state.spans, time);
  if (continuesSpan || time >= state.newestTimeSeconds || state.newestTimeSeconds - time >= MAX_BACKLOG_SECONDS) {
    state.newestTimeSeconds = time;
    state.silenceTimeoutSeconds = report.silenceTimeoutSeconds;
  }

  // Silence is measured on the server's clock: any report shows that the tracker is online.
  if (state.silenceTimeoutSeconds > 0) {
    context.setTimer(SILENCE_TIMER_ID, Date.now() + state.silenceTimeoutSeconds * 1000);
  } else {
    context.cancelTimer(SILENCE_TIMER_ID);
  }

  const drivingSeconds = checkDrivingLimit(state.spans, time);
  const correctionDegrees = isDriving ? findDrowsyCorrection(report) : 0;
  if (drivingSeconds > 0) {
    context.emit({ alert: "driving_limit", device_time: time, minutes: divideIntegers(drivingSeconds, 60) });
  } else if (correctionDegrees > 0 && state.drowsyTimeSeconds !== toUint16(time)) {
    state.drowsyTimeSeconds = toUint16(time);
    context.emit({ alert: "drowsy_steering", device_time: time, correction_degrees: correctionDegrees });
  }
}

export function onTimer(id, context) {
  const { newestTimeSeconds, silenceTimeoutSeconds } = context.state;
  context.emit({ alert: "tracker_silent", device_time: newestTimeSeconds, silent_seconds: silenceTimeoutSeconds });
}
