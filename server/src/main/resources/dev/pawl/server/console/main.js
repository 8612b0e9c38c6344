// The entry point: signs in, and shows the page that the URL's fragment names.

import { getJson, hasToken, removeToken, setToken } from "./api.js";
import { getElement, setText } from "./dom.js";
import { startOverview } from "./overview.js";
import { showStreams, startStreams } from "./streams.js";

async function signIn() {
  try {
    const caller = await getJson(["caller"]);
    if (caller.role === "send") {
      throw new Error("The console needs the role read, consume or admin, not the role send.");
    }
    startConsole(caller);
  } catch (error) {
    removeToken();
    setText(getElement("sign-in-error"), error.message);
    showSignIn();
  }
}

/** Reloads, so that nothing that the token could read stays in the page. */
function signOut() {
  removeToken();
  location.replace(location.pathname);
}

function showSignIn() {
  getElement("sign-in").hidden = false;
  getElement("token").focus();
}

function startConsole(caller) {
  getElement("sign-in").remove();
  getElement("navigation").hidden = false;
  getElement("account").hidden = false;
  setText(
    getElement("scope"),
    `${caller.is_cluster_wide ? "Cluster-wide" : "Tenant"} ${caller.role} token`,
  );
  startOverview(caller.is_cluster_wide);
  startStreams();
  window.addEventListener("hashchange", showPage);
  showPage();
}

function showPage() {
  const [fragment, tenant] = location.hash.split("/");
  const pageId = fragment === "#streams" ? "streams" : "overview";
  for (const link of getElement("navigation").children) {
    const isCurrent = link.hash === `#${pageId}`;
    link.ariaCurrent = isCurrent ? "page" : null;
    document.querySelector(link.hash).hidden = !isCurrent;
  }
  if (pageId === "streams") {
    showStreams(tenant);
  }
}

getElement("sign-out").addEventListener("click", signOut);
getElement("sign-in").addEventListener("submit", async (event) => {
  event.preventDefault();
  event.submitter.disabled = true;
  setToken(getElement("token").value.trim());
  await signIn();
  event.submitter.disabled = false;
});

if (hasToken()) {
  signIn();
} else {
  showSignIn();
}
