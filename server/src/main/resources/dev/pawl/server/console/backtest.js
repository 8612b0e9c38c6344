// Runs a file over a module's history, and returns the differences as elements.

import { postFile } from "./api.js";
import { createKeyColumn } from "./details.js";
import { createElement, createExcerpt, createFact } from "./dom.js";
import { decodeBase64, formatBytes, formatCount, formatTime } from "./format.js";
import { createLocalTable } from "./paging.js";

const COUNT_FIELDS = [
  ["Instances", "instance_count"],
  ["Skipped instances", "skipped_instance_count"],
  ["Inputs", "input_count"],
  ["Added outputs", "added_output_count"],
  ["Removed outputs", "removed_output_count"],
  ["Unchanged outputs", "unchanged_output_count"],
  ["Traps", "trap_count"],
];

export async function loadBacktest(modulePath, file, since, selectInstance, signal) {
  const report = await postFile([...modulePath, "backtest"], { since }, file, signal);
  const rows = report.findings.map((finding) => ({
    ...finding,
    text: finding.reason ?? finding.detail ?? formatBytes(decodeBase64(finding.payload_base64)),
  }));
  const columns = [
    { title: "Finding", render: (row) => row.type },
    { title: "Time (UTC)", render: (row) => (row.time_millis ? formatTime(row.time_millis) : "") },
    createKeyColumn(selectInstance),
    { title: "Output or reason", style: "text", render: (row) => createExcerpt(row.text) },
  ];
  const omittedCount = report.omitted_finding_count;
  const notice =
    omittedCount === 0
      ? ""
      : `${formatCount(omittedCount)} more findings are omitted; pawl module backtest lists all.`;
  const facts = COUNT_FIELDS.map(([title, field]) => createFact(title, formatCount(report[field])));
  return [
    createElement("dl", { class: "facts" }, ...facts),
    ...createLocalTable(columns, rows, notice, "No differences."),
  ];
}
