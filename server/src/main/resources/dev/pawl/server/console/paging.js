// A table with a filter, a total and pages.

import { getJson } from "./api.js";
import { createButton, createElement, createTable, loadContent, setText } from "./dom.js";
import { formatCount } from "./format.js";

const PAGE_SIZE = 25;
const MAX_LOADED_BYTES = 16 << 20;

/**
 * `search` returns the `rows` that match a text, a `notice` if it omits any, and maybe the
 * `totalCount` that it searched. `unfiltered` is its result for no text. The controls stay, and so
 * keep the focus.
 */
export function createPagedTable(columns, unfiltered, emptyText, search) {
  const filter = createElement("input", { type: "search", autocomplete: "off" });
  const summary = createElement("span", { class: "muted", role: "status" });
  const previous = createButton("Previous", () => showPage(start - PAGE_SIZE));
  const next = createButton("Next", () => showPage(start + PAGE_SIZE));
  const body = createElement("div", {});
  const page = createElement("div", {});
  const warning = createElement("p", { class: "warning" });
  let matches = [];
  let totalCount;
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
    const found = await searchAfterLast(text, signal);
    signal.throwIfAborted();
    return showMatches(found, text);
  }

  function showMatches(found, text) {
    // The rows of exactly that key come first.
    matches = found.rows.toSorted((left, right) => (right.key === text) - (left.key === text));
    totalCount = found.totalCount;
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
    const total = totalCount === undefined ? "" : `, among ${formatCount(totalCount)}`;
    const suffix = filter.value === "" ? "" : ` that match${total}`;
    setText(summary, `${range} of ${formatCount(matches.length)}${suffix}`);
    // A button that became disabled would lose the focus.
    previous.ariaDisabled = start === 0;
    next.ariaDisabled = end === matches.length;
    const text = filter.value === "" ? emptyText : "Nothing matches.";
    page.replaceChildren(createTable(columns, matches.slice(start, end), text));
  }

  filter.addEventListener("input", () => loadContent(body, loadMatches));
  body.append(...showMatches(unfiltered, null));
  const label = createElement("label", { class: "wide" }, "Filter ", filter);
  return [
    warning,
    createElement("div", { class: "fields pager" }, label, summary, previous, next),
    body,
  ];
}

/** Like `createPagedTable`, for `rows` that are loaded. The filter searches all their values. */
export function createLocalTable(columns, rows, notice, emptyText) {
  const search = (text) => ({
    rows: rows.filter((row) => containsText(Object.values(row), text)),
    totalCount: rows.length,
    notice,
  });
  return createPagedTable(columns, search(""), emptyText, search);
}

export function containsText(values, text) {
  return values.join("\n").includes(text);
}

/**
 * A `search` over all pages of a listing. `getRows` returns a page's rows, and `getValues` the
 * texts that are searched in a row. Past its size limit, it goes on for the rows whose key is
 * exactly `text`.
 */
export async function searchPages({ path, query = {}, getRows, getValues }, text, signal) {
  const rows = [];
  let sizeBytes = 0;
  let totalCount = 0;
  let isComplete = true;
  let pageQuery = query;
  while (pageQuery !== null && (isComplete || text !== "")) {
    signal.throwIfAborted();
    const page = await getJson(path, pageQuery);
    for (const row of getRows(page)) {
      totalCount++;
      if (text !== "" && !containsText(getValues(row), text)) {
        continue;
      }
      if (sizeBytes < MAX_LOADED_BYTES * (row.key === text ? 2 : 1)) {
        rows.push(row);
        sizeBytes += JSON.stringify(row).length;
      } else {
        isComplete = false;
      }
    }
    pageQuery =
      page.next_page_token === null ? null : { ...query, page_token: page.next_page_token };
  }
  return { rows, totalCount, notice: isComplete ? "" : "There are more; the filter searches all." };
}
