// The entry point: signs in, and shows the page that the URL's fragment names.

import { getJson, hasToken, removeToken, setToken, TemporaryError, waitToRepeat } from "./api.js";
import { watchNode } from "./connection.js";
import { getElement, setText } from "./dom.js";
import { startOverview } from "./overview.js";
import { showStreams, startStreams } from "./streams.js";

const NOTICE_STORAGE_KEY = "pawl-notice";

/** Without a `token`, it uses the one of this tab. */
async function signIn(token) {
  try {
    if (token !== undefined) {
      setToken(token);
    }
    const caller = await getJson(["caller"]);
    if (caller.role === "send") {
      throw new Error("The console needs the role read, consume or admin, not the role send.");
    }
    setText(getElement("connection-error"), "");
    startConsole(caller);
  } catch (error) {
    if (token === undefined && error instanceof TemporaryError) {
      setText(getElement("connection-error"), `${error.message} Trying again…`);
      await waitToRepeat();
      return signIn();
    }
    setText(getElement("connection-error"), "");
    removeToken();
    setText(getElement("sign-in-error"), error.message);
    showSignIn();
  }
}

/** Reloads, so that nothing that the token could read stays in the page. */
function signOut() {
  clearPage();
  location.replace(location.pathname);
}

function onTokenRefused() {
  sessionStorage.setItem(
    NOTICE_STORAGE_KEY,
    "The token was revoked or has expired. Sign in again.",
  );
  clearPage();
  location.reload();
}

/** A browser shows the old page until the node has answered a navigation. */
function clearPage() {
  removeToken();
  document.querySelector("main").replaceChildren("Signed out.");
}

function showSignIn() {
  getElement("sign-in").hidden = false;
  getElement("token").focus();
}

function startConsole(caller) {
  getElement("sign-in").remove();
  getElement("navigation").hidden = false;
  getElement("account").hidden = false;
  const scope = caller.is_cluster_wide ? "Cluster-wide" : caller.stream ? "Stream" : "Tenant";
  setText(getElement("scope"), `${scope} ${caller.role} token`);
  if (caller.stream) {
    // The overview has only figures of whole tenants.
    getElement("navigation").firstElementChild.remove();
  } else {
    startOverview(caller.is_cluster_wide);
  }
  startStreams(caller);
  watchNode(caller.node_id, caller.other_hosts);
  window.addEventListener("tokenrefused", onTokenRefused, { once: true });
  window.addEventListener("hashchange", showPage);
  showPage();
}

function showPage() {
  const [fragment, tenant, stream] = location.hash.split("/");
  const links = [...getElement("navigation").children];
  const currentLink = links.find((link) => link.hash === fragment) ?? links[0];
  for (const link of links) {
    const isCurrent = link === currentLink;
    link.ariaCurrent = isCurrent ? "page" : null;
    document.querySelector(link.hash).hidden = !isCurrent;
  }
  if (currentLink.hash === "#streams") {
    showStreams(tenant, stream);
  }
}

getElement("sign-out").addEventListener("click", signOut);
getElement("sign-in").addEventListener("submit", async (event) => {
  event.preventDefault();
  event.submitter.disabled = true;
  await signIn(getElement("token").value.trim());
  event.submitter.disabled = false;
});

if (hasToken()) {
  signIn();
} else {
  setText(getElement("sign-in-error"), sessionStorage.getItem(NOTICE_STORAGE_KEY) ?? "");
  sessionStorage.removeItem(NOTICE_STORAGE_KEY);
  showSignIn();
}
