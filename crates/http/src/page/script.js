// Every value from a node enters the page as a text node or a property, never as markup.

const REFRESH_INTERVAL_MS = 5000;
const REQUEST_TIMEOUT_MS = 20000;
const HISTORY_ROW_COUNT = 10;
const PROBLEM_ROW_COUNT = 8;
const VERSION_LETTERS = "ABCDEF";
const TOKEN_KEY = "mergemesh-token";

// In order of severity. Each has a symbol, so that no state depends on its colour.
const MARKERS = {
  withdrawn: { symbol: "!", description: "withdrawn after a divergence" },
  down: { symbol: "×", description: "down" },
  silent: { symbol: "?", description: "not answering" },
  unserved: { symbol: "–", description: "serving no version yet" },
  other: { symbol: "+", description: "on a rarer version" },
};

let fleet = null;
let selectedNodeId = null;
let refreshNumber = 0;
let refreshTimer = null;

const getElement = (id) => document.getElementById(id);
const sumValues = (values) => values.reduce((total, value) => total + value, 0);
const formatCount = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;
const formatSeconds = (seconds) => `${seconds.toFixed(1)} s`;
const formatTime = (time) => new Date(time).toLocaleString();

function formatSize(size) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(size, 1)) / 3));
  const unit = ["B", "kB", "MB", "GB", "TB"][exponent];
  return `${(size / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

const createNote = (text) => createElement("p", { className: "secondary" }, text);
const createHash = (hash) => createElement("code", { title: hash }, hash.slice(0, 12));

// A heading that starts with # marks a numeric column.
function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  const createRow = (tag, cells) => {
    const getClassName = (index) => (headings[index].startsWith("#") ? "numeric" : "");
    const createCell = (cell, index) => createElement(tag, { className: getClassName(index) }, cell);
    return createElement("tr", {}, ...cells.map(createCell));
  };
  const head = createRow("th", headings.map((heading) => heading.replace("#", "")));
  const body = createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells)));
  return createElement("table", {}, createElement("thead", {}, head), body);
}

function createMarker({ className, symbol }, tag = "span") {
  return createElement(tag, { className: `marker ${className}` }, symbol);
}

function getVersionMarker(versions, index) {
  const letter = VERSION_LETTERS[index];
  const className = versions[index].divergent ? "divergent" : letter ? `version-${index}` : "other";
  return { className, symbol: letter ?? MARKERS.other.symbol };
}

// Returns the node with its state in the pool at `poolIndex`, which is -1 without pools.
function describeNode(node, poolIndex, maxRecordCount) {
  const status = node.pools[poolIndex];
  const versions = fleet.pools[poolIndex]?.versions;
  const versionIndex = status?.version_index ?? null;
  const hasAnswered = node.record_count !== null;
  let stateName = null;
  if (!hasAnswered) stateName = node.state;
  else if (status?.withdrawn) stateName = "withdrawn";
  else if (versionIndex === null) stateName = "unserved";
  const stateIndex = Object.keys(MARKERS).indexOf(stateName);
  return {
    ...node,
    hasAnswered,
    versionIndex,
    marker: stateName
      ? { className: stateName, symbol: MARKERS[stateName].symbol }
      : getVersionMarker(versions, versionIndex),
    stateText: stateName ? MARKERS[stateName].description : node.state.replace("_", " "),
    severityRank: stateName ? stateIndex : Object.keys(MARKERS).length,
    setDigest: versions?.[versionIndex]?.set_digest,
    lagSeconds: status?.lag_seconds ?? 0,
    pendingCount: status?.pending_count ?? 0,
    missingRecordCount: maxRecordCount - node.record_count,
  };
}

function createNodeTable(nodes, emptyText) {
  const headings = ["", "Address", "Region", "Node id", "State", "Set digest"];
  const numericHeadings = ["#Lag", "#Pending payloads", "#Records behind", "#Divergence alarms"];
  const rows = nodes.map((node) => [
    createMarker(node.marker),
    node.address,
    node.region,
    createHash(node.node_id),
    node.stateText,
    node.setDigest ? createHash(node.setDigest) : "",
    formatSeconds(node.lagSeconds),
    node.pendingCount,
    node.missingRecordCount,
    node.divergence_alarm_count,
  ]);
  // A node that did not answer has only the columns up to its state.
  const columnCount = nodes.some((node) => node.hasAnswered) ? Infinity : headings.length - 1;
  const selectColumns = (cells) => cells.slice(0, columnCount);
  return createTable(selectColumns([...headings, ...numericHeadings]), rows.map(selectColumns), emptyText);
}

function createNodeButton(node) {
  const button = createMarker(node.marker, "button");
  const isSelected = node.node_id === selectedNodeId;
  button.id = `node-${node.node_id}`;
  button.title = `${node.address}: ${node.stateText} ${node.setDigest?.slice(0, 12) ?? ""}`;
  button.ariaPressed = String(isSelected);
  button.ariaLabel = button.title;
  button.onclick = () => {
    selectedNodeId = isSelected ? null : node.node_id;
    renderFleet();
  };
  return button;
}

function createRegion([region, nodes]) {
  const answerCount = nodes.filter((node) => node.hasAnswered).length;
  const lag = formatSeconds(Math.max(...nodes.map((node) => node.lagSeconds)));
  const pendingCount = sumValues(nodes.map((node) => node.pendingCount));
  const details = answerCount ? `, lag ≤ ${lag}, ${pendingCount} pending` : "";
  return createElement(
    "div",
    {},
    createElement("h3", {}, region),
    createNote(`${answerCount} of ${nodes.length} answer${details}`),
    createElement("div", { className: "grid" }, ...nodes.map(createNodeButton)),
  );
}

function listAlarms(nodes) {
  const describeNodes = (matches) =>
    `${formatCount(matches.length, "node")} (${matches.slice(0, 5).map((node) => node.address).join(", ")})`;
  const alarms = [];
  fleet.pools.forEach(({ pool, versions }, index) => {
    const divergentVersions = versions.filter((version) => version.divergent);
    for (const digest of new Set(divergentVersions.map((version) => version.set_digest))) {
      alarms.push(`Divergence in ${pool}: set digest ${digest.slice(0, 12)} has several model hashes.`);
    }
    const withdrawnNodes = nodes.filter((node) => node.pools[index]?.withdrawn);
    if (withdrawnNodes.length) {
      alarms.push(`${describeNodes(withdrawnNodes)} stopped serving ${pool} after a divergence.`);
    }
  });
  const alarmedNodes = nodes.filter((node) => node.divergence_alarm_count > 0);
  if (alarmedNodes.length) {
    alarms.push(`${describeNodes(alarmedNodes)} raised a divergence alarm since starting.`);
  }
  return alarms;
}

function renderSummary(pool, nodes) {
  const silentCount = nodes.filter((node) => !node.hasAnswered).length;
  const version = pool?.versions[0];
  const alarms = listAlarms(nodes);
  let text = `${formatCount(nodes.length, "node")}. ${pool ? "None serves this pool." : "No pools."}`;
  if (version) {
    text = `${version.node_count} of ${nodes.length} nodes serve ${version.set_digest.slice(0, 12)}.`;
  }
  if (silentCount) text += ` ${formatCount(silentCount, "node")} did not answer.`;
  if (alarms.length === 0) text += " No divergence alarms.";
  getElement("summary").textContent = text;
  const createAlarm = (alarm) => createElement("p", { className: "alarm" }, alarm);
  getElement("alarms").replaceChildren(...alarms.map(createAlarm));
}

function renderNodes(pool, nodes) {
  const focusedId = document.activeElement.id;
  const regions = Map.groupBy(nodes, (node) => node.region);
  getElement("regions").replaceChildren(...[...regions].map(createRegion));
  if (focusedId.startsWith("node-")) getElement(focusedId)?.focus({ preventScroll: true });
  const selected = nodes.filter((node) => node.node_id === selectedNodeId);
  getElement("selected-node").replaceChildren(createNodeTable(selected, "Select a node for its details."));

  // A rarer version is not enough, since it may be the newer one.
  const hasProblem = (node) =>
    node.state !== "ready" ||
    node.divergence_alarm_count > 0 ||
    node.missingRecordCount > 0 ||
    (pool && (node.versionIndex === null || node.pendingCount > 0 || node.lagSeconds > 0));
  const problems = nodes.filter(hasProblem);
  problems.sort((left, right) => left.severityRank - right.severityRank || right.lagSeconds - left.lagSeconds);
  renderNodeList("lagging-nodes", problems.filter((node) => node.hasAnswered));
  renderNodeList("silent-nodes", problems.filter((node) => !node.hasAnswered));
}

function renderNodeList(id, nodes) {
  const omittedCount = nodes.length - PROBLEM_ROW_COUNT;
  getElement(id).parentElement.hidden = nodes.length === 0;
  getElement(id).replaceChildren(
    createNodeTable(nodes.slice(0, PROBLEM_ROW_COUNT), "None."),
    omittedCount > 0 ? createNote(`And ${omittedCount} more.`) : "",
  );
}

function renderTable(id, ...tableArguments) {
  getElement(id).replaceChildren(createTable(...tableArguments));
}

function renderPool({ versions, teams, recent_pushes }) {
  const versionRows = versions.map((version, index) => [
    createMarker(getVersionMarker(versions, index)),
    createHash(version.set_digest),
    createHash(version.model_hash),
    version.contribution_count,
    version.node_count,
  ]);
  const rareVersions = versions.slice(VERSION_LETTERS.length);
  if (rareVersions.length > 1) {
    const marker = createMarker({ className: "other", symbol: MARKERS.other.symbol });
    const nodeCount = sumValues(rareVersions.map((version) => version.node_count));
    const row = [marker, `${rareVersions.length} more`, "", "", nodeCount];
    versionRows.splice(VERSION_LETTERS.length, Infinity, row);
  }
  const versionHeadings = ["", "Set digest", "Model hash", "#Contributions", "#Nodes"];
  renderTable("versions", versionHeadings, versionRows, "None.");

  const teamRows = teams
    .toSorted((left, right) => right.live_count - left.live_count)
    .map((entry) => [entry.team, entry.live_count, formatSize(entry.live_size), entry.retracted_count]);
  renderTable("teams", ["Team", "#Live", "#Live size", "#Retracted"], teamRows, "None.");

  const pushRows = recent_pushes.map((push) => [
    formatTime(push.pushed_at_ms),
    createHash(push.contribution_id),
    push.team,
    push.retracted ? "retracted" : "live",
    createElement("span", { className: "label" }, push.label),
  ]);
  renderTable("pushes", ["Time", "Contribution", "Team", "State", "Label"], pushRows, "None.");
}

function renderHistory(versions) {
  const rows = versions.map((version) => [
    formatTime(version.published_at_ms),
    createHash(version.set_digest),
    version.contribution_count,
    `+${version.added_count} −${version.removed_count}`,
  ]);
  renderTable("history", ["Published", "Set digest", "#Contributions", "#Change"], rows, "None.");
}

function renderFleet() {
  const poolIndex = getElement("pool").selectedIndex;
  const pool = fleet.pools[poolIndex];
  const maxRecordCount = Math.max(...fleet.nodes.map((node) => node.record_count));
  const nodes = fleet.nodes.map((node) => describeNode(node, poolIndex, maxRecordCount));
  const source = nodes.find((node) => node.node_id === fleet.queried_by);
  getElement("query-time").textContent =
    `Seen from ${source?.address} in ${source?.region} at ${formatTime(fleet.queried_at)}`;
  renderSummary(pool, nodes);
  renderNodes(pool, nodes);
  renderPool(pool ?? { versions: [], teams: [], recent_pushes: [] });
}

function updatePoolOptions() {
  const select = getElement("pool");
  const names = fleet.pools.map((pool) => pool.pool);
  // Replacing the options would close an open menu.
  if (names.join() === [...select.options].map((option) => option.value).join()) return;
  select.replaceChildren(...names.map((name) => new Option(name)));
  select.selectedIndex = Math.max(0, names.indexOf(location.hash.slice(1)));
}

function showError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = !message;
  getElement("fleet").classList.toggle("stale", Boolean(message));
}

function updateVisibility() {
  const hasToken = sessionStorage.getItem(TOKEN_KEY) !== null;
  getElement("sign-in").hidden = hasToken;
  getElement("sign-out").hidden = !hasToken;
  getElement("fleet").hidden = getElement("query-time").hidden = !fleet;
  getElement("pool-field").hidden = !fleet?.pools.length;
}

function forgetToken() {
  sessionStorage.removeItem(TOKEN_KEY);
  fleet = null;
  refreshFleet();
}

async function fetchJson(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error.message), { status: response.status });
  return body;
}

async function refreshFleet() {
  const ownNumber = ++refreshNumber;
  const isSuperseded = () => ownNumber !== refreshNumber;
  clearTimeout(refreshTimer);
  updateVisibility();
  if (document.hidden || sessionStorage.getItem(TOKEN_KEY) === null) return;
  try {
    const status = await fetchJson("v1/fleet");
    if (isSuperseded()) return;
    fleet = status;
    updatePoolOptions();
    renderFleet();
    updateVisibility();
    const pool = encodeURIComponent(getElement("pool").value);
    const log = pool && (await fetchJson(`v1/pools/${pool}/log?limit=${HISTORY_ROW_COUNT}`));
    if (isSuperseded()) return;
    renderHistory(log ? log.versions : []);
    showError("");
  } catch (error) {
    if (isSuperseded()) return;
    showError(`Cannot load the fleet's status: ${error.message}`);
    if (error.status === 401) return forgetToken();
  }
  refreshTimer = setTimeout(refreshFleet, REFRESH_INTERVAL_MS);
}

getElement("legend").append(
  createElement("span", {}, "A letter is the node's served version."),
  " ",
  ...Object.entries(MARKERS).flatMap(([className, { symbol, description }]) => [
    createElement("span", {}, createMarker({ className, symbol }), ` ${description}`),
    " ",
  ]),
);
getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  event.target.reset();
  refreshFleet();
};
getElement("sign-out").onclick = forgetToken;
getElement("pool").onchange = (event) => {
  location.hash = event.target.value;
  renderFleet();
  getElement("history").replaceChildren();
  refreshFleet();
};
document.onvisibilitychange = refreshFleet;
refreshFleet();
