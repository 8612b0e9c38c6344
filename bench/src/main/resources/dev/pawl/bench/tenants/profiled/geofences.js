// Reports when a vehicle enters or leaves a customer's site, and keeps statistics for each site.

const SITE_COUNT = 24; // Per tenant: 20 to 28.
const LAYOUT_SEED = 500; // Per tenant: 1 to 100000.
const MAX_REMEMBERED_SITES = 8;

const SITES = createSites(createRandom(LAYOUT_SEED));

function createSites(random) {
  return Array.from({ length: SITE_COUNT }, (_, index) => {
    const center = { lat: random(53.32, 53.48), lon: random(-3.08, -2.82) };
    const cornerCount = Math.floor(random(6, 14));
    const polygon = Array.from({ length: cornerCount }, (_, corner) => {
      const angle = (2 * Math.PI * corner) / cornerCount;
      const radius = random(0.012, 0.028);
      return [
        round(center.lon + 1.7 * radius * Math.cos(angle), 5),
        round(center.lat + radius * Math.sin(angle), 5),
      ];
    });
    const longitudes = polygon.map(([lon]) => lon);
    const latitudes = polygon.map(([, lat]) => lat);
    return {
      id: `site-${String(index + 1).padStart(3, "0")}`,
      kind: ["depot", "customer", "restricted"][index % 3],
      center,
      polygon,
      bounds: {
        west: Math.min(...longitudes),
        east: Math.max(...longitudes),
        south: Math.min(...latitudes),
        north: Math.max(...latitudes),
      },
    };
  });
}

function contains({ bounds, polygon }, { lat, lon }) {
  if (lon < bounds.west || lon > bounds.east || lat < bounds.south || lat > bounds.north) {
    return false;
  }
  let isInside = false;
  for (let index = 0, previous = polygon.length - 1; index < polygon.length; previous = index++) {
    const [x1, y1] = polygon[index];
    const [x2, y2] = polygon[previous];
    if (y1 > lat !== y2 > lat && lon < ((x2 - x1) * (lat - y1)) / (y2 - y1) + x1) {
      isInside = !isInside;
    }
  }
  return isInside;
}

function createState(report, random) {
  const now = getSeconds(report);
  return {
    inside: SITES.filter((site) => contains(site, report.position)).map((site) => [site.id, now]),
    nearest: null,
    visits: SITES.slice(0, MAX_REMEMBERED_SITES).map((site) => ({
      site: site.id,
      count: Math.floor(random(1, 40)),
      dwellSeconds: Math.floor(random(300, 90000)),
      leftAt: now - Math.floor(random(600, 600000)),
    })),
  };
}

function recordVisit(state, site, dwellSeconds, now) {
  let visit = state.visits.find((candidate) => candidate.site === site);
  if (!visit) {
    visit = { site, count: 0, dwellSeconds: 0, leftAt: now };
    state.visits.push(visit);
  }
  visit.count++;
  visit.dwellSeconds += dwellSeconds;
  visit.leftAt = now;
  state.visits = state.visits.sort((a, b) => b.leftAt - a.leftAt).slice(0, MAX_REMEMBERED_SITES);
}

export function onMessage(message, context) {
  const report = message.json();
  const state = loadState(context, report, createState);
  const now = getSeconds(report);
  const enteredAt = new Map(state.inside);
  const current = new Set(
    SITES.filter((site) => contains(site, report.position)).map((site) => site.id),
  );

  const changes = [];
  for (const [site, since] of enteredAt) {
    if (!current.has(site)) {
      enteredAt.delete(site);
      recordVisit(state, site, now - since, now);
      changes.push({ site, event: "exit", dwellMinutes: round((now - since) / 60, 1) });
    }
  }
  for (const site of current) {
    if (!enteredAt.has(site)) {
      enteredAt.set(site, now);
      changes.push({ site, event: "enter" });
    }
  }
  state.inside = [...enteredAt];
  state.nearest = SITES.filter((site) => site.kind === "depot")
    .map((site) => ({ site: site.id, meters: getDistanceMeters(report.position, site.center) }))
    .reduce((best, candidate) => (candidate.meters < best.meters ? candidate : best));

  if (changes.length > 0) {
    context.emit({
      type: "geofence",
      vehicle: message.key,
      time: report.time,
      changes,
      nearestDepot: state.nearest,
      trace: report.trace,
    });
  }
}
