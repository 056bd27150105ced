// The view of a pool's writes.

import { fetchJson, getPoolPath } from "./api.js";
import {
  createLabel,
  createName,
  createNote,
  createPager,
  createSearchField,
  createSection,
  createTable,
  defineColumn,
} from "./components.js";
import { formatConstant, formatTime } from "./format.js";

const PAGE_SIZE = 50;
const FILTERS = ["action", "team", "subject", "channel", "contribution", "version"];
// A value extends to the next filter, since a subject may have spaces.
const FILTER_START = new RegExp(`\\s+(?=(?:${FILTERS.join("|")}):)`);

const COLUMNS = [
  defineColumn("Time", (entry) => formatTime(entry.time_ms)),
  defineColumn("Action", (entry) => formatConstant(entry.action)),
  defineColumn("Team", ({ team, admin }) => [createName(team), admin && " (admin)"]),
  defineColumn("Subject", (entry) => createLabel(entry.subject)),
  defineColumn("Change", (entry) => createLabel(entry.description)),
  defineColumn("Message", (entry) => createLabel(entry.message)),
];

// Returns null unless `query` consists of filters.
function parseFilters(query) {
  const terms = query.trim().split(FILTER_START).filter(Boolean);
  const pairs = terms.map((term) => term.match(/^(\w+):\s*(.*)$/)?.slice(1) ?? []);
  if (!pairs.every(([name]) => FILTERS.includes(name))) return null;
  const filters = Object.fromEntries(pairs);
  // The table spells an action with spaces.
  return { ...filters, action: filters.action?.replaceAll(" ", "_") };
}

function createResults(poller, route, filters) {
  const { pool, cursor, query } = route;
  const load = () =>
    fetchJson(getPoolPath(pool, "audit"), { ...filters, limit: PAGE_SIZE, cursor }).catch((error) => {
      // A filter that is being typed is no failure of the node.
      if (error.code === "invalid_parameter") return { problem: error.message };
      throw error;
    });
  const page = poller.watchResource(`audit ${pool} ${cursor} ${query}`, load).value;
  if (!page?.writes) return createNote(page?.problem ?? "Loading…");
  const emptyText = page.next_cursor ? "No write of this page matches." : "No write matches.";
  return [
    createTable(COLUMNS, page.writes, (entry) => entry.record_id, emptyText),
    createPager(
      ["Latest", cursor && { ...route, cursor: null }],
      ["Older", page.next_cursor !== null && { ...route, cursor: page.next_cursor }],
    ),
  ];
}

export function createAuditView({ poller, route }) {
  const filters = parseFilters(route.query);
  return createSection(
    "audit",
    "Writes",
    createSearchField("Filter, such as team:vision action:push", route.query),
    filters
      ? createResults(poller, route, filters)
      : createNote(`The filters are ${FILTERS.map((name) => `${name}:`).join(" ")}`),
  );
}
