// Loads a stream's instances, dead letters and logs, and returns them as elements.

import { getJson } from "./api.js";
import { createButton, createElement, createFact } from "./dom.js";
import { decodeBase64, formatBytes, formatCount, formatTime } from "./format.js";
import { createPagedTable, searchPages } from "./paging.js";

/** A longer input is formatted only when it is opened, since each filtering builds the rows. */
const MAX_EAGER_INPUT_LENGTH = 4096;

export async function loadInstance(streamPath, module, key, signal) {
  const instance = await getJson([...streamPath, "modules", module, "instances", key], {}, signal);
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

async function searchDeadLetters(streamPath, text, signal) {
  const listing = {
    path: [...streamPath, "dead-letters"],
    getRows: (page) => page.dead_letters,
    getValues: (letter) => [
      letter.key,
      letter.module,
      letter.id,
      describeCallback(letter),
      letter.reason,
      ...letter.logs,
      new TextDecoder().decode(decodeBase64(letter.input_base64)),
    ],
  };
  const found = await searchPages(listing, text, signal);
  found.rows.sort((left, right) => right.time_millis - left.time_millis);
  return found;
}

function describeCallback({ callback, argument }) {
  return callback === "timer" ? `timer ${argument}` : callback;
}

async function searchLogs(streamPath, text, signal) {
  const query = text === "" ? {} : { contains: text };
  const { lines, omitted_count: count } = await getJson([...streamPath, "logs"], query, signal);
  const notice = `${formatCount(count)} older lines are omitted; the filter searches all.`;
  if (text === "") {
    return { rows: lines.toReversed(), notice: count === 0 ? "" : notice };
  }
  // A partition keeps few recent lines, but a dead letter keeps those of its callback.
  const letters = await searchDeadLetters(streamPath, text, signal);
  const getIdentity = (line) =>
    JSON.stringify([line.time_millis, line.key, line.module, line.text]);
  const recentIdentities = new Set(lines.map(getIdentity));
  const keptLines = letters.rows
    .flatMap((letter) => letter.logs.map((line) => ({ ...letter, text: line })))
    .filter((line) => [line.key, line.module, line.text].join("\n").includes(text))
    .filter((line) => !recentIdentities.has(getIdentity(line)));
  const rows = [...keptLines, ...lines].sort((left, right) => left.time_millis - right.time_millis);
  return { rows: rows.reverse(), notice: count === 0 ? letters.notice : notice };
}

export async function loadDeadLetters(streamPath, selectInstance, signal) {
  const columns = [
    ...createEventColumns(selectInstance),
    { title: "Id", render: (letter) => letter.id },
    { title: "Version", style: "number", render: (letter) => letter.module_version },
    { title: "Callback", render: describeCallback },
    { title: "Reason", style: "text", render: (letter) => letter.reason },
    { title: "Log", style: "text", render: (letter) => createLogLines(letter.logs) },
    { title: "Input", style: "text", render: (letter) => createInputDetails(letter.input_base64) },
  ];
  const search = searchDeadLetters.bind(null, streamPath);
  return createPagedTable(columns, await search("", signal), "No dead letters.", search);
}

export async function loadLogs(streamPath, selectInstance, signal) {
  const columns = [
    ...createEventColumns(selectInstance),
    { title: "Text", style: "text", render: (line) => createElement("code", {}, line.text) },
  ];
  const search = searchLogs.bind(null, streamPath);
  return createPagedTable(columns, await search("", signal), "No recent log lines.", search);
}

/** A click on a key passes its row to `selectInstance`. */
export function createKeyColumn(selectInstance) {
  const render = (row) => createButton(row.key || "(empty key)", () => selectInstance(row), "link");
  return { title: "Key", style: "text", render };
}

function createEventColumns(selectInstance) {
  return [
    { title: "Time (UTC)", render: (event) => formatTime(event.time_millis) },
    { title: "Module", render: (event) => event.module },
    createKeyColumn(selectInstance),
  ];
}

function createLogLines(lines) {
  return createElement(
    "div",
    {},
    ...lines.map((line) => createElement("div", {}, createElement("code", {}, line))),
  );
}

function createInputDetails(base64) {
  const summary = createElement("summary", {}, formatSize(atob(base64)));
  const details = createElement("details", {}, summary);
  const addInput = () => details.append(createBytesBlock(decodeBase64(base64)));
  if (base64.length <= MAX_EAGER_INPUT_LENGTH) {
    addInput();
  } else {
    details.addEventListener("toggle", addInput, { once: true });
  }
  return details;
}

function createBytesBlock(bytes) {
  return createElement("pre", { tabindex: 0 }, formatBytes(bytes));
}

function formatSize(bytes) {
  return `${formatCount(bytes.length)} bytes`;
}
