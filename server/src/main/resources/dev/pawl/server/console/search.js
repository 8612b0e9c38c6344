// Searches a module's JSON states, and returns the matches as elements.

import { getJson } from "./api.js";
import { createKeyColumn } from "./details.js";
import { createElement, createExcerpt } from "./dom.js";
import { decodeBase64, formatBytes, formatCount } from "./format.js";
import { createLocalTable, createPagedTable, searchPages } from "./paging.js";

export async function loadMatches(modulePath, where, fields, selectInstance, signal) {
  const path = [...modulePath, "instances"];
  const filter = { where: where === "" ? "true" : where };
  const query = fields === "" ? filter : { ...filter, fields };
  const unreadable = { count: 0, sample: undefined };
  function getRows(page) {
    unreadable.count += page.unreadable_count;
    unreadable.sample ??= page.unreadable_samples[0];
    return page.instances.map(describeInstance);
  }
  const search = searchPages.bind(null, { path, query, getRows, getValues: Object.values });
  const found = await search("", signal);
  const isComplete = found.notice === "";
  if (!isComplete) {
    const counts = await getJson(path, { ...filter, count: true }, signal);
    found.notice = `These are the first of ${formatCount(counts.count)} matches; the filter searches all.`;
    unreadable.count = Math.max(unreadable.count, counts.unreadable_count);
    unreadable.sample ??= counts.unreadable_samples[0];
  }
  const columns = [
    createKeyColumn(selectInstance),
    {
      title: fields === "" ? "State" : "Fields",
      style: "text",
      render: (row) => createExcerpt(row.text),
    },
  ];
  const emptyText = "No instance matches.";
  return [
    ...describeUnreadable(unreadable),
    ...(isComplete
      ? createLocalTable(columns, found.rows, "", emptyText)
      : createPagedTable(columns, found, emptyText, search)),
  ];
}

function describeInstance({ key, fields, state_base64: state }) {
  return { key, text: fields ? JSON.stringify(fields) : formatBytes(decodeBase64(state)) };
}

function describeUnreadable({ count, sample }) {
  if (count === 0) {
    return [];
  }
  const text = `Unreadable instances: ${formatCount(count)}, such as ${sample.key}: ${sample.reason}`;
  return [createElement("p", { class: "warning" }, text)];
}
