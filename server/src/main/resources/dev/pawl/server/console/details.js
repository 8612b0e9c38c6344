// Loads a stream's instances, dead letters and logs, and returns them as elements.

import { getJson } from "./api.js";
import { createButton, createElement, createFact } from "./dom.js";
import { decodeBase64, formatBytes, formatCount, formatTime } from "./format.js";
import { createPagedTable } from "./paging.js";

const MAX_DEAD_LETTER_BYTES = 16 << 20;

export async function loadInstance(streamPath, module, key) {
  const instance = await getJson([...streamPath, "modules", module, "instances", key]);
  const state = decodeBase64(instance.state_base64);
  const timers = instance.timers.map((timer) =>
    createElement("div", {}, `${timer.id} at ${formatTime(timer.deadline_millis)} UTC`),
  );
  return [
    createElement(
      "dl",
      { class: "facts" },
      createFact("Key", createElement("code", {}, instance.key)),
      createFact("Module", `${module}, version ${instance.module_version}`),
      createFact("Generation", instance.generation),
      createFact("State", formatSize(state)),
      createFact("Timers", ...(timers.length === 0 ? ["None"] : timers)),
    ),
    createBytesBlock(state),
  ];
}

export async function loadDeadLetters(streamPath, selectInstance) {
  const letters = [];
  let sizeBytes = 0;
  let query = {};
  while (query !== null && sizeBytes < MAX_DEAD_LETTER_BYTES) {
    const page = await getJson([...streamPath, "dead-letters"], query);
    letters.push(...page.dead_letters);
    sizeBytes += JSON.stringify(page).length;
    query = page.next_page_token === null ? null : { page_token: page.next_page_token };
  }
  const columns = [
    ...createEventColumns(selectInstance),
    { title: "Id", render: (letter) => letter.id },
    { title: "Callback", render: (letter) => letter.callback },
    { title: "Reason", style: "text", render: (letter) => letter.reason },
    { title: "Input", style: "text", render: (letter) => createInputDetails(letter.input_base64) },
  ];
  const getText = ({ key, module, id, reason }) => [key, module, id, reason].join("\n");
  return [
    ...(query === null ? [] : [createNotice("There are more; 'pawl dead-letter list' shows all.")]),
    ...createPagedTable(columns, letters, getText, "No dead letters."),
  ];
}

export async function loadLogs(streamPath, selectInstance) {
  const { lines, omitted_count: omittedCount } = await getJson([...streamPath, "logs"]);
  const columns = [
    ...createEventColumns(selectInstance),
    { title: "Text", style: "text", render: (line) => createElement("code", {}, line.text) },
  ];
  const getText = ({ key, module, text }) => [key, module, text].join("\n");
  const notice = `${formatCount(omittedCount)} older lines are omitted; 'pawl logs' shows all.`;
  return [
    ...(omittedCount === 0 ? [] : [createNotice(notice)]),
    ...createPagedTable(columns, lines.toReversed(), getText, "No recent log lines."),
  ];
}

function createNotice(text) {
  return createElement("p", { class: "warning" }, text);
}

function createEventColumns(selectInstance) {
  const createKeyButton = (event) =>
    createButton(event.key || "(empty key)", () => selectInstance(event), "link");
  return [
    { title: "Time (UTC)", render: (event) => formatTime(event.time_millis) },
    { title: "Module", render: (event) => event.module },
    { title: "Key", style: "text", render: createKeyButton },
  ];
}

function createInputDetails(base64) {
  const input = decodeBase64(base64);
  return createElement(
    "details",
    {},
    createElement("summary", {}, formatSize(input)),
    createBytesBlock(input),
  );
}

function createBytesBlock(bytes) {
  return createElement("pre", { tabindex: 0 }, formatBytes(bytes));
}

function formatSize(bytes) {
  return `${formatCount(bytes.length)} bytes`;
}
