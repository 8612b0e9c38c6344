// Polls the API for the overview page, while its updates are on and the tab is visible.

import { getJson } from "./api.js";
import { showCluster, showClusterError } from "./cluster.js";
import { getElement, setText } from "./dom.js";
import { drawCharts, showTraffic } from "./traffic.js";

/** A request for traffic takes a second by itself. */
const TRAFFIC_INTERVAL_MILLIS = 1_000;
const CLUSTER_INTERVAL_MILLIS = 2_000;

export function startOverview(isClusterWide) {
  for (const section of document.querySelectorAll("[data-cluster-wide]")) {
    section.hidden = !isClusterWide;
  }
  new ResizeObserver(drawCharts).observe(getElement("throughput-chart"));
  pollPath(
    "traffic",
    TRAFFIC_INTERVAL_MILLIS,
    (traffic) => showTraffic(traffic, isClusterWide),
    showTrafficError,
  );
  if (isClusterWide) {
    pollPath("cluster", CLUSTER_INTERVAL_MILLIS, showCluster, showClusterError);
  }
}

async function pollPath(path, intervalMillis, showResult, showError) {
  // What is on the page after an outage of its node is no longer the moment that the user paused.
  window.addEventListener(
    "nodereturned",
    () => isLive() || getJson([path]).then(showResult).catch(showError),
  );
  while (true) {
    const interval = new Promise((resolve) => setTimeout(resolve, intervalMillis));
    if (isLive()) {
      await getJson([path])
        .then((result) => isLive() && showResult(result))
        .catch(showError);
    }
    await interval;
  }
}

function isLive() {
  return getElement("is-live").checked && !document.hidden;
}

function showTrafficError(error) {
  setText(getElement("traffic-error"), `The rates are out of date. ${error.message}`);
}
