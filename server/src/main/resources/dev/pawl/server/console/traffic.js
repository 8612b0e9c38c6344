// Shows the totals, charts and busiest tenants of /v1/traffic.

import { drawChart, WINDOW_SECONDS } from "./chart.js";
import { getNodeStyle } from "./cluster.js";
import {
  createElement,
  createFact,
  createTable,
  getElement,
  replaceContent,
  setText,
} from "./dom.js";
import { formatCompact, formatCount } from "./format.js";

const THROUGHPUT_SERIES = [
  { label: "Applied", field: "applied_per_second" },
  { label: "Refused", field: "refused_per_second" },
];
const LATENCY_SERIES = [
  { label: "p50", field: "ack_p50_millis" },
  { label: "p99", field: "ack_p99_millis" },
];

let samples = [];

export function showTraffic(traffic, isClusterWide) {
  const timeMillis = performance.now();
  samples = samples.filter((sample) => timeMillis - sample.timeMillis <= WINDOW_SECONDS * 1000);
  samples.push({ ...traffic, timeMillis });
  showTotals(traffic, isClusterWide);
  drawCharts();
  showNodeRates(traffic.nodes);
  showTenants(traffic.tenants);
  const missingIds = traffic.missing_node_ids.join(", ");
  setText(
    getElement("traffic-error"),
    missingIds && `The rates omit nodes that did not answer: ${missingIds}.`,
  );
}

export function drawCharts() {
  drawChart(getElement("throughput-chart"), THROUGHPUT_SERIES, samples);
  drawChart(getElement("latency-chart"), LATENCY_SERIES, samples);
}

function showTotals(traffic, isClusterWide) {
  getElement("totals").replaceChildren(
    createTotal("Applied", formatCount(traffic.applied_per_second), "messages/s"),
    isClusterWide
      ? createTotal("Acknowledgement p99", traffic.ack_p99_millis?.toFixed(1) ?? "–", "ms")
      : createTotal("Fuel", formatCompact(traffic.fuel_per_second), "units/s"),
    createTotal("Refused", formatCount(traffic.refused_per_second), "messages/s"),
    createTotal("Trapped", formatCount(traffic.traps_per_second), "callbacks/s"),
  );
}

function createTotal(term, value, unit) {
  return createFact(term, value, " ", createElement("small", {}, unit));
}

function showNodeRates(nodes) {
  const maxRate = getMaxRate(nodes);
  getElement("node-rates").replaceChildren(
    ...nodes.flatMap(({ id, applied_per_second: rate }) => [
      createElement("span", {}, `Node ${id}`),
      createBar(rate / maxRate, getNodeStyle(id)),
      createElement("span", { class: "number" }, formatCount(rate)),
    ]),
  );
}

function showTenants(tenants) {
  const maxRate = getMaxRate(tenants);
  const columns = [
    { title: "Tenant", render: createTenantLink },
    {
      title: "Load",
      style: "load",
      render: (tenant) => createBar(tenant.applied_per_second / maxRate, "series-0"),
    },
    {
      title: "Applied",
      style: "number",
      render: (tenant) => formatCount(tenant.applied_per_second),
    },
    {
      title: "Refused",
      style: "number",
      render: (tenant) => formatCount(tenant.refused_per_second),
    },
    { title: "Traps", style: "number", render: (tenant) => formatCount(tenant.traps_per_second) },
    { title: "Fuel", style: "number", render: (tenant) => formatCompact(tenant.fuel_per_second) },
  ];
  if (tenants.some((tenant) => tenant.refusal_reason)) {
    columns.push({ title: "Reason", render: (tenant) => tenant.refusal_reason ?? "" });
  }
  replaceContent(
    getElement("tenants"),
    createTable(columns, tenants, "No traffic in the last second."),
  );
}

function createTenantLink({ name }) {
  return createElement("a", { href: `#streams/${name}` }, name);
}

function getMaxRate(rows) {
  return Math.max(1, ...rows.map((row) => row.applied_per_second));
}

function createBar(fraction, colorStyle) {
  const percent = `${Math.round(fraction * 100)}%`;
  const bar = createElement("span", {
    class: `bar ${colorStyle}`,
    role: "img",
    "aria-label": `${percent} of the highest`,
  });
  bar.style.width = percent;
  return bar;
}
