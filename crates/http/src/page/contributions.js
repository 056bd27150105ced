// The view of a pool's contributions, and its search.

import { fetchContributions } from "./api.js";
import {
  createHash,
  createLabel,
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
import { formatCount, formatTime } from "./format.js";

const PAGE_SIZE = 100;
// The listing is reloaded whole, so a longer one is reloaded less often.
const MIN_INTERVAL_MS = 5000;
const INTERVAL_PER_ENTRY_MS = 2;

const TRUNCATION_NOTE =
  "Older replaced and retracted contributions are omitted. Search for one by its id, or use mergemesh list --all.";

const listSlots = (entry) => [entry.slot, ...(entry.other_slots ?? [])].filter(Boolean);

const COLUMNS = [
  defineColumn("Contribution", (entry) => createHash(entry.contribution_id)),
  defineColumn("State", (entry) => createState(entry.state, entry.conflict)),
  defineColumn("Label", (entry) => createLabel(entry.label)),
  defineColumn("Team", (entry) => createName(entry.owners.join(", "))),
  defineColumn("Slot", (entry) => createName(listSlots(entry).join(", "))),
  defineNumericColumn("Weight", (entry) => entry.weight),
  defineColumn("Pushed", (entry) => formatTime(entry.pushed_at_ms)),
];

// The values that `FIELD:VALUE` must equal.
const EXACT_FIELDS = new Map([
  ["team", (entry) => entry.owners],
  ["slot", listSlots],
  ["state", (entry) => [entry.state]],
]);

// An accent may be part of its letter, or a combining character.
const normalizeText = (text) => text.normalize("NFC").toLowerCase();

// An id matches by its start, and only from 6 digits, because a short number starts many ids.
function createPredicate(term) {
  const [, field, value] = term.match(/^(\w+):(.+)$/) ?? [];
  if (EXACT_FIELDS.has(field)) return (entry) => EXACT_FIELDS.get(field)(entry).includes(value);
  const text = normalizeText(term);
  return (entry) =>
    (text.length >= 6 && entry.contribution_id.startsWith(text)) ||
    [entry.label, ...listSlots(entry), ...entry.owners].some((value) => normalizeText(value ?? "").includes(text));
}

// `id` is the start of an id that the listing includes, however old it is.
export function watchContributions(poller, pool, id = "") {
  const getInterval = ({ entries }) => Math.max(MIN_INTERVAL_MS, entries.size * INTERVAL_PER_ENTRY_MS);
  const load = () => fetchContributions(pool, id);
  return poller.watchResource(`contributions ${pool} ${id}`, load, getInterval);
}

function createResults({ value: { entries, isTruncated }, loadTime }, route) {
  const predicates = route.query.split(/\s+/).filter(Boolean).map(createPredicate);
  const matches = [...entries.values()].filter((entry) =>
    predicates.every((isMatch) => isMatch(entry)),
  );
  const pageCount = Math.max(1, Math.ceil(matches.length / PAGE_SIZE));
  const page = Math.min(pageCount, Math.max(1, parseInt(route.page) || 1));
  const rows = matches.slice((page - 1) * PAGE_SIZE, page * PAGE_SIZE);
  const counts = `${matches.length} of ${formatCount(entries.size, "contribution")}`;
  return [
    createNote(`${counts}, page ${page} of ${pageCount}. `, `Listed at ${formatTime(loadTime)}.`),
    ...(isTruncated ? [createNote(TRUNCATION_NOTE)] : []),
    createTable(COLUMNS, rows, (entry) => entry.contribution_id),
    createPager(
      ["Newer", page > 1 && { ...route, page: page - 1 }],
      ["Older", page < pageCount && { ...route, page: page + 1 }],
    ),
  ];
}

export function createContributionView({ poller, route }) {
  const terms = normalizeText(route.query).split(/\s+/);
  const id = terms.find((term) => /^[0-9a-f]{6,64}$/.test(term));
  const listing = watchContributions(poller, route.pool, id);
  return createSection(
    "contributions",
    "Contributions",
    createSearchField("Search by label, team, slot or id", route.query),
    listing.value ? createResults(listing, route) : createNote("Loading…"),
  );
}
