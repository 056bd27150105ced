// The view of the versions that this node has published, and of each one's changes.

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

// `entry` is undefined until the listing of contributions has the id.
function createChange(pool, { action, id, entry }) {
  const owner = entry && [entry.team, entry.slot].filter(Boolean).join("/");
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
  const parameters = { details: true, limit: PAGE_SIZE, cursor, prefix: query.trim() };
  const load = () => fetchJson(getPoolPath(pool, "log"), parameters);
  const log = poller.watchResource(`log ${pool} ${cursor} ${query}`, load).value;
  const entries = watchContributions(poller, pool).value;
  return createSection(
    "history",
    "Version history of this node",
    createSearchField("Search by the start of a set digest", query),
    createNote(
      "A version is gone once one of its contributions is retracted, unless it is pinned. ",
      "If payloads are missing, this node has evicted or never fetched one. ",
      "A pull then succeeds only if another node still has it.",
    ),
    log ? createResults(log, entries, route) : createNote("Loading…"),
  );
}
