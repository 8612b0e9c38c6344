// Fits the fuel level against distance over a sliding window, and reports drops and refuelling.

const WINDOW_SIZE = 30; // Per tenant: 24 to 36.
const TANK_LITERS = 400; // Per tenant: 200 to 600.
const MIN_DROP_PERCENT = 4;
const MIN_REFUEL_PERCENT = 20;

function createState(report, random) {
  const now = getSeconds(report);
  const { fuel_pct: level, odometer_km: odometer } = report.engine;
  const readings = Array.from({ length: WINDOW_SIZE }, (_, index) => {
    const age = WINDOW_SIZE - index;
    return {
      time: now - age * REPORT_INTERVAL_SECONDS,
      km: round(odometer - age * 0.32, 1),
      level: round(level + age * 0.08 + random(-0.4, 0.4), 1),
    };
  });
  return { readings, lostLiters: round(random(0, 90), 1), litersPer100Km: 0 };
}

function getMedian(values) {
  const sorted = [...values].sort((a, b) => a - b);
  const middle = sorted.length >> 1;
  return sorted.length % 2 ? sorted[middle] : (sorted[middle - 1] + sorted[middle]) / 2;
}

function fitLine(points) {
  const getMean = (select) => points.reduce((sum, point) => sum + select(point), 0) / points.length;
  const meanKm = getMean((point) => point.km);
  const meanLevel = getMean((point) => point.level);
  const variance = getMean(({ km }) => (km - meanKm) * (km - meanKm));
  const covariance = getMean(({ km, level }) => (km - meanKm) * (level - meanLevel));
  return variance > 0.01 ? covariance / variance : 0;
}

export function onMessage(message, context) {
  const report = message.json();
  const state = loadState(context, report, createState);
  const { fuel_pct: level, odometer_km: km, running } = report.engine;
  const change = level - getMedian(state.readings.slice(-5).map((reading) => reading.level));

  if (change > MIN_REFUEL_PERCENT) {
    // The window stays comparable across a refuelling.
    for (const reading of state.readings) {
      reading.level = round(reading.level + change, 1);
    }
  }
  state.readings.push({ time: getSeconds(report), km, level });
  state.readings.shift();
  state.litersPer100Km = round(-fitLine(state.readings) * TANK_LITERS, 1);

  if (change < -MIN_DROP_PERCENT || change > MIN_REFUEL_PERCENT) {
    const liters = round((Math.abs(change) / 100) * TANK_LITERS, 1);
    if (change < 0) {
      state.lostLiters = round(state.lostLiters + liters, 1);
    }
    const { lat, lon } = report.position;
    context.emit({
      type: change > 0 ? "refuel" : running ? "fuel_leak" : "fuel_theft",
      vehicle: message.key,
      liters,
      litersPer100Km: state.litersPer100Km,
      location: `${lat.toFixed(4)},${lon.toFixed(4)}`,
      trace: report.trace,
    });
  }
}
