// Alerts on speeding, and rates its severity by the vehicle's speeds in a sliding window.

const WINDOW_SECONDS = 1500; // Per tenant: 1200 to 1800.
const TOLERANCE_PERCENT = 20; // Per tenant: 15 to 25.
const DEFAULT_LIMIT_KPH = 80;

const SEVERITIES = [
  { name: "critical", applies: ({ excess, share }) => excess > 30 && share > 0.25 },
  { name: "major", applies: ({ excess, share }) => excess > 20 || share > 0.3 },
  { name: "minor", applies: () => true },
];

function createState(report, random) {
  const now = getSeconds(report);
  const samples = [];
  for (let age = WINDOW_SECONDS; age > 0; age -= REPORT_INTERVAL_SECONDS) {
    samples.push([now - age, round(random(0, 85), 1), random(0, 1) < 0.5 ? 50 : 80]);
  }
  return { samples, violationCount: Math.floor(random(0, 200)), medianKph: 0, p85Kph: 0 };
}

function getPercentile(sortedValues, fraction) {
  const position = (sortedValues.length - 1) * fraction;
  const lower = sortedValues[Math.floor(position)];
  return lower + (sortedValues[Math.ceil(position)] - lower) * (position % 1);
}

function isSpeeding([, speedKph, limitKph]) {
  return speedKph > limitKph * (1 + TOLERANCE_PERCENT / 100);
}

export function onMessage(message, context) {
  const report = message.json();
  const state = loadState(context, report, createState);
  const now = getSeconds(report);
  const speedKph = report.position.speed_kph;
  const limitKph = report.road?.limit_kph ?? DEFAULT_LIMIT_KPH;
  const sample = [now, speedKph, limitKph];
  state.samples = [...state.samples.filter(([time]) => now - time < WINDOW_SECONDS), sample];

  const speeds = state.samples
    .map(([, speed]) => speed)
    .filter((speed) => speed > 0)
    .sort((a, b) => a - b);
  if (speeds.length > 0) {
    state.medianKph = round(getPercentile(speeds, 0.5), 1);
    state.p85Kph = round(getPercentile(speeds, 0.85), 1);
  }

  if (isSpeeding(sample)) {
    state.violationCount++;
    const share = state.samples.filter(isSpeeding).length / state.samples.length;
    const excess = speedKph - limitKph;
    context.emit({
      type: "speeding",
      severity: SEVERITIES.find((severity) => severity.applies({ excess, share })).name,
      text: `${report.driver.id} drove ${speedKph.toFixed(0)} km/h on ${report.road?.name ?? "an unknown road"} (limit ${limitKph})`,
      p85Kph: state.p85Kph,
      violationCount: state.violationCount,
      trace: report.trace,
    });
  }
}
