// The progress of an upgrade.

import {
  createNote,
  createSection,
  createTable,
  defineColumn,
  defineNumericColumn,
} from "./components.js";

const COLUMNS = [
  defineColumn("Release", ([release]) => release),
  defineNumericColumn("Nodes", ([, nodes]) => nodes.length),
];

export const createReleaseSection = ({ nodes, finalized }) =>
  createSection(
    "releases",
    "Releases",
    createTable(
      COLUMNS,
      [...Map.groupBy(nodes, (node) => node.release ?? "unknown")],
      ([release]) => release,
    ),
    createNote(
      finalized
        ? "The fleet is finalized."
        : "The fleet is not finalized, so a node can go back to the previous release.",
    ),
  );

// Behind a load balancer, the status may come from a node of the previous release.
export const listReleaseAlarms = (fleet) =>
  (fleet.outdated_peers ?? []).map(
    (address) => `The fleet refuses ${address} for its outdated release. Upgrade or stop it.`,
  );
