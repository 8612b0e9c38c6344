// Loads the comparison of versions for each module that has a rollout, and returns it as elements.

import { getJson } from "./api.js";
import { createElement, createTable } from "./dom.js";
import { formatCount } from "./format.js";

const COLUMNS = [
  { title: "Version", style: "number", render: (row) => row.version },
  { title: "Instances", style: "number", render: (row) => formatCount(row.instance_count) },
  { title: "Callbacks", style: "number", render: (row) => formatCount(row.callback_count) },
  { title: "Traps", style: "number", render: (row) => formatShare(row, row.trap_count) },
  { title: "Outputs", style: "number", render: (row) => formatShare(row, row.output_count) },
  { title: "Fuel each", style: "number", render: (row) => formatCount(row.fuel_per_callback) },
];

export async function loadRollouts(streamPath, modules) {
  const names = modules.filter((module) => module.rollout).map((module) => module.name);
  if (names.length === 0) {
    return [createElement("p", { class: "empty" }, "No rollouts.")];
  }
  return (await Promise.all(names.map((name) => loadRollout(streamPath, name)))).flat();
}

async function loadRollout(streamPath, name) {
  const { rollout, versions } = await getJson([...streamPath, "modules", name, "stats"]);
  if (rollout === null) {
    return [];
  }
  const { version, state, percent, stop_reason: reason } = rollout;
  const summary = `${name}: version ${version}, ${state} at ${percent}% of the keys`;
  const compared = versions.filter((row) => row.callback_count !== null);
  return [
    reason === null
      ? createElement("p", {}, `${summary}.`)
      : createElement("p", { class: "warning" }, `${summary}, because ${reason}.`),
    createTable(COLUMNS, compared, "No callbacks."),
  ];
}

function formatShare(row, count) {
  const percent = (100 * Number(count)) / Math.max(1, Number(row.callback_count));
  return `${formatCount(count)} (${percent.toFixed(2)}%)`;
}
