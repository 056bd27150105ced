// Handles the user's events, and renders the page after each of them and after each response.

import {
  deleteToken,
  fetchJson,
  fetchNotReadyReason,
  hasToken,
  listAnsweringNodes,
  storeToken,
} from "./api.js";
import { copyHash } from "./components.js";
import { getElement, patchChildren } from "./dom.js";
import { formatTime } from "./format.js";
import { createContent } from "./layout.js";
import { Poller } from "./polling.js";
import { formatRoute, getRoute, replaceRoute } from "./route.js";

const TICK_INTERVAL_MS = 250;
// A fleet query may take seconds on a healthy node, so this cheap request detects a hung one.
const READINESS_INTERVAL_MS = 1000;

const poller = new Poller(renderPage);
let tokenError = "";
let fleet;

function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

function renderFleet() {
  const readiness = poller.watchResource(
    "readiness",
    fetchNotReadyReason,
    () => READINESS_INTERVAL_MS,
  );
  fleet = poller.watchResource("fleet", () => fetchJson("v1/fleet")).value;
  const route = getRoute();
  patchChildren(getElement("fleet"), createContent(poller, route, fleet, readiness.value));
  if (fleet && getElement("pool").value !== route.pool) getElement("pool").value = route.pool;
  const source = fleet?.nodes.find((node) => node.node_id === fleet.queried_by);
  setText(
    "query-time",
    source
      ? `Seen from ${source.address} in ${source.region} at ${formatTime(fleet.queried_at)}`
      : "",
  );
}

function clearFleet() {
  fleet = undefined;
  getElement("fleet").replaceChildren();
  setText("query-time", "");
}

// Behind a load balancer, a listing and the fleet's status may come from two sides of a partition.
function describeUnreachedSource() {
  if (!fleet) return "";
  const startTime = Math.min(...poller.listResources().flatMap((it) => it.startTime ?? []));
  const isReached = (id) => fleet.nodes.some((it) => it.node_id === id && it.record_count !== null);
  const nodeId = listAnsweringNodes(startTime).find((id) => !isReached(id));
  return nodeId
    ? `This page may not be current: it has answers of node ${nodeId.slice(0, 12)}, which another node at this address does not reach.`
    : "";
}

function renderStaleness() {
  // The section about this node explains `catching_up`, unless older data is on the page.
  const isExplained = ({ error, value }) => error?.code === "catching_up" && value === undefined;
  const staleResources = poller
    .listResources()
    .filter((resource) => resource.isStale() && !isExplained(resource));
  const [error] = staleResources.flatMap((resource) => resource.error ?? []);
  const cause = error?.message ?? "this node has not answered yet";
  const message = staleResources.length
    ? `This page is not current: ${cause}.`
    : tokenError || describeUnreachedSource();
  setText("error", message);
  getElement("error").hidden = !message;
  getElement("fleet").classList.toggle("stale", staleResources.length > 0);
}

function renderPage() {
  const rejected = poller.listResources().find(({ error }) => error?.code === "unauthenticated");
  if (rejected) {
    tokenError = `The node rejected the token: ${rejected.error.message}.`;
    deleteToken();
  }
  poller.trackResources(hasToken() ? renderFleet : clearFleet);
  getElement("sign-in").hidden = hasToken();
  getElement("sign-out").hidden = getElement("fleet").hidden = !hasToken();
  renderStaleness();
}

function reloadVisiblePage() {
  if (document.hidden) return;
  poller.reloadDueResources();
  renderStaleness();
}

function updateRoute(changes) {
  replaceRoute({ ...getRoute(), ...changes });
  renderPage();
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  try {
    storeToken(getElement("token").value.trim());
    tokenError = "";
  } catch (error) {
    tokenError = error.message;
  }
  event.target.reset();
  renderPage();
};
getElement("sign-out").onclick = () => {
  deleteToken();
  renderPage();
};
getElement("fleet").onclick = ({ target }) => {
  if (target.matches(".copy")) copyHash(target);
  if (target.matches("button.marker"))
    updateRoute({ node: target.ariaPressed === "true" ? null : target.dataset.key });
};
getElement("fleet").oninput = ({ target }) => {
  if (target.id === "search") updateRoute({ query: target.value, page: null, cursor: null });
  if (target.id === "pool")
    location.hash = formatRoute({ pool: target.value, view: target.value && getRoute().view });
};
window.onhashchange = renderPage;
document.onvisibilitychange = reloadVisiblePage;
setInterval(reloadVisiblePage, TICK_INTERVAL_MS);
renderPage();
