// Keeps a sliding window of cargo temperatures, and reports excursions with the mean kinetic temperature.

const WINDOW_SIZE = 100; // Per tenant: 60 to 140.
const MAX_TENTHS_CELSIUS = 80; // Per tenant: 75 to 85.
const ACTIVATION_KELVIN = 10000;
const ZERO_CELSIUS = 273.15;

function createState(report, random) {
  const now = getSeconds(report);
  const readings = Array.from({ length: WINDOW_SIZE }, (_, index) => ({
    time: now - (WINDOW_SIZE - index) * REPORT_INTERVAL_SECONDS,
    temps: [round(random(2, 6), 1), round(random(2, 6), 1), round(random(2, 7), 1)],
    door: random(0, 1) < 0.1,
  }));
  return { readings, excursionSeconds: Math.floor(random(0, 5000)) };
}

function getMeanKineticCelsius(readings) {
  const sum = readings
    .map(({ temps }) => Math.max(...temps) + ZERO_CELSIUS)
    .reduce((total, kelvin) => total + Math.exp(-ACTIVATION_KELVIN / kelvin), 0);
  return round(ACTIVATION_KELVIN / -Math.log(sum / readings.length) - ZERO_CELSIUS, 2);
}

export function onMessage(message, context) {
  const report = message.json();
  const state = loadState(context, report, createState);
  if (!report.cargo) return;
  const { probes, door_open: door } = report.cargo;
  const now = getSeconds(report);
  const elapsedSeconds = now - state.readings.at(-1).time;
  state.readings.push({ time: now, temps: probes.map((probe) => probe.temp_c), door });
  state.readings.shift();

  const warmProbes = probes.filter((probe) => probe.temp_c * 10 > MAX_TENTHS_CELSIUS);
  if (warmProbes.length > 0) {
    state.excursionSeconds += elapsedSeconds;
    const lastOpening = state.readings.findLast((reading) => reading.door);
    context.emit({
      type: "temperature_excursion",
      probes: warmProbes.map(({ id, temp_c }) => `${id}: ${temp_c.toFixed(1)} °C`).join(", "),
      meanKineticCelsius: getMeanKineticCelsius(state.readings),
      doorOpenedAt: lastOpening ? new Date(lastOpening.time * 1000).toISOString() : null,
      excursionMinutes: Math.floor(state.excursionSeconds / 60),
      trace: report.trace,
    });
  }
}
