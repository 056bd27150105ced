// Derives each node's state, and the alarms, from the fleet's status.

import { formatConstant, formatCount } from "./format.js";

export const VERSION_LETTERS = "ABCDEF";
const ALARM_ADDRESS_COUNT = 5;

// In order of severity. Each has a symbol, so that no state depends on its colour.
export const MARKERS = {
  withdrawn: { symbol: "!", description: "withdrawn" },
  down: { symbol: "×", description: "down" },
  silent: { symbol: "?", description: "not answering" },
  unserved: { symbol: "–", description: "serving no version yet" },
  behind: { symbol: "<", description: "behind" },
  current: { symbol: "✓", description: "up to date" },
  other: { symbol: "+", description: "on a rarer version" },
};

export const sumValues = (values) => values.reduce((total, value) => total + value, 0);
export const getStateMarker = (className) => ({ className, symbol: MARKERS[className].symbol });

export function getVersionMarker(versions, index) {
  const letter = VERSION_LETTERS[index];
  const className = versions[index].divergent ? "divergent" : letter ? `version-${index}` : "other";
  return { className, symbol: letter ?? MARKERS.other.symbol };
}

function findFault(node, statuses) {
  if (node.record_count === null) return node.state;
  if (statuses.some((status) => status?.withdrawn)) return "withdrawn";
  return statuses.some((status) => (status?.version_index ?? null) === null) ? "unserved" : null;
}

function describeState(node, fault) {
  const cause = node.unready_cause && `not ready: ${node.unready_cause}`;
  const texts = [fault && MARKERS[fault].description, cause].filter(Boolean);
  return texts.join("; ") || formatConstant(node.state);
}

// Returns the nodes with their state in `pool`, or in all pools together without it.
export function describeNodes(fleet, pool) {
  const maxRecordCount = Math.max(...fleet.nodes.map((node) => node.record_count));
  return fleet.nodes.map((node) => {
    const statuses = pool ? [node.pools[fleet.pools.indexOf(pool)]] : node.pools;
    const fault = findFault(node, statuses);
    const delays = {
      lagSeconds: Math.max(0, ...statuses.map((status) => status?.lag_seconds ?? 0)),
      pendingCount: sumValues(statuses.map((status) => status?.pending_count ?? 0)),
      missingRecordCount: maxRecordCount - node.record_count,
    };
    // A rarer version is not enough, since it may be the newer one.
    const isBehind = node.state !== "ready" || Object.values(delays).some((delay) => delay > 0);
    const stateName = fault ?? (isBehind ? "behind" : "current");
    const versionIndex = statuses[0]?.version_index;
    return {
      ...node,
      ...delays,
      hasAnswered: node.record_count !== null,
      hasProblem: stateName !== "current" || node.divergence_alarm_count > 0,
      marker:
        pool && !fault ? getVersionMarker(pool.versions, versionIndex) : getStateMarker(stateName),
      stateText: describeState(node, fault),
      severityRank: Object.keys(MARKERS).indexOf(stateName),
      setDigest: pool?.versions[versionIndex]?.set_digest,
    };
  });
}

function formatNodes(nodes) {
  const addresses = nodes.slice(0, ALARM_ADDRESS_COUNT).map((node) => node.address);
  return `${formatCount(nodes.length, "node")} (${addresses.join(", ")})`;
}

function* listPoolAlarms(nodes, { pool, versions }, poolIndex) {
  const divergentVersions = versions.filter((version) => version.divergent);
  for (const digest of new Set(divergentVersions.map((version) => version.set_digest))) {
    yield `Divergence in ${pool}: set digest ${digest} has several model hashes.`;
  }
  const withdrawnNodes = nodes.filter((node) => node.pools[poolIndex]?.withdrawn);
  if (withdrawnNodes.length) yield `${formatNodes(withdrawnNodes)} stopped serving ${pool}.`;
  const listProblems = (node) => node.pools[poolIndex]?.problems ?? [];
  for (const problem of new Set(nodes.flatMap(listProblems))) {
    yield `${pool}, on ${formatNodes(nodes.filter((node) => listProblems(node).includes(problem)))}: ${problem}`;
  }
}

export function listAlarms({ nodes, pools, channel_warnings, foreign_fleets = [] }) {
  const alarms = pools.flatMap((pool, index) => [...listPoolAlarms(nodes, pool, index)]);
  const alarmedNodes = nodes.filter((node) => node.divergence_alarm_count > 0);
  if (alarmedNodes.length)
    alarms.push(`${formatNodes(alarmedNodes)} raised a divergence alarm since starting.`);
  for (const { pool, channel, retracted_count } of channel_warnings) {
    const contributions = formatCount(retracted_count, "retracted contribution");
    alarms.push(`Channel ${channel} of ${pool} has ${contributions}. Promote another version.`);
  }
  for (const { fleet_id, address } of foreign_fleets)
    alarms.push(`${address} has this cluster key, but belongs to fleet ${fleet_id.slice(0, 12)}.`);
  return alarms;
}
