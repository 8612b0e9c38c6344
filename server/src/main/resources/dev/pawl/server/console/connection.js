// Watches the node that serves this page, since a dead or paused one cannot report itself.

import { isNodeAnswering } from "./api.js";
import { showSilentNode } from "./cluster.js";
import { createElement, getElement } from "./dom.js";

const CHECK_INTERVAL_MILLIS = 1_000;

export async function watchNode(nodeId, otherHosts) {
  const notice = getElement("connection-error");
  while (true) {
    await new Promise((resolve) => setTimeout(resolve, CHECK_INTERVAL_MILLIS));
    if (document.hidden) {
      continue;
    }
    if (await isNodeAnswering()) {
      if (notice.hasChildNodes()) {
        notice.replaceChildren();
        showSilentNode(null);
        window.dispatchEvent(new Event("nodereturned"));
      }
    } else if (!notice.hasChildNodes()) {
      showSilentNode(nodeId);
      notice.append(
        `Node ${nodeId}, which serves this page, does not answer, so the page is out of date.`,
        ...otherHosts
          .filter((host) => host !== location.hostname)
          .flatMap((host) => [" ", createConsoleLink(host)]),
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
