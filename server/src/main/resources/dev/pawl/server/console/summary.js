// Loads what a stream consists of and uses, and returns it as elements.

import { getJson } from "./api.js";
import { createTable } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

const QUOTA_FIELDS = [
  ["Instances", "instance_count"],
  ["State bytes", "state_bytes"],
  ["Timers", "timer_count"],
  ["Backlog bytes", "backlog_bytes"],
];

export function createModuleTable(modules) {
  const columns = [
    { title: "Module", style: "text", render: (module) => module.name },
    { title: "Version", style: "number", render: (module) => module.version },
    { title: "Bytes", style: "number", render: (module) => formatCount(module.size_bytes) },
    { title: "Deployed (UTC)", render: (module) => formatTime(module.deployed_at_millis) },
  ];
  return createTable(columns, modules, "No modules.");
}

export async function loadSubscriptions(streamPath, isClusterWide, signal) {
  const { subscriptions } = await getJson([...streamPath, "subscriptions"], {}, signal);
  if (isClusterWide) {
    for (const row of (await getJson(["subscriptions"], {}, signal)).subscriptions) {
      subscriptions.push({ ...row, name: `${row.name} (all tenants)` });
    }
  }
  const createColumn = (title, field, scale = 1) => ({
    title,
    style: "number",
    render: (row) => (row[field] === null ? "Unknown" : formatCount(row[field] / scale)),
  });
  const columns = [
    { title: "Subscription", style: "text", render: (row) => row.name },
    createColumn("Pending", "pending_count"),
    createColumn("Bytes", "pending_bytes"),
    createColumn("Oldest, seconds", "oldest_pending_age_millis", 1000),
  ];
  return [createTable(columns, subscriptions, "No subscriptions of its own.")];
}

export async function loadQuotaUse(tenant, stream, signal) {
  const [quotas, { streams }] = await Promise.all([
    getJson(["tenants", tenant, "quotas"], {}, signal),
    getJson(["tenants", tenant, "usage"], {}, signal),
  ]);
  const sumField = (rows, field) =>
    formatCount(rows.reduce((sum, row) => sum + Number(row[field]), 0));
  const own = streams.filter((row) => row.stream === stream);
  const columns = [
    { title: "Resource", render: ([title]) => title },
    { title: "Stream", style: "number", render: ([, field]) => sumField(own, field) },
    { title: "Tenant", style: "number", render: ([, field]) => sumField(streams, field) },
    { title: "Quota", style: "number", render: ([, field]) => formatCount(quotas[field]) },
  ];
  return [createTable(columns, QUOTA_FIELDS, "")];
}
