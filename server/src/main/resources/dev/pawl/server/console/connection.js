// Watches the node that serves this page, since a dead or paused one cannot report itself.

import { isNodeAnswering } from "./api.js";
import { getOtherHosts, showSilentNode } from "./cluster.js";
import { createElement, getElement } from "./dom.js";

const CHECK_INTERVAL_MILLIS = 1_000;

export async function watchNode(nodeId) {
  const notice = getElement("connection-error");
  while (true) {
    await new Promise((resolve) => setTimeout(resolve, CHECK_INTERVAL_MILLIS));
    if (document.hidden || (await isNodeAnswering())) {
      notice.replaceChildren();
    } else if (!notice.hasChildNodes()) {
      showSilentNode(nodeId);
      notice.append(
        `Node ${nodeId}, which serves this page, does not answer, so the page is out of date.`,
        ...getOtherHosts(nodeId).flatMap((host) => [" ", createConsoleLink(host)]),
      );
    }
  }
}

/** Nodes on separate machines usually share their HTTP port, which the catalog does not have. */
function createConsoleLink(host) {
  const url = new URL(location.href);
  url.hostname = host;
  return createElement("a", { href: url.href }, `Try ${host}.`);
}
