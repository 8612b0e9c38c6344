// A table with a filter, a total and pages.

import { createButton, createElement, createTable, loadContent, setText } from "./dom.js";
import { formatCount } from "./format.js";

const PAGE_SIZE = 25;

/**
 * `getText` returns what the filter searches in a row. The controls stay, and so keep the focus.
 * If `rows` are not all, `search` loads those that match a text, with a notice if it omits any.
 */
export function createPagedTable(columns, { rows, notice }, getText, emptyText, search) {
  if (rows.length === 0) {
    return [createTable(columns, rows, emptyText)];
  }
  const filter = createElement("input", { type: "search", autocomplete: "off" });
  const summary = createElement("span", { class: "muted", role: "status" });
  const previous = createButton("Previous", () => showPage(start - PAGE_SIZE));
  const next = createButton("Next", () => showPage(start + PAGE_SIZE));
  const body = createElement("div", {});
  const page = createElement("div", {});
  const warning = createElement("p", { class: "warning" });
  let matches = rows;
  let start = 0;
  let lastSearch = Promise.resolve();

  /** A node finishes an abandoned request, so one per keystroke would exhaust the tenant's share. */
  function searchAfterLast(text, signal) {
    lastSearch = Promise.allSettled([lastSearch]).then(() => {
      signal.throwIfAborted();
      return search(text, signal);
    });
    return lastSearch;
  }

  async function loadMatches(signal) {
    const text = filter.value;
    const found =
      notice === "" || text === ""
        ? { rows: rows.filter((row) => getText(row).includes(text)), notice }
        : await searchAfterLast(text, signal);
    signal.throwIfAborted();
    matches = found.rows;
    setText(warning, found.notice);
    warning.hidden = found.notice === "";
    showPage(0);
    return [page];
  }

  function showPage(newStart) {
    if (newStart < 0 || (newStart > 0 && newStart >= matches.length)) {
      return;
    }
    start = newStart;
    const end = Math.min(start + PAGE_SIZE, matches.length);
    const range = `${formatCount(Math.min(start + 1, end))} to ${formatCount(end)}`;
    const total = notice === "" ? `, among ${formatCount(rows.length)}` : "";
    const suffix = filter.value === "" ? "" : ` that match${total}`;
    setText(summary, `${range} of ${formatCount(matches.length)}${suffix}`);
    // A button that became disabled would lose the focus.
    previous.ariaDisabled = start === 0;
    next.ariaDisabled = end === matches.length;
    page.replaceChildren(createTable(columns, matches.slice(start, end), "Nothing matches."));
  }

  filter.addEventListener("input", () => loadContent(body, loadMatches));
  loadContent(body, loadMatches);
  const label = createElement("label", { class: "wide" }, "Filter ", filter);
  return [
    warning,
    createElement("div", { class: "fields pager" }, label, summary, previous, next),
    body,
  ];
}
