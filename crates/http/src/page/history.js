// The view of the versions that this node has published, and of each one's changes.

import { createAnnotationList } from "./annotations.js";
import { fetchJson, getPoolPath } from "./api.js";
import {
  createHash,
  createLabel,
  createLink,
  createName,
  createNote,
  createPager,
  createSearchField,
  createSection,
  createState,
  createTable,
  defineColumn,
  defineNumericColumn,
} from "./components.js";
import { watchContributions } from "./contributions.js";
import { createElement } from "./dom.js";
import { formatTime } from "./format.js";

const PAGE_SIZE = 50;
const EXPANDED_CHANGE_COUNT = 4;
// Each version needs a request of its own, which may search the fleet.
const AVAILABILITY_INTERVAL_MS = 30000;

// Returns whether this node can serve a version, whichever node has published it.
export function createAvailability(poller, pool, set_digest) {
  const load = () => fetchJson(getPoolPath(pool, "availability"), { set_digest });
  const key = `availability ${pool} ${set_digest}`;
  const { value } = poller.watchResource(key, load, () => AVAILABILITY_INTERVAL_MS);
  if (value?.availability === null) return "no reachable node has its manifest";
  return value && createState(value.availability);
}

// Nodes skip different versions, so another node may have published the one that is searched for.
function createFleetSearch(poller, pool, prefix) {
  const result = /^[0-9a-f]{64}$/.test(prefix)
    ? ["The search of the fleet gives: ", createAvailability(poller, pool, prefix)]
    : "Enter all 64 digits to search the other nodes.";
  return createNote("This node has not published such a version. ", result);
}

// `entry` is undefined until the listing of contributions has the id.
function createChange(pool, { action, id, entry }) {
  const owner = entry && [entry.slot_team ?? entry.team, entry.slot].filter(Boolean).join("/");
  return createElement(
    "div",
    { class: "change", "data-key": id },
    createLink({ pool, view: "contributions", query: id }, action),
    createHash(id),
    createName(owner),
    createLabel(entry?.label),
  );
}

function createChanges(pool, { details, added_count, removed_count }, entries) {
  const [added, removed] = [new Set(details?.added), new Set(details?.removed)];
  const getAction = (id) => (!removed.has(id) ? "added" : added.has(id) ? "reweighted" : "removed");
  const changes = [...new Set([...added, ...removed])].map((id) =>
    createChange(pool, { action: getAction(id), id, entry: entries?.get(id) }),
  );
  const counts = `${added_count} added, ${removed_count} removed`;
  if (changes.length === 0) return counts;
  if (changes.length <= EXPANDED_CHANGE_COUNT) return createElement("div", {}, changes);
  return createElement("details", {}, createElement("summary", {}, counts), changes);
}

function createResults({ versions, next_cursor }, entries, route) {
  const columns = [
    defineNumericColumn("Sequence", (version) => version.sequence),
    defineColumn("Published", (version) => formatTime(version.published_at_ms)),
    defineColumn("Set digest", (version) => createHash(version.set_digest)),
    defineColumn("Model", ({ details }) => details && createState(details.availability)),
    defineNumericColumn("Contributions", (version) => version.contribution_count),
    defineColumn("Changes", (version) => createChanges(route.pool, version, entries)),
    defineColumn("Annotations", (version) => createAnnotationList(version.annotations)),
  ];
  return [
    createTable(columns, versions, (version) => version.sequence),
    createPager(
      ["Latest", route.cursor && { ...route, cursor: null }],
      ["Older", next_cursor !== null && { ...route, cursor: next_cursor }],
    ),
  ];
}

export function createHistoryView({ poller, route }) {
  const { pool, cursor, query } = route;
  const prefix = query.trim().toLowerCase();
  const parameters = { details: true, limit: PAGE_SIZE, cursor, prefix };
  const load = () => fetchJson(getPoolPath(pool, "log"), parameters);
  const log = poller.watchResource(`log ${pool} ${cursor} ${query}`, load).value;
  const entries = watchContributions(poller, pool).value?.entries;
  const createContent = () =>
    prefix && log.versions.length === 0
      ? createFleetSearch(poller, pool, prefix)
      : createResults(log, entries, route);
  return createSection(
    "history",
    "Version history of this node",
    createSearchField("Search by the start of a set digest", query),
    createNote(
      "A version is gone once one of its contributions is retracted, unless it is pinned. ",
      "If payloads are missing, this node has evicted or never fetched one. ",
      "A pull then succeeds only if another node still has it.",
    ),
    log ? createContent() : createNote("Loading…"),
  );
}
