// Compares each tire's temperature-compensated pressure with its own sliding window.

const WINDOW_SIZE = 32; // Per tenant: 24 to 40.
const MIN_DROP_KPA = 35; // Per tenant: 30 to 40.
const POSITIONS = { FL: "front left", FR: "front right", RL: "rear left", RR: "rear right" };

function compensate({ kpa, c }) {
  return round(((kpa + 101.3) * 293.15) / (c + 273.15) - 101.3, 1);
}

function createState(report, random) {
  const createTire = () => ({
    pressures: Array.from({ length: WINDOW_SIZE }, () => round(random(742, 758), 1)),
    alertCount: Math.floor(random(0, 5)),
    deviation: 0,
  });
  return {
    tires: Object.fromEntries(Object.keys(POSITIONS).map((position) => [position, createTire()])),
  };
}

function describe(values) {
  const sorted = values.slice().sort((a, b) => a - b);
  let sum = 0;
  let squareSum = 0;
  values.forEach((value) => {
    sum += value;
    squareSum += value * value;
  });
  const mean = sum / values.length;
  return {
    median: sorted[sorted.length >> 1],
    deviation: Math.sqrt(Math.max(0, squareSum / values.length - mean * mean)),
  };
}

export function onMessage(message, context) {
  const report = message.json();
  const state = loadState(context, report, createState);

  const findings = (report.tires ?? []).flatMap((reading) => {
    const tire = state.tires[reading.at];
    const pressure = compensate(reading);
    const { median, deviation } = describe(tire.pressures);
    tire.pressures = tire.pressures.slice(1).concat(pressure);
    tire.deviation = round(deviation, 2);
    if (median - pressure < MIN_DROP_KPA) return [];
    tire.alertCount += 1;
    return [
      {
        tire: POSITIONS[reading.at],
        pressure,
        dropPercent: round(100 * (1 - pressure / median), 1),
      },
    ];
  });

  if (findings.length) {
    context.emit({
      type: "tire_pressure",
      vehicle: message.key,
      advice:
        report.position.speed_kph > 60
          ? "Slow down and stop when safe"
          : "Inspect at the next stop",
      findings,
      trace: report.trace,
    });
  }
}
