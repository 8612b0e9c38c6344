// Orders a vehicle's reports by device time on a live and a spare track; ../timeline.h explains how.
//
// Here a timeline is the detector's state. A track is an object with at least an `odometer`.

const MAX_REPORT_INTERVAL_SECONDS = 15;
const MAX_REPETITION_AGE_SECONDS = 600;
const MAX_RESEND_AGE_SECONDS = 3 * 86400;
const ODOMETER_UNIT_METERS = 200;
const CONFIRMATION_COUNT = 3;

function loadTimeline(context, createTrack) {
  if (context.state.live === undefined) {
    context.state = { liveSeconds: 0, spareSeconds: 0, gapStartSeconds: 0, live: createTrack(), spare: createTrack() };
  }
  return context.state;
}

// Wraps, so only differences are used.
const getOdometer = (report) => toUint16(divideIntegers(report.odometerMeters, ODOMETER_UNIT_METERS));

// Returns the most that getOdometer can advance in `seconds`.
const getMaxDistance = (seconds) => 1 + divideIntegers(seconds * MAX_SPEED_KPH * 1000, 3600 * ODOMETER_UNIT_METERS);

const hasBacklog = (timeline) => timeline.spareSeconds !== timeline.gapStartSeconds;

function precedesLiveTrack(timeline, report) {
  const age = timeline.liveSeconds - report.timeSeconds;
  const distance = toInt16(timeline.live.odometer - getOdometer(report));
  return age > 0 && age <= MAX_RESEND_AGE_SECONDS && distance > 0 && distance <= getMaxDistance(age);
}

function continuesSpareTrack(timeline, time) {
  const elapsed = time - timeline.spareSeconds;
  if (elapsed < 0 || elapsed > MAX_REPETITION_AGE_SECONDS || hasBacklog(timeline)) return false;
  return elapsed < Math.abs(time - timeline.liveSeconds);
}

function catchesUpWithSpareTrack(timeline, time) {
  const leadSeconds = timeline.spareSeconds - timeline.liveSeconds;
  return leadSeconds > 0 && leadSeconds <= MAX_REPORT_INTERVAL_SECONDS && time >= timeline.spareSeconds;
}

function closeGap(timeline) {
  timeline.spareSeconds = timeline.gapStartSeconds = timeline.liveSeconds;
}

function saveLiveTrack(timeline) {
  timeline.spare = { ...timeline.live };
  closeGap(timeline);
}

function advanceLiveTrack(timeline, time, elapsedSeconds) {
  timeline.liveSeconds = time;
  return { track: timeline.live, isBackward: false, elapsedSeconds };
}

function placeOldReport(timeline, report, differsFromLive) {
  const time = report.timeSeconds;
  const age = timeline.liveSeconds - time;
  const distance = toUint16(getOdometer(report) - timeline.live.odometer);
  if (age <= MAX_REPETITION_AGE_SECONDS && distance > 0 && distance <= getMaxDistance(MAX_REPORT_INTERVAL_SECONDS)) {
    // The vehicle has moved on, so this is the next report, from a clock that was set back.
    saveLiveTrack(timeline);
    return advanceLiveTrack(timeline, time, MAX_REPORT_INTERVAL_SECONDS);
  }
  const isStarted = hasBacklog(timeline);
  const gapEnd = isStarted ? timeline.spareSeconds : timeline.liveSeconds;
  if (time > timeline.gapStartSeconds && time < gapEnd) {
    if (!isStarted) timeline.spare = { ...timeline.live };
    timeline.spareSeconds = time;
    return { track: timeline.spare, isBackward: true, elapsedSeconds: isStarted ? gapEnd - time : 0 };
  }
  const isRepetition =
    age <= MAX_REPETITION_AGE_SECONDS ||
    precedesLiveTrack(timeline, report) ||
    (age <= MAX_RESEND_AGE_SECONDS && distance === 0 && differsFromLive) ||
    (time > gapEnd && time - gapEnd <= MAX_REPORT_INTERVAL_SECONDS);
  if (isRepetition) return null;
  saveLiveTrack(timeline);
  return advanceLiveTrack(timeline, time, 0);
}

// Advances the track to which `report` belongs. Returns null if it is repeated, or too late to use.
function placeReport(timeline, report, differsFromLive) {
  const time = report.timeSeconds;
  const elapsed = time - timeline.liveSeconds;
  if (elapsed > 0 && elapsed <= MAX_REPORT_INTERVAL_SECONDS && timeline.spareSeconds <= timeline.liveSeconds) {
    return advanceLiveTrack(timeline, time, elapsed);
  }
  if (catchesUpWithSpareTrack(timeline, time)) saveLiveTrack(timeline);
  if (elapsed === 0 || time === timeline.spareSeconds) return null;
  if (continuesSpareTrack(timeline, time)) {
    const { spare, spareSeconds } = timeline;
    saveLiveTrack(timeline);
    timeline.live = spare;
    return advanceLiveTrack(timeline, time, time - spareSeconds);
  }
  if (elapsed < 0) return placeOldReport(timeline, report, differsFromLive);
  if (elapsed > MAX_REPORT_INTERVAL_SECONDS) saveLiveTrack(timeline);
  return advanceLiveTrack(timeline, time, elapsed);
}
