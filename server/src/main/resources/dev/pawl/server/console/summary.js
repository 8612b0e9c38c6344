// Loads what a stream consists of and uses, and returns it as elements.

import { getJson } from "./api.js";
import { createButton, createElement, createFact, createTable } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

/** The title, the field of the usage and, if it differs, that of the quota. */
const QUOTA_FIELDS = [
  ["Instances", "instance_count"],
  ["State bytes", "state_bytes"],
  ["Timers", "timer_count"],
  ["Backlog bytes", "backlog_bytes"],
  ["Dead letter bytes", "dead_letter_bytes", "backlog_bytes"],
];

const VERSION_COLUMNS = [
  { title: "Version", style: "number", render: (row) => row.version },
  { title: "Bytes", style: "number", render: (row) => formatCount(row.size_bytes) },
  { title: "Deployed (UTC)", render: (row) => formatTime(row.deployed_at_millis) },
];

/** A click on a module's name passes it to `selectModule`. */
export function createModuleTable(modules, selectModule) {
  const render = ({ name }) => createButton(name, () => selectModule(name), "link");
  const columns = [{ title: "Module", style: "text", render }, ...VERSION_COLUMNS];
  return createTable(columns, modules, "No modules.");
}

export async function loadVersions(streamPath, module, signal) {
  const { versions } = await getJson([...streamPath, "modules", module, "versions"], {}, signal);
  const columns = [
    ...VERSION_COLUMNS,
    { title: "Layout", style: "number", render: (row) => row.layout },
    { title: "Rollback to", style: "number", render: (row) => row.rollback_to ?? "" },
    { title: "SHA-256", render: (row) => createElement("code", {}, row.sha256.slice(0, 8)) },
  ];
  return [
    createElement("p", {}, `Versions of ${module}, newest first`),
    createTable(columns, versions.toReversed(), ""),
  ];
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
  const own = streams.filter((row) => row.stream === stream);
  const rows = QUOTA_FIELDS.map(([title, field, quotaField = field]) => {
    const sumField = (usages) => usages.reduce((sum, usage) => sum + Number(usage[field]), 0);
    return { title, own: sumField(own), total: sumField(streams), quota: quotas[quotaField] };
  });
  const columns = [
    { title: "Resource", render: (row) => row.title },
    { title: "Stream", style: "number", render: (row) => formatCount(row.own) },
    { title: "Tenant", style: "number", render: (row) => formatCount(row.total) },
    { title: "Quota", style: "number", render: (row) => formatCount(row.quota) },
    { title: "Used", style: "number", render: describeUse },
  ];
  return [createTable(columns, rows, "")];
}

/** A stream's token may not read its tenant's usage. */
export async function loadInstanceCount(streamPath, signal) {
  const { slices } = await getJson([...streamPath, "slices"], {}, signal);
  const counts = slices.map((slice) => slice.instance_count);
  const text = counts.includes(null)
    ? "Unknown"
    : formatCount(counts.reduce((sum, count) => sum + count, 0));
  return [createElement("dl", { class: "facts" }, createFact("Instances", text))];
}

function describeUse({ total, quota }) {
  return total >= Number(quota)
    ? createElement("span", { class: "badge warning" }, "Full")
    : `${Math.floor((100 * total) / Number(quota))}%`;
}
