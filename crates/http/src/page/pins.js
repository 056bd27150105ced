// The view of a pool's channels and pins.

import { fetchJson, getPoolPath } from "./api.js";
import {
  createHash,
  createName,
  createNote,
  createSection,
  createState,
  createTable,
  defineColumn,
} from "./components.js";
import { createElement } from "./dom.js";
import { createAvailability } from "./history.js";
import { formatTime } from "./format.js";

const ROLLBACK_TEXTS = {
  possible: "possible",
  payloads_missing: "this node lacks a payload",
  retracted: "refused: a contribution is retracted",
  unknown: "unknown",
};

const createHashList = (hashes) =>
  hashes.length > 0 &&
  createElement(
    "div",
    {},
    hashes.map((hash) => createElement("div", {}, createHash(hash))),
  );

const SHARED_COLUMNS = [
  defineColumn("Name", (entry) => createName(entry.name)),
  defineColumn("Set digest", (entry) => createHash(entry.set_digest)),
  defineColumn("State", ({ state, conflict, conflicts }) =>
    createState(state, conflict || conflicts?.length > 0),
  ),
  defineColumn("Rollback", (entry) => ROLLBACK_TEXTS[entry.rollback]),
  defineColumn("Team", (entry) => entry.team),
];

const COLUMNS = {
  channels: [
    ...SHARED_COLUMNS,
    defineColumn("Promoted", (channel) => formatTime(channel.promoted_at_ms)),
    defineColumn("Previous versions", (channel) => createHashList(channel.previous)),
    defineColumn("Retracted contributions", (channel) => createHashList(channel.retracted)),
  ],
  pins: [...SHARED_COLUMNS, defineColumn("Pinned", (pin) => formatTime(pin.pinned_at_ms))],
};

export function createPinView({ poller, route }) {
  const modelColumn = defineColumn("Model", ({ state, set_digest }) =>
    state === "unpinned" ? createAvailability(poller, route.pool, set_digest) : createState("pinned"),
  );
  const columns = { ...COLUMNS, pins: [...COLUMNS.pins, modelColumn] };
  const createList = (kind, heading) => {
    const path = getPoolPath(route.pool, kind);
    const entries = poller.watchResource(path, () => fetchJson(path)).value?.[kind];
    const getKey = (entry) => `${entry.name} ${entry.set_digest}`;
    return createSection(
      kind,
      heading,
      entries ? createTable(columns[kind], entries, getKey) : createNote("Loading…"),
    );
  };
  return [createList("channels", "Channels"), createList("pins", "Pins")];
}
