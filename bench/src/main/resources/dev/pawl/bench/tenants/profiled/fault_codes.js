// Parses diagnostic trouble codes, ranks the vehicle's faults, and opens tickets for new or severe ones.

const MAX_FAULT_COUNT = 12; // Per tenant: 10 to 14.
const HALF_LIFE_HOURS = 24; // Per tenant: 12 to 72.
const TICKET_SEVERITY = 3;
const FAULT_PATTERN = /^(?<code>[PCBU]\d{4}) sev=(?<severity>[1-3]) (?<text>.+)$/;

const SYSTEMS = [
  [/^P03/, "ignition"],
  [/^P0[12]/, "fuel_and_air"],
  [/^P04/, "emissions"],
  [/^P0[7-9]/, "transmission"],
  [/^C/, "chassis"],
  [/^U/, "network"],
  [/./, "other"],
];

function findSystem(code) {
  return SYSTEMS.find(([pattern]) => pattern.test(code))[1];
}

function createState(report, random) {
  const now = getSeconds(report);
  const faults = {};
  for (let index = 0; index < MAX_FAULT_COUNT; index++) {
    const code = `P0${100 + index * 60 + Math.floor(random(0, 60))}`;
    faults[code] = {
      system: findSystem(code),
      severity: Math.floor(random(1, 4)),
      count: Math.floor(random(1, 9)),
      lastSeen: now - Math.floor(random(600, 400000)),
    };
  }
  return { faults, health: 100, worstSystem: "other" };
}

function getWeight(fault, now) {
  return round(
    fault.severity *
      Math.log2(1 + fault.count) *
      0.5 ** ((now - fault.lastSeen) / 3600 / HALF_LIFE_HOURS),
    3,
  );
}

export function onMessage(message, context) {
  const report = message.json();
  const state = loadState(context, report, createState);
  const now = getSeconds(report);
  const faults = new Map(Object.entries(state.faults));

  const tickets = [];
  for (const line of report.faults ?? []) {
    const { code, severity, text } = FAULT_PATTERN.exec(line).groups;
    const known = faults.get(code);
    faults.set(code, {
      system: known?.system ?? findSystem(code),
      severity: Number(severity),
      count: (known?.count ?? 0) + 1,
      lastSeen: now,
    });
    if (Number(severity) >= TICKET_SEVERITY) {
      const title = text.replace(/\b[a-z]/g, (letter) => letter.toUpperCase());
      tickets.push(`${known ? "Recurring" : "New"}: ${title} [${code}]`);
    }
  }

  const ranked = [...faults]
    .map(([code, fault]) => ({ code, fault, weight: getWeight(fault, now) }))
    .sort((a, b) => b.weight - a.weight || (a.code < b.code ? -1 : 1))
    .slice(0, MAX_FAULT_COUNT);
  const weightBySystem = new Map();
  for (const { fault, weight } of ranked) {
    weightBySystem.set(fault.system, (weightBySystem.get(fault.system) ?? 0) + weight);
  }
  state.faults = Object.fromEntries(ranked.map(({ code, fault }) => [code, fault]));
  state.worstSystem = [...weightBySystem].sort((a, b) => b[1] - a[1])[0][0];
  state.health = Math.max(0, round(100 - ranked.reduce((sum, { weight }) => sum + weight, 0), 1));

  if (tickets.length > 0) {
    context.emit({
      type: "maintenance_ticket",
      subject: `${message.key}: ${tickets.join("; ")}`,
      health: state.health,
      worstFaults: ranked.slice(0, 3).map(({ code }) => code),
      trace: report.trace,
    });
  }
}
