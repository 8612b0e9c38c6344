// Alerts when the tank loses more fuel than the distance and the time explain, as ../fuel_theft.c does.

const THRESHOLD_LITERS = 10;
const MAX_LEVEL_DECILITERS = 20000;
const IDLE_SECONDS_PER_DECILITER = 90;
const ZERO_LEVEL_INTERVAL_SECONDS = 30;
const MIN_CRUISING_SPEED_KPH = 20;

function createTrack(odometer = 0) {
  return { odometer, expectedDeciliters: 0, changeLiters: 0, changeCount: 0, hasOdometerJump: false, wasCruising: false };
}

// A sensor that drops out reads 0 or its maximum. A level of 0 that lasts is believed.
function isValidLevel(timeline, time, level) {
  if (level > 0) return level <= MAX_LEVEL_DECILITERS;
  const elapsed = time - timeline.liveSeconds;
  return timeline.live.changeCount > 0 ? elapsed >= ZERO_LEVEL_INTERVAL_SECONDS : elapsed > MAX_REPORT_INTERVAL_SECONDS;
}

// Returns whether the spare track is ahead in time but not in distance, so that its time was wrong.
function isSpareTrackStale({ live, liveSeconds, spare, spareSeconds }, time) {
  return (
    spareSeconds > liveSeconds &&
    time > spareSeconds &&
    time - liveSeconds <= MAX_RESEND_AGE_SECONDS &&
    live.expectedDeciliters > 0 &&
    toInt16(spare.odometer - live.odometer) <= 0
  );
}

// Lowers the expected level by the most that the vehicle can have used since the last report.
function subtractNormalUse({ track, isBackward, elapsedSeconds }, report, level) {
  const odometer = getOdometer(report);
  let driven = toUint16(isBackward ? track.odometer - odometer : odometer - track.odometer);
  const maxDriven = getMaxDistance(elapsedSeconds);
  const isCruising = report.speedKph >= MIN_CRUISING_SPEED_KPH && report.speedKph <= MAX_SPEED_KPH;
  if (driven > maxDriven) {
    const isForward = toInt16(driven) > 0 && driven <= report.odometerMeters / ODOMETER_UNIT_METERS;
    const hasLoss = track.changeCount > 0 && track.changeLiters < 0;
    const explainsLevel = track.expectedDeciliters - driven - level < THRESHOLD_LITERS * 10;
    // A jump from 0 is the end of a sensor dropout, not a distance.
    track.hasOdometerJump = isForward && track.odometer !== 0 && !hasLoss && explainsLevel;
  } else if (driven === 0 && elapsedSeconds > MAX_REPORT_INTERVAL_SECONDS) {
    // The odometer is stuck or has dropped out, so the distance in this gap is unknown.
    const isDropout = report.odometerMeters === 0 && elapsedSeconds > MAX_REPETITION_AGE_SECONDS;
    if (isDropout || (isCruising && track.wasCruising)) driven = maxDriven;
  }
  track.wasCruising = isCruising;
  track.odometer = odometer;

  const endTime = report.timeSeconds + (isBackward ? elapsedSeconds : 0);
  const idled =
    divideIntegers(endTime, IDLE_SECONDS_PER_DECILITER) -
    divideIntegers(endTime - elapsedSeconds, IDLE_SECONDS_PER_DECILITER);
  track.expectedDeciliters = Math.max(track.expectedDeciliters - Math.min(driven, maxDriven) - idled, 0);
}

// Returns the change in liters that `level` confirms, or 0 if there is none or distance may explain it.
function applyLevel(track, level, isParked) {
  const difference = level - track.expectedDeciliters;
  const liters = divideIntegers(difference, 10);
  let confirmedLiters = 0;
  if (Math.abs(liters) < THRESHOLD_LITERS) {
    // A moving average follows the noise. A siphon is slow, so losses add up while parked.
    if (difference > 0 || !isParked) track.expectedDeciliters += divideIntegers(difference, 4);
  } else {
    if (liters < 0 !== track.changeLiters < 0) track.changeCount = 0;
    if (track.changeCount === 0 || Math.abs(liters) < Math.abs(track.changeLiters)) track.changeLiters = liters;
    if (++track.changeCount < CONFIRMATION_COUNT) return 0;
    track.expectedDeciliters += track.changeLiters * 10;
    if (!track.hasOdometerJump) confirmedLiters = track.changeLiters;
  }
  track.changeCount = 0;
  track.hasOdometerJump = false;
  return confirmedLiters;
}

export function onMessage(message, context) {
  const report = parseReport(message);
  const timeline = loadTimeline(context, createTrack);
  const time = report.timeSeconds;
  // The median filters out the spikes of sloshing fuel.
  const level = report.fuelDeciliters.sort()[report.fuelDeciliters.length >> 1];
  if (!isValidLevel(timeline, time, level)) return;
  if (isSpareTrackStale(timeline, time)) saveLiveTrack(timeline);
  // An old report with more fuel than the tank has now is from before a theft.
  const expected = timeline.live.expectedDeciliters;
  const step = placeReport(timeline, report, expected > 0 && level - expected >= THRESHOLD_LITERS * 10);
  if (step === null) return;
  if (step.elapsedSeconds === 0) Object.assign(step.track, createTrack());

  // Backward in time, the empty part of the tank shrinks as the level does forward.
  const trackLevel = step.isBackward ? MAX_LEVEL_DECILITERS - level : level;
  subtractNormalUse(step, report, trackLevel);
  const changeLiters = applyLevel(step.track, trackLevel, report.speedKph < MIN_DRIVING_SPEED_KPH);
  if (changeLiters >= 0) return;
  context.emit({ alert: "fuel_theft", device_time: time, missing_liters: -changeLiters });

  // The other track may be about to confirm the same theft, so it starts again.
  if (step.isBackward) {
    timeline.live = createTrack(timeline.live.odometer);
  } else {
    timeline.spare = createTrack();
    closeGap(timeline);
  }
}
