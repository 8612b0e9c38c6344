// Runs a file over a module's history, and returns the differences as elements.

import { postFile } from "./api.js";
import { createKeyColumn } from "./details.js";
import { createElement, createExcerpt, createFact } from "./dom.js";
import { decodeBase64, formatBytes, formatCount, formatTime, toInstant } from "./format.js";
import { createLocalTable } from "./paging.js";

const COUNT_FIELDS = [
  ["Instances", "instance_count"],
  ["Skipped instances", "skipped_instance_count"],
  ["Inputs", "input_count"],
  ["Added outputs", "added_output_count"],
  ["Removed outputs", "removed_output_count"],
  ["Unchanged outputs", "unchanged_output_count"],
  ["Traps", "trap_count"],
  ["Recorded traps", "recorded_trap_count"],
];

export async function loadBacktest(modulePath, file, since, selectInstance, signal) {
  const query = { since: toInstant(since) };
  const report = await postFile([...modulePath, "backtest"], query, file, signal);
  const rows = report.findings.map(describeFinding);
  const columns = [
    { title: "Finding", render: (row) => row.type },
    { title: "Time (UTC)", render: (row) => row.time },
    createKeyColumn(selectInstance),
    { title: "Callback", render: (row) => row.callback },
    { title: "Sent to", style: "text", render: (row) => row.destination },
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

function describeFinding(finding) {
  const { type, key, callback = "", destination_stream: stream } = finding;
  const input = finding.input_base64 && formatBytes(decodeBase64(finding.input_base64));
  const reason = input ? `${finding.reason}\nInput: ${input}` : finding.reason;
  return {
    type,
    time: finding.time_millis ? formatTime(finding.time_millis) : "",
    key,
    callback,
    destination:
      "destination_key" in finding
        ? `${stream ?? "(removed)"}/${finding.destination_key ?? ""}`
        : "",
    text: reason ?? finding.detail ?? formatBytes(decodeBase64(finding.payload_base64)),
  };
}
