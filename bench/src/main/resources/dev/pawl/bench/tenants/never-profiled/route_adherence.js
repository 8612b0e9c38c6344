// Matches a vehicle to the nearest leg of its planned route, and estimates arrivals at the next stops.

const STOP_COUNT = 36; // Per tenant: 28 to 44.
const ROUTE_SEED = 500; // Per tenant: 1 to 100000.
const CORRIDOR_METERS = 3000; // Per tenant: 2600 to 3400.
const METERS_PER_DEGREE = { lat: 111290, lon: 66500 };

class Point {
  constructor(x, y) {
    this.x = x;
    this.y = y;
  }

  static fromPosition({ lat, lon }) {
    return new Point((lon + 2.95) * METERS_PER_DEGREE.lon, (lat - 53.4) * METERS_PER_DEGREE.lat);
  }

  subtract(other) {
    return new Point(this.x - other.x, this.y - other.y);
  }

  dot(other) {
    return this.x * other.x + this.y * other.y;
  }

  get length() {
    return Math.sqrt(this.dot(this));
  }
}

class Leg {
  constructor(name, start, end) {
    this.name = name;
    this.start = start;
    this.direction = end.subtract(start);
  }

  project(point) {
    const offset = point.subtract(this.start);
    const fraction = Math.min(
      1,
      Math.max(0, offset.dot(this.direction) / this.direction.dot(this.direction)),
    );
    const nearest = new Point(this.direction.x * fraction, this.direction.y * fraction);
    return { leg: this, fraction, meters: offset.subtract(nearest).length };
  }
}

const LEGS = (() => {
  const random = createRandom(ROUTE_SEED);
  const stops = Array.from({ length: STOP_COUNT }, (_, index) => {
    const angle = (2 * Math.PI * index) / STOP_COUNT;
    const radius = random(6500, 8500);
    return new Point(Math.round(radius * Math.cos(angle)), Math.round(radius * Math.sin(angle)));
  });
  return stops.map(
    (stop, index) => new Leg(`Stop ${index + 1}`, stop, stops[(index + 1) % STOP_COUNT]),
  );
})();

function matchLeg(position) {
  const point = Point.fromPosition(position);
  return LEGS.map((leg) => leg.project(point)).reduce((best, match) =>
    match.meters < best.meters ? match : best,
  );
}

function createState(report, random) {
  const { leg, meters } = matchLeg(report.position);
  return {
    leg: leg.name,
    isOffRoute: meters > CORRIDOR_METERS,
    meanKph: round(random(25, 50), 2),
    arrivals: [],
  };
}

export function onMessage(message, context) {
  const report = message.json();
  const state = loadState(context, report, createState);
  const { leg, fraction, meters } = matchLeg(report.position);
  state.meanKph = round(Math.max(5, 0.9 * state.meanKph + 0.1 * report.position.speed_kph), 2);

  const index = LEGS.indexOf(leg);
  let remainingMeters = -fraction * leg.direction.length;
  state.arrivals = [0, 1, 2].map((offset) => {
    remainingMeters += LEGS[(index + offset) % STOP_COUNT].direction.length;
    const time = new Date(
      Date.parse(report.time) + Math.round((remainingMeters / state.meanKph) * 3600),
    );
    return {
      stop: LEGS[(index + offset + 1) % STOP_COUNT].name,
      eta: time.toISOString().slice(11, 16),
    };
  });

  const isOffRoute = meters > CORRIDOR_METERS;
  if (isOffRoute !== state.isOffRoute || (!isOffRoute && leg.name !== state.leg)) {
    context.emit({
      type: isOffRoute ? "left_route" : state.isOffRoute ? "rejoined_route" : "passed_stop",
      near: leg.name,
      offsetMeters: Math.round(meters),
      arrivals: state.arrivals,
      trace: report.trace,
    });
  }
  Object.assign(state, { leg: leg.name, isOffRoute });
}
