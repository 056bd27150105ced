// The view of all pools.

import {
  createHash,
  createLink,
  createSection,
  createTable,
  defineColumn,
  defineNumericColumn,
} from "./components.js";
import { formatCount, formatSeconds } from "./format.js";
import { describeNodes, sumValues } from "./health.js";
import { createNodeSections, createSummary } from "./nodes.js";
import { createReleaseSection } from "./releases.js";

const COLUMNS = [
  defineColumn("Pool", ({ pool }) => createLink({ pool }, pool, { class: "name" })),
  defineColumn("Most served", ({ versions }) =>
    versions[0] ? createHash(versions[0].set_digest) : "none",
  ),
  defineNumericColumn(
    "Nodes on it",
    ({ versions, nodes }) => `${versions[0]?.node_count ?? 0} of ${nodes.length}`,
  ),
  defineNumericColumn("Served versions", ({ versions }) => versions.length),
  defineNumericColumn("Live contributions", ({ teams }) =>
    sumValues(teams.map((team) => team.live_count)),
  ),
  defineNumericColumn("Highest lag", ({ nodes }) =>
    formatSeconds(Math.max(...nodes.map((node) => node.lagSeconds))),
  ),
  defineNumericColumn("Pending payloads", ({ nodes }) =>
    sumValues(nodes.map((node) => node.pendingCount)),
  ),
];

export function createOverview({ fleet, route }) {
  const nodes = describeNodes(fleet);
  const pools = fleet.pools.map((pool) => ({ ...pool, nodes: describeNodes(fleet, pool) }));
  const emptyText = "None. Create one with `mergemesh pool create`.";
  return [
    createSummary(
      nodes,
      `${formatCount(nodes.length, "node")}, ${formatCount(pools.length, "pool")}.`,
    ),
    createSection(
      "pools",
      "Pools",
      createTable(COLUMNS, pools, ({ pool }) => pool, emptyText),
    ),
    createNodeSections(nodes, route),
    createReleaseSection(fleet),
  ];
}
