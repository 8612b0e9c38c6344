// Loads the comparison of versions for each module that has several, and returns it as elements.

import { getJson } from "./api.js";
import { createElement, createTable } from "./dom.js";
import { formatCount } from "./format.js";

const COLUMNS = [
  { title: "Version", style: "number", render: (row) => row.version },
  { title: "Instances", style: "number", render: (row) => formatCount(row.instance_count) },
  { title: "Callbacks", style: "number", render: (row) => formatOptional(row.callback_count) },
  { title: "Traps", style: "number", render: (row) => formatShare(row, row.trap_count) },
  { title: "Outputs", style: "number", render: (row) => formatShare(row, row.output_count) },
  { title: "Fuel each", style: "number", render: (row) => formatOptional(row.fuel_per_callback) },
];

export async function loadRollouts(streamPath, modules, signal) {
  const elements = (
    await Promise.all(modules.map(({ name }) => loadRollout(streamPath, name, signal)))
  ).flat();
  return elements.length > 0 ? elements : [createElement("p", { class: "empty" }, "No rollouts.")];
}

async function loadRollout(streamPath, name, signal) {
  const { rollout, versions } = await getJson(
    [...streamPath, "modules", name, "stats"],
    {},
    signal,
  );
  if (rollout === null) {
    return versions.length < 2
      ? []
      : [
          createElement("p", {}, `${name}: some instances are on an earlier version.`),
          createTable(COLUMNS, versions, ""),
        ];
  }
  const { version, state, percent, stop_reason: reason } = rollout;
  const summary = `${name}: version ${version}, ${state} at ${percent}% of the keys`;
  return [
    reason === null
      ? createElement("p", {}, `${summary}.`)
      : createElement("p", { class: "warning" }, `${summary}, because ${reason}.`),
    createTable(COLUMNS, versions, ""),
  ];
}

function formatOptional(count) {
  return count === null ? "" : formatCount(count);
}

function formatShare(row, count) {
  if (count === null) {
    return "";
  }
  const percent = (100 * Number(count)) / Math.max(1, Number(row.callback_count));
  return `${formatCount(count)} (${percent.toFixed(2)}%)`;
}
