// Searches a module's JSON states, and returns the matches as elements.

import { getJson } from "./api.js";
import { createKeyColumn } from "./details.js";
import { createElement, createExcerpt } from "./dom.js";
import { decodeBase64, formatBytes, formatCount } from "./format.js";
import { createLocalTable } from "./paging.js";

export async function loadMatches(modulePath, where, fields, selectInstance, signal) {
  const path = [...modulePath, "instances"];
  const filter = { where: where === "" ? "true" : where };
  const page = await getJson(path, fields === "" ? filter : { ...filter, fields }, signal);
  const isComplete = page.next_page_token === null;
  const counts = isComplete ? page : await getJson(path, { ...filter, count: true }, signal);
  const rows = page.instances.map((instance) => ({
    key: instance.key,
    text: instance.fields
      ? JSON.stringify(instance.fields)
      : formatBytes(decodeBase64(instance.state_base64)),
  }));
  const notice = isComplete
    ? ""
    : `These are the first of ${formatCount(counts.count)} matches; narrow the condition, or use pawl instance list.`;
  const columns = [
    createKeyColumn(selectInstance),
    {
      title: fields === "" ? "State" : "Fields",
      style: "text",
      render: (row) => createExcerpt(row.text),
    },
  ];
  return [
    ...describeUnreadable(counts.unreadable_count > 0 ? counts : page),
    ...createLocalTable(columns, rows, notice, "No instance matches."),
  ];
}

function describeUnreadable({ unreadable_count: count, unreadable_samples: [sample] }) {
  if (count === 0) {
    return [];
  }
  const text = `Unreadable instances: ${formatCount(count)}, such as ${sample.key}: ${sample.reason}`;
  return [createElement("p", { class: "warning" }, text)];
}
