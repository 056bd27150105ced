// The view of a pool's health: its served versions, its nodes and its teams.

import {
  createHash,
  createLink,
  createSection,
  createTable,
  defineColumn,
  defineNumericColumn,
} from "./components.js";
import { formatSize } from "./format.js";
import { describeNodes, getVersionMarker } from "./health.js";
import { createMarker, createNodeSections, createSummary } from "./nodes.js";

const VERSION_COLUMNS = [
  defineColumn("Version", (version) => createMarker(version.marker)),
  defineColumn("Set digest", (version) => createHash(version.set_digest)),
  defineColumn("Model hash", (version) => createHash(version.model_hash)),
  defineNumericColumn("Contributions", (version) => version.contribution_count),
  defineNumericColumn("Nodes", (version) => version.node_count),
];

function createVersionTable({ versions }) {
  const rows = versions.map((version, index) => ({
    ...version,
    marker: getVersionMarker(versions, index),
  }));
  return createTable(VERSION_COLUMNS, rows, (version) => version.set_digest + version.model_hash);
}

function createTeamTable({ pool, teams }) {
  const columns = [
    defineColumn("Team", ({ team }) =>
      createLink({ pool, view: "contributions", query: `team:${team}` }, team),
    ),
    defineNumericColumn("Live", (entry) => entry.live_count),
    defineNumericColumn("Live size", (entry) => formatSize(entry.live_size)),
    defineNumericColumn("Retracted", (entry) => entry.retracted_count),
  ];
  return createTable(
    columns,
    teams.toSorted((left, right) => right.live_count - left.live_count),
    ({ team }) => team,
  );
}

const ANCESTOR_COLUMNS = [
  defineColumn("Pool", ({ pool, deleted }) => (deleted ? `${pool} (deleted)` : pool)),
  defineColumn("Set digest", (ancestor) => createHash(ancestor.set_digest)),
  defineColumn("Fork", (ancestor) => (ancestor.folded_base_hash ? "folded" : "copied")),
];

function createAncestorSections({ ancestors = [] }) {
  if (!ancestors.length) return [];
  const getKey = (ancestor) => `${ancestor.pool}@${ancestor.set_digest}`;
  const table = createTable(ANCESTOR_COLUMNS, ancestors, getKey);
  return [createSection("ancestors", "Ancestors", table)];
}

export function createHealthView({ fleet, pool, route }) {
  const nodes = describeNodes(fleet, pool);
  const [version] = pool.versions;
  const summary = version
    ? [`${version.node_count} of ${nodes.length} nodes serve `, createHash(version.set_digest)]
    : "No node serves this pool.";
  return [
    createSummary(nodes, summary),
    createSection("versions", "Served versions", createVersionTable(pool)),
    createNodeSections(nodes, route),
    createSection("teams", "Contributions by team", createTeamTable(pool)),
    ...createAncestorSections(pool),
  ];
}
