// Keeps a driver's duty log, and reports the remaining driving time at each change of duty.

const MAX_SEGMENT_COUNT = 30; // Per tenant: 24 to 36.
const DAILY_DRIVING_MINUTES = 540; // Per tenant: 480 to 660.
const BREAK_AFTER_MINUTES = 270; // Per tenant: 240 to 480.
const MIN_BREAK_MINUTES = 15;
const DUTIES = ["driving", "on_duty", "off_duty"];

function createState(report, random) {
  let end = Date.parse(report.time);
  const log = [{ duty: report.driver.duty, start: report.time }];
  while (log.length < MAX_SEGMENT_COUNT) {
    end -= Math.floor(random(60, 7200)) * 1000;
    log.unshift({
      duty: DUTIES[log.length % 3],
      start: new Date(end).toISOString().replace(".000", ""),
    });
  }
  return { driver: report.driver.id, log, remainingMinutes: 0 };
}

function listSegments(log, now) {
  const starts = log.map((entry) => new Date(entry.start));
  return log.map(({ duty }, index) => ({
    duty,
    start: starts[index],
    minutes: ((starts[index + 1] ?? now) - starts[index]) / 60000,
  }));
}

function getMinutesSinceBreak(segments) {
  let minutes = 0;
  for (const segment of [...segments].reverse()) {
    if (segment.duty === "off_duty" && segment.minutes >= MIN_BREAK_MINUTES) break;
    if (segment.duty === "driving") minutes += segment.minutes;
  }
  return minutes;
}

function formatMinutes(minutes) {
  const whole = Math.max(0, Math.floor(minutes));
  return `${Math.floor(whole / 60)}h${String(whole % 60).padStart(2, "0")}`;
}

export function onMessage(message, context) {
  const report = message.json();
  const state = loadState(context, report, createState);
  const now = new Date(report.time);
  const previousDuty = state.log.at(-1).duty;
  if (previousDuty !== report.driver.duty) {
    state.log.push({ duty: report.driver.duty, start: report.time });
    state.log.splice(0, state.log.length - MAX_SEGMENT_COUNT);
  }
  state.driver = report.driver.id;

  const segments = listSegments(state.log, now);
  const midnight = Date.UTC(now.getUTCFullYear(), now.getUTCMonth(), now.getUTCDate());
  const minutesByDuty = new Map(DUTIES.map((duty) => [duty, 0]));
  for (const { duty, start, minutes } of segments) {
    if (start >= midnight) minutesByDuty.set(duty, minutesByDuty.get(duty) + minutes);
  }
  const untilBreak = BREAK_AFTER_MINUTES - getMinutesSinceBreak(segments);
  state.remainingMinutes = round(
    Math.min(untilBreak, DAILY_DRIVING_MINUTES - minutesByDuty.get("driving")),
  );

  if (previousDuty !== report.driver.duty) {
    context.emit({
      type: state.remainingMinutes < 0 ? "hours_violation" : "duty_change",
      driver: state.driver,
      from: previousDuty,
      to: report.driver.duty,
      today: Object.fromEntries(
        [...minutesByDuty].map(([duty, minutes]) => [duty, formatMinutes(minutes)]),
      ),
      breakDueAt: new Date(now.getTime() + Math.round(untilBreak) * 60000).toISOString(),
      trace: report.trace,
    });
  }
}
