// The streams page: chooses a tenant and a stream, and shows that stream's details.

import { getJson, TemporaryError, waitToRepeat } from "./api.js";
import { loadBacktest } from "./backtest.js";
import { loadDeadLetters, loadInstance, loadLogs } from "./details.js";
import { getElement, loadContent, setText } from "./dom.js";
import { loadRollouts } from "./rollouts.js";
import { loadMatches } from "./search.js";
import {
  createModuleTable,
  loadInstanceCount,
  loadQuotaUse,
  loadSubscriptions,
  loadVersions,
} from "./summary.js";

const REFRESHED = { refreshMillis: 3_000 };

const tenantSelect = getElement("tenant");
const streamSelect = getElement("stream");
const moduleSelect = getElement("module");
const keyInput = getElement("key");

let latestLoadNumber = 0;
let isClusterWide = false;
let isStreamToken = false;

/** The tenant whose streams the list has. */
let listedTenantName = null;

/** An input drops line breaks, which a key may have. So a clicked key stays until it is edited. */
let clickedKey = null;

export function startStreams(caller) {
  isClusterWide = caller.is_cluster_wide;
  isStreamToken = Boolean(caller.stream);
  keyInput.addEventListener("input", () => {
    clickedKey = null;
  });
  tenantSelect.addEventListener("change", () => {
    streamSelect.disabled = true;
    location.hash = `#streams/${tenantSelect.value}`;
  });
  streamSelect.addEventListener("change", () => {
    // A load that ends before the hash has changed would undo this choice.
    latestLoadNumber++;
    location.hash = getFragment();
  });
  getElement("reload").addEventListener("click", () =>
    showStreams(...location.hash.split("/").slice(1)),
  );
  onSubmit("look-up", showInstance);
  onSubmit("search", showMatches);
  onSubmit("backtest", showBacktest);
  getElement("backtest-card").hidden = caller.role !== "admin";
}

function onSubmit(formId, action) {
  getElement(formId).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
  });
}

/** Without a name, it shows the current or else the first tenant, or its first stream. */
export async function showStreams(tenantName = tenantSelect.value, streamName = "") {
  getElement("stream-details").hidden = true;
  setText(getElement("streams-error"), "");
  setText(getElement("streams-status"), "Loading…");
  await loadStreams(tenantName, streamName, ++latestLoadNumber);
}

/** Repeats itself after a temporary error, until a later load starts. */
async function loadStreams(tenantName, streamName, loadNumber) {
  try {
    const { tenants } = await getJson(["tenants"]);
    if (loadNumber !== latestLoadNumber) {
      return;
    }
    if (tenantName !== listedTenantName) {
      listedTenantName = null;
      streamSelect.replaceChildren();
    }
    const tenant = selectItem(tenantSelect, tenants, tenantName, "tenant");
    const { streams } = tenant
      ? await getJson(["tenants", tenant.name, "streams"])
      : { streams: [] };
    if (loadNumber === latestLoadNumber) {
      listedTenantName = tenant?.name;
      streamSelect.disabled = false;
      setText(getElement("streams-error"), "");
      showStream(selectItem(streamSelect, streams, streamName, "stream"));
    }
  } catch (error) {
    if (loadNumber === latestLoadNumber) {
      setText(getElement("streams-status"), "");
      setText(getElement("streams-error"), error.message);
    }
    if (error instanceof TemporaryError) {
      await waitToRepeat();
      if (loadNumber === latestLoadNumber) {
        loadStreams(tenantName, streamName, loadNumber);
      }
    }
  }
}

/** Fills `select`, and returns the item with that name, or the first if the name is empty. */
function selectItem(select, items, name, kind) {
  setOptions(select, items, name);
  const item = name === "" ? items[0] : items.find((candidate) => candidate.name === name);
  if (item === undefined && name !== "") {
    select.selectedIndex = -1;
    throw new Error(`There is no ${kind} "${name}" that this token can read.`);
  }
  return item;
}

function showStream(stream) {
  setText(getElement("streams-status"), stream ? "" : "There is no stream to show.");
  if (stream === undefined) {
    return;
  }
  if (location.hash.startsWith("#streams")) {
    history.replaceState(null, "", getFragment());
  }
  const path = getStreamPath();
  getElement("stream-details").hidden = false;
  for (const select of document.querySelectorAll("select[data-modules]")) {
    setOptions(select, stream.modules, select.value);
  }
  const showVersions = (module) =>
    loadContent(getElement("versions"), (signal) => loadVersions(path, module, signal));
  getElement("modules").replaceChildren(createModuleTable(stream.modules, showVersions));
  loadContent(
    getElement("rollouts"),
    (signal) => loadRollouts(path, stream.modules, signal),
    REFRESHED,
  );
  loadContent(
    getElement("subscriptions"),
    (signal) => loadSubscriptions(path, isClusterWide, signal),
    REFRESHED,
  );
  loadContent(
    getElement("quota-use"),
    (signal) =>
      isStreamToken ? loadInstanceCount(path, signal) : loadQuotaUse(path[1], stream.name, signal),
    REFRESHED,
  );
  for (const id of ["versions", "matches", "instance", "findings"]) {
    loadContent(getElement(id), async () => []);
  }
  loadContent(getElement("dead-letters"), (signal) =>
    loadDeadLetters(path, selectInstance, signal),
  );
  loadContent(getElement("logs"), (signal) => loadLogs(path, selectInstance, signal));
}

function getFragment() {
  return `#streams/${tenantSelect.value}/${streamSelect.value}`;
}

function selectInstance({ module, key }) {
  moduleSelect.value = module;
  keyInput.value = key;
  keyInput.focus();
  clickedKey = key;
  showInstance(module);
}

function showInstance(module = moduleSelect.value, key = clickedKey ?? keyInput.value) {
  loadContent(getElement("instance"), (signal) =>
    loadInstance(getStreamPath(), module, key, signal),
  );
}

function showMatches() {
  const [where, fields] = ["where", "fields"].map((id) => getElement(id).value.trim());
  showModuleReport("search-module", "matches", (path, selectRow, signal) =>
    loadMatches(path, where, fields, selectRow, signal),
  );
}

/** A second backtest would be refused while the tenant's first one runs. */
async function showBacktest() {
  const button = getElement("backtest").querySelector("button");
  const [file] = getElement("backtest-file").files;
  const since = getElement("since").value.trim();
  button.disabled = true;
  await showModuleReport("backtest-module", "findings", (path, selectRow, signal) =>
    loadBacktest(path, file, since, selectRow, signal),
  );
  button.disabled = false;
}

/** A report reads every instance of the selected module, so only the user repeats it. */
function showModuleReport(selectId, reportId, load) {
  const module = getElement(selectId).value;
  const path = [...getStreamPath(), "modules", module];
  const selectRow = ({ key }) => selectInstance({ module, key });
  return loadContent(getElement(reportId), (signal) => load(path, selectRow, signal), {
    isRetried: false,
  });
}

function getStreamPath() {
  return ["tenants", tenantSelect.value, "streams", streamSelect.value];
}

function setOptions(select, items, selectedName) {
  select.replaceChildren(
    ...items.map(({ name }) => new Option(name, name, false, name === selectedName)),
  );
}
