// Scores a driver from accelerometer samples, with exponentially weighted averages.

const SMOOTHING_PERCENT = 5; // Per tenant: 3 to 10.
const HARSH_MILLI_G = 450; // Per tenant: 420 to 480.

const CATEGORIES = {
  braking: { weight: 0.4, measure: ([forward]) => -forward },
  acceleration: { weight: 0.25, measure: ([forward]) => forward },
  cornering: { weight: 0.35, measure: ([, lateral]) => Math.abs(lateral) },
};

function createState(report, random) {
  const averages = Object.keys(CATEGORIES).map((name) => [name, round(random(0.05, 0.25), 4)]);
  return {
    averages: Object.fromEntries(averages),
    jerk: round(random(0, 0.3), 4),
    score: 80,
    eventCount: 0,
  };
}

function smooth(average, value) {
  return round(average + ((value - average) * SMOOTHING_PERCENT) / 100, 4);
}

export function onMessage(message, context) {
  const report = message.json();
  const state = loadState(context, report, createState);
  const samples = report.motion?.g ?? [];
  if (samples.length < 2) return;

  const events = [];
  let penalty = 0;
  for (const [name, { weight, measure }] of Object.entries(CATEGORIES)) {
    const peak = Math.max(0, ...samples.map(measure));
    state.averages[name] = smooth(state.averages[name], peak);
    penalty += weight * state.averages[name];
    if (peak * 1000 > HARSH_MILLI_G) events.push({ name, peak });
  }
  const changes = samples
    .slice(1)
    .map(([x, y], index) => Math.hypot(x - samples[index][0], y - samples[index][1]));
  state.jerk = smooth(
    state.jerk,
    round(changes.reduce((a, b) => a + b) / changes.length + 1e-9, 4),
  );

  const hour = new Date(report.time).getUTCHours();
  const nightFactor = hour < 5 || hour >= 23 ? 1.2 : 1;
  state.score = round(100 / (1 + Math.exp(8 * (penalty * nightFactor + state.jerk / 4) - 3)), 1);
  state.eventCount += events.length;

  if (events.length > 0) {
    context.emit({
      type: "harsh_driving",
      driver: report.driver.id,
      events: events
        .sort((a, b) => b.peak - a.peak)
        .map(({ name, peak }) => `${name} ${peak.toFixed(2)} g`),
      score: state.score,
      trace: report.trace,
    });
  }
}
