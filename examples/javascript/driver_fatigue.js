// Alerts on 4.5 hours of driving without a 45-minute break, on drowsy steering, and on a tracker that
// stops reporting, as ../driver_fatigue.c does.
//
// Driving time is a list of the device-time slots in which the vehicle moved, so the order of the reports
// does not matter. When the device time jumps, the list is saved, and it is restored if the time comes back.

const SLOT_SECONDS = 450;
const SLOT_COUNT = 64;
const SAVED_SLOT_COUNT = 48;
const DRIVING_LIMIT_SLOTS = 36;
const BREAK_SLOTS = 6;
const MIN_STILL_SAMPLES = 8;
const MIN_CORRECTION_DEGREES = 20;
const SILENCE_TIMER_ID = 1;

const getSlot = (timeSeconds) => divideIntegers(timeSeconds, SLOT_SECONDS);

// A slot's age is its distance from the newest report's slot, or for a saved one, from savedSlot.
function loadState(context) {
  if (context.state.drivingAges === undefined) {
    context.state = {
      drivingAges: [],
      newestTimeSeconds: 0,
      silenceTimeoutSeconds: 0,
      drowsyTimeSeconds: 0,
      savedDrivingAges: [],
      savedSlot: 0,
    };
  }
  return context.state;
}

const shiftAges = (ages, slotCount) => ages.map((age) => age + slotCount).filter((age) => age >= 0 && age < SLOT_COUNT);

// Counts the driving slots next to `startAge`, in the direction of `step`, up to the first break.
function countDrivingSlots(drivingAges, startAge, step) {
  let drivingCount = 0;
  for (let age = startAge + step, idleCount = 0; idleCount < BREAK_SLOTS; age += step) {
    idleCount = drivingAges.includes(age) ? 0 : idleCount + 1;
    if (idleCount === 0) drivingCount++;
  }
  return drivingCount;
}

function isInBreak(drivingAges, idleAge) {
  for (let first = idleAge; first > idleAge - BREAK_SLOTS && first >= 0; first--) {
    if (!drivingAges.some((age) => age >= first && age < first + BREAK_SLOTS)) return true;
  }
  return false;
}

// Marks a slot as driven. Returns the driving slots between breaks if this crossed the limit, or 0.
function recordDriving({ drivingAges, newestTimeSeconds }, timeSeconds) {
  const age = getSlot(newestTimeSeconds) - getSlot(timeSeconds);
  if (age >= SLOT_COUNT || drivingAges.includes(age)) return 0;
  const older = countDrivingSlots(drivingAges, age, 1);
  const newer = countDrivingSlots(drivingAges, age, -1);
  const previousTotal = isInBreak(drivingAges, age) ? Math.max(older, newer) : older + newer;
  drivingAges.push(age);
  const total = older + 1 + newer;
  return previousTotal < DRIVING_LIMIT_SLOTS && total >= DRIVING_LIMIT_SLOTS ? total : 0;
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

// Returns whether `slot` continues from before the last jump, or from before the first report.
function isReturn({ savedSlot, drivingAges }, slot) {
  return (savedSlot === 0 && drivingAges.length === 0) || toUint16(slot - savedSlot) <= 1;
}

// Moves the list to `slot`, with what the saved one knows of that time, and saves it as it was.
function jumpToSlot(state, newestSlot, slot) {
  const { drivingAges, savedDrivingAges } = state;
  const restoredAges = shiftAges(savedDrivingAges, toInt16(slot - state.savedSlot));
  state.drivingAges = [...new Set([...shiftAges(drivingAges, slot - newestSlot), ...restoredAges])];
  // Several wrong times in a row must not replace the real history with an empty one.
  if (drivingAges.length === 0 && savedDrivingAges.length > 0) return;
  state.savedDrivingAges = drivingAges.filter((age) => age < SAVED_SLOT_COUNT);
  state.savedSlot = toUint16(newestSlot);
}

// Makes `report` the newest one, unless it is part of a backlog. Returns true if its time jumped.
function advanceTime(state, report) {
  const slot = getSlot(report.timeSeconds);
  const newestSlot = getSlot(state.newestTimeSeconds);
  const elapsedSlots = slot - newestSlot;
  const isJump = elapsedSlots > 1 || (elapsedSlots < -1 && (elapsedSlots <= -SLOT_COUNT || isReturn(state, slot)));
  if (isJump) {
    jumpToSlot(state, newestSlot, slot);
  } else if (report.timeSeconds < state.newestTimeSeconds) {
    // A backlog shows that the last jump was a real gap, so there is nothing to return to.
    state.savedDrivingAges = [];
    state.savedSlot = toUint16(newestSlot);
    return false;
  } else if (elapsedSlots === 1) {
    state.drivingAges = shiftAges(state.drivingAges, 1);
    if (state.drivingAges.length === 0) state.savedDrivingAges = [];
  }
  state.newestTimeSeconds = report.timeSeconds;
  state.silenceTimeoutSeconds = report.silenceTimeoutSeconds;
  return isJump;
}

export function onMessage(message, context) {
  const report = parseReport(message);
  const state = loadState(context);
  const time = report.timeSeconds;
  const isJump = advanceTime(state, report);

  // Silence is measured on the server's clock: any report shows that the tracker is online.
  if (state.silenceTimeoutSeconds > 0) {
    context.setTimer(SILENCE_TIMER_ID, Date.now() + state.silenceTimeoutSeconds * 1000);
  } else {
    context.cancelTimer(SILENCE_TIMER_ID);
  }

  if (report.speedKph < MIN_DRIVING_SPEED_KPH || report.speedKph > MAX_SPEED_KPH) return;
  // If the time after a jump is right, the next report marks its slot.
  const drivingSlotCount = isJump ? 0 : recordDriving(state, time);
  const correctionDegrees = findDrowsyCorrection(report);
  if (drivingSlotCount > 0) {
    const minutes = divideIntegers(drivingSlotCount * SLOT_SECONDS, 60);
    context.emit({ alert: "driving_limit", device_time: time, minutes });
  } else if (correctionDegrees > 0 && state.drowsyTimeSeconds !== toUint16(time)) {
    state.drowsyTimeSeconds = toUint16(time);
    context.emit({ alert: "drowsy_steering", device_time: time, correction_degrees: correctionDegrees });
  }
}

export function onTimer(id, context) {
  const { newestTimeSeconds, silenceTimeoutSeconds } = context.state;
  context.emit({ alert: "tracker_silent", device_time: newestTimeSeconds, silent_seconds: silenceTimeoutSeconds });
}
