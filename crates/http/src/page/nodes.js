// The sections about nodes, which the overview and a pool's health share.

import {
  createHash,
  createNote,
  createSection,
  createTable,
  defineColumn,
  defineNumericColumn,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatSeconds } from "./format.js";
import { getStateMarker, MARKERS, sumValues } from "./health.js";

export const createMarker = ({ className, symbol }, tag = "span", attributes = {}) =>
  createElement(tag, { class: `marker ${className}`, ...attributes }, symbol);

const IDENTITY_COLUMNS = [
  defineColumn("Address", (node) =>
    createElement("span", {}, createMarker(node.marker), " ", node.address),
  ),
  defineColumn("Region", (node) => node.region),
  defineColumn("Node id", (node) => createHash(node.node_id)),
  defineColumn("Role", (node) => (node.ephemeral ? "ephemeral" : "persistent")),
  defineColumn("Release", (node) => node.release ?? "unknown"),
  defineColumn("State", (node) => node.stateText),
];
const DIGEST_COLUMN = defineColumn(
  "Set digest",
  (node) => node.setDigest && createHash(node.setDigest),
);
const REPORT_COLUMNS = [
  defineNumericColumn("Lag", (node) => formatSeconds(node.lagSeconds)),
  defineNumericColumn("Pending payloads", (node) => node.pendingCount),
  defineNumericColumn("Records behind", (node) => node.missingRecordCount),
  defineNumericColumn("Divergence alarms", (node) => node.divergence_alarm_count),
];

function createNodeTable(nodes, emptyText) {
  const columns = [...IDENTITY_COLUMNS];
  if (nodes.some((node) => node.setDigest)) columns.push(DIGEST_COLUMN);
  if (nodes.some((node) => node.hasAnswered)) columns.push(...REPORT_COLUMNS);
  return createTable(columns, nodes, (node) => node.node_id, emptyText);
}

function createRegion(region, nodes, selectedId) {
  const createButton = ({ node_id, address, stateText, marker }) =>
    createMarker(marker, "button", {
      "data-key": node_id,
      "aria-pressed": String(node_id === selectedId),
      "aria-label": `${address}: ${stateText}`,
      title: `${address}: ${stateText}`,
    });
  const answerCount = nodes.filter((node) => node.hasAnswered).length;
  const lag = formatSeconds(Math.max(...nodes.map((node) => node.lagSeconds)));
  const pendingCount = sumValues(nodes.map((node) => node.pendingCount));
  return createElement(
    "div",
    { "data-key": region },
    createElement("h3", {}, region),
    createNote(
      `${answerCount} of ${nodes.length} answer`,
      answerCount > 0 && `, lag ≤ ${lag}, ${pendingCount} pending`,
    ),
    createElement("div", { class: "grid" }, nodes.map(createButton)),
  );
}

function createLegend(hasVersions) {
  const omittedNames = hasVersions ? ["behind", "current"] : ["other"];
  const names = Object.keys(MARKERS).filter((name) => !omittedNames.includes(name));
  const createEntry = (name) =>
    createElement("span", {}, createMarker(getStateMarker(name)), ` ${MARKERS[name].description}`);
  const versionEntry =
    hasVersions && createElement("span", {}, "A letter is the node's served version.");
  return createElement(
    "p",
    { id: "legend", class: "secondary" },
    versionEntry,
    names.map(createEntry),
  );
}

export function createSummary(nodes, ...text) {
  const silentCount = nodes.filter((node) => !node.hasAnswered).length;
  const silentText = silentCount > 0 && ` ${formatCount(silentCount, "node")} did not answer.`;
  return createElement("p", { id: "summary" }, text, silentText);
}

export function createNodeSections(nodes, route) {
  const regions = [...Map.groupBy(nodes, (node) => node.region)];
  const selectedNodes = nodes.filter((node) => node.node_id === route.node);
  const problemNodes = nodes.filter((node) => node.hasProblem);
  problemNodes.sort(
    (left, right) => left.severityRank - right.severityRank || right.lagSeconds - left.lagSeconds,
  );
  const createList = (id, heading, hasAnswered) => {
    const listedNodes = problemNodes.filter((node) => node.hasAnswered === hasAnswered);
    return (
      listedNodes.length > 0 &&
      createSection(id, `${heading} (${listedNodes.length})`, createNodeTable(listedNodes))
    );
  };
  return [
    createSection(
      "nodes",
      "Nodes by region",
      createLegend(Boolean(route.pool)),
      createElement(
        "div",
        { id: "regions" },
        regions.map((entry) => createRegion(...entry, route.node)),
      ),
      createElement(
        "div",
        { id: "selected-node" },
        createNodeTable(selectedNodes, "Select a node for its details."),
      ),
    ),
    createList("lagging-nodes", "Nodes that are behind", true),
    createList("silent-nodes", "Nodes that did not answer", false),
  ];
}
