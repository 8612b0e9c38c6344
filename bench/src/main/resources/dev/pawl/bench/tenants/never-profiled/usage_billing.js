// Prices each kilometer by a tariff of conditions, keeps daily totals, and reports the running bill.

const BASE_CENTS_PER_KM = 12; // Per tenant: 8 to 20.
const RETAINED_DAY_COUNT = 28; // Per tenant: 21 to 35.
const NOTICE_INTERVAL_KM = 2;
const DAY_MILLIS = 86400000;

const OPERATORS = {
  ">": (value, operand) => value > operand,
  "<": (value, operand) => value < operand,
  in: (value, operand) => operand.includes(value),
};

function compile(condition) {
  if (condition.all) {
    const parts = condition.all.map(compile);
    return (facts) => parts.every((part) => part(facts));
  }
  if (condition.any) {
    const parts = condition.any.map(compile);
    return (facts) => parts.some((part) => part(facts));
  }
  const [path, operator, operand] = condition;
  const names = path.split(".");
  return (facts) =>
    OPERATORS[operator](
      names.reduce((value, name) => value?.[name], facts),
      operand,
    );
}

const SURCHARGES = [
  {
    name: "night",
    factor: 1.4,
    when: {
      any: [
        ["clock.hour", "<", 5],
        ["clock.hour", ">", 22],
      ],
    },
  },
  {
    name: "rush hour",
    factor: 1.25,
    when: {
      all: [
        ["clock.hour", "in", [7, 8, 16, 17]],
        ["clock.weekday", "in", [1, 2, 3, 4, 5]],
      ],
    },
  },
  { name: "weekend", factor: 0.9, when: ["clock.weekday", "in", [0, 6]] },
  { name: "urban", factor: 1.15, when: ["road.limit_kph", "<", 60] },
  {
    name: "fast",
    factor: 1.3,
    when: {
      all: [
        ["position.speed_kph", ">", 75],
        ["engine.rpm", ">", 1700],
      ],
    },
  },
  { name: "faulty", factor: 1.05, when: ["faults.length", ">", 0] },
].map(({ when, ...surcharge }) => ({ ...surcharge, applies: compile(when) }));

function formatDay(millis) {
  return new Date(millis).toISOString().split("T")[0];
}

function createState(report, random) {
  const days = {};
  for (let age = RETAINED_DAY_COUNT - 1; age >= 0; age--) {
    const km = round(random(20, 400), 1);
    days[formatDay(Date.parse(report.time) - age * DAY_MILLIS)] = {
      km,
      cents: round(km * random(10, 18), 2),
    };
  }
  return { odometerKm: report.engine.odometer_km, days, monthCents: 0 };
}

export function onMessage(message, context) {
  const report = message.json();
  const state = loadState(context, report, createState);
  const time = new Date(report.time);
  const facts = { ...report, clock: { hour: time.getUTCHours(), weekday: time.getUTCDay() } };
  const surcharges = SURCHARGES.filter(({ applies }) => applies(facts));
  const centsPerKm = surcharges.reduce((price, { factor }) => price * factor, BASE_CENTS_PER_KM);

  const previousKm = state.odometerKm;
  state.odometerKm = report.engine.odometer_km;
  const km = Math.max(0, state.odometerKm - previousKm);
  const today = formatDay(time);
  const total = (state.days[today] ??= { km: 0, cents: 0 });
  total.km = round(total.km + km, 1);
  total.cents = round(total.cents + km * centsPerKm, 2);

  const oldestDay = formatDay(time - (RETAINED_DAY_COUNT - 1) * DAY_MILLIS);
  let monthCents = 0;
  for (const day in state.days) {
    if (day < oldestDay) delete state.days[day];
    else if (day.startsWith(today.slice(0, 7))) monthCents += state.days[day].cents;
  }
  state.monthCents = Math.round(monthCents);

  if (
    Math.floor(state.odometerKm / NOTICE_INTERVAL_KM) > Math.floor(previousKm / NOTICE_INTERVAL_KM)
  ) {
    const [busiestDay] = Object.entries(state.days).sort(([, a], [, b]) => b.km - a.km)[0];
    context.emit({
      type: "running_bill",
      amount: `€${(monthCents / 100).toFixed(2).replace(/\B(?=(\d{3})+\.)/g, ",")}`,
      surcharges: surcharges.map(({ name }) => name),
      busiestDay,
      trace: report.trace,
    });
  }
}
