// A table with a filter, a total and pages, over rows that are all loaded.

import { createButton, createElement, createTable, setText } from "./dom.js";
import { formatCount } from "./format.js";

const PAGE_SIZE = 25;

/** `getText` returns what the filter searches in a row. The controls stay, and so keep the focus. */
export function createPagedTable(columns, rows, getText, emptyText) {
  if (rows.length === 0) {
    return [createTable(columns, rows, emptyText)];
  }
  const filter = createElement("input", { type: "search", autocomplete: "off" });
  const summary = createElement("span", { class: "muted", role: "status" });
  const previous = createButton("Previous", () => showPage(start - PAGE_SIZE));
  const next = createButton("Next", () => showPage(start + PAGE_SIZE));
  const body = createElement("div", {});
  let start = 0;

  function showPage(newStart) {
    const matches = rows.filter((row) => getText(row).includes(filter.value));
    if (newStart < 0 || (newStart > 0 && newStart >= matches.length)) {
      return;
    }
    start = newStart;
    const end = Math.min(start + PAGE_SIZE, matches.length);
    const range = `${formatCount(Math.min(start + 1, end))} to ${formatCount(end)}`;
    const suffix = filter.value === "" ? "" : ` that match, among ${formatCount(rows.length)}`;
    setText(summary, `${range} of ${formatCount(matches.length)}${suffix}`);
    // A button that became disabled would lose the focus.
    previous.ariaDisabled = start === 0;
    next.ariaDisabled = end === matches.length;
    body.replaceChildren(createTable(columns, matches.slice(start, end), "Nothing matches."));
  }

  filter.addEventListener("input", () => showPage(0));
  showPage(0);
  const label = createElement("label", { class: "wide" }, "Filter ", filter);
  return [createElement("div", { class: "fields pager" }, label, summary, previous, next), body];
}
