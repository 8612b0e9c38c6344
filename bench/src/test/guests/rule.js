// A guest of GuestBenchmark: seven JSON fields, a JSON state, and geofences from the configuration.

const fences = JSON.parse(pawl.config.text() || '{"features": []}').features;

export function onMessage(message, context) {
  const report = message.json();
  const state = context.state;
  state.count = (state.count ?? 0) + 1;
  state.max_speed_kph = Math.max(state.max_speed_kph ?? 0, report.speed_kph);
  if (report.speed_kph > 198) context.emit({ alert: "speeding", fence_count: fences.length });
}
