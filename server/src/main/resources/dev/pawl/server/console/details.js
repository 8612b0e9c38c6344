// Loads a stream's instances, dead letters and logs, and returns them as elements.

import { getJson } from "./api.js";
import { createButton, createElement, createFact } from "./dom.js";
import { decodeBase64, formatBytes, formatCount, formatTime } from "./format.js";
import { createPagedTable } from "./paging.js";

const MAX_DEAD_LETTER_BYTES = 16 << 20;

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

function getLetterText({ key, module, id, reason }) {
  return [key, module, id, reason].join("\n");
}

async function searchDeadLetters(streamPath, text, signal) {
  const rows = [];
  let sizeBytes = 0;
  let query = {};
  while (query !== null && sizeBytes < MAX_DEAD_LETTER_BYTES) {
    signal.throwIfAborted();
    const page = await getJson([...streamPath, "dead-letters"], query);
    const matches = page.dead_letters.filter((letter) => getLetterText(letter).includes(text));
    rows.push(...matches);
    sizeBytes += JSON.stringify(matches).length;
    query = page.next_page_token === null ? null : { page_token: page.next_page_token };
  }
  return { rows, notice: query === null ? "" : "There are more; the filter searches all." };
}

async function searchLogs(streamPath, text, signal) {
  const query = text === "" ? {} : { contains: text };
  const { lines, omitted_count: count } = await getJson([...streamPath, "logs"], query, signal);
  const notice = `${formatCount(count)} older lines are omitted; the filter searches all.`;
  return { rows: lines.toReversed(), notice: count === 0 ? "" : notice };
}

export async function loadDeadLetters(streamPath, selectInstance, signal) {
  const columns = [
    ...createEventColumns(selectInstance),
    { title: "Id", render: (letter) => letter.id },
    { title: "Callback", render: (letter) => letter.callback },
    { title: "Reason", style: "text", render: (letter) => letter.reason },
    { title: "Input", style: "text", render: (letter) => createInputDetails(letter.input_base64) },
  ];
  const search = searchDeadLetters.bind(null, streamPath);
  return createPagedTable(
    columns,
    await search("", signal),
    getLetterText,
    "No dead letters.",
    search,
  );
}

export async function loadLogs(streamPath, selectInstance, signal) {
  const columns = [
    ...createEventColumns(selectInstance),
    { title: "Text", style: "text", render: (line) => createElement("code", {}, line.text) },
  ];
  const getText = ({ key, module, text }) => [key, module, text].join("\n");
  const search = searchLogs.bind(null, streamPath);
  return createPagedTable(
    columns,
    await search("", signal),
    getText,
    "No recent log lines.",
    search,
  );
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
