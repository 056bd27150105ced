// Selects the route's view, and adds the navigation, the alarms and this node's own state.

import { createAnnotationView } from "./annotations.js";
import { fetchJson } from "./api.js";
import { createAuditView } from "./audit.js";
import {
  createHash,
  createLink,
  createNote,
  createSection,
  createTable,
  defineColumn,
  defineNumericColumn,
} from "./components.js";
import { createContributionView } from "./contributions.js";
import { createElement } from "./dom.js";
import { formatCount, formatSize } from "./format.js";
import { listAlarms } from "./health.js";
import { createHistoryView } from "./history.js";
import { createOverview } from "./overview.js";
import { createPinView } from "./pins.js";
import { createHealthView } from "./pool.js";
import { listReleaseAlarms } from "./releases.js";

// A write needs this many nodes, so fewer silent ones cannot have accepted one by themselves.
const REPLICA_COUNT = 3;

const POOL_VIEWS = [
  { view: "", title: "Health", createView: createHealthView },
  { view: "contributions", title: "Contributions", createView: createContributionView },
  { view: "history", title: "History", createView: createHistoryView },
  { view: "pins", title: "Pins and channels", createView: createPinView },
  { view: "annotations", title: "Annotations", createView: createAnnotationView },
  { view: "audit", title: "Audit", createView: createAuditView },
];

const OWN_NODE_COLUMNS = [
  defineColumn("Node id", (status) => createHash(status.node_id)),
  defineColumn("Region", (status) => status.region),
  defineColumn("Release", (status) => status.release),
  defineNumericColumn("Other nodes up", (status) => status.member_count - 1),
  defineNumericColumn("Records", (status) => status.record_count),
  defineNumericColumn("Payloads received", (status) => formatSize(status.bytes_received.payload)),
];

// A node answers `/v1/status` only once it has caught up. The reason is public.
function createOwnNodeSection(poller, reason) {
  const status = poller.watchResource("status", () => fetchJson("v1/status")).value;
  return createSection(
    "own-node",
    "This node is not ready",
    createElement("p", {}, `Cause: ${reason}.`),
    status && createTable(OWN_NODE_COLUMNS, [status], (entry) => entry.node_id),
    createNote(
      "Until it is ready, its data may be incomplete. Every other node serves this page too.",
    ),
  );
}

function createNavigation(fleet, { pool }, poolView) {
  const createPoolOption = (name, text = name) =>
    createElement("option", { "data-key": name, value: name, selected: name === pool }, text);
  const names = [...new Set([...fleet.pools.map((entry) => entry.pool), pool])].filter(Boolean);
  const options = [createPoolOption("", "All pools"), names.map((name) => createPoolOption(name))];
  const createTab = (tab) =>
    createLink({ pool, view: tab.view }, tab.title, { "aria-current": tab === poolView && "page" });
  return createElement(
    "nav",
    { id: "navigation" },
    createElement("label", { for: "pool" }, "Pool"),
    createElement("select", { id: "pool" }, options),
    pool !== "" && POOL_VIEWS.map(createTab),
  );
}

// The listings have only this node's records.
function createPartitionNotice({ nodes }) {
  const silentCount = nodes.filter((node) => node.record_count === null).length;
  return (
    silentCount >= REPLICA_COUNT &&
    createElement(
      "p",
      { id: "partition", class: "alarm", role: "status" },
      `This node does not reach ${formatCount(silentCount, "node")} of ${nodes.length}. `,
      "If they are running, this page may lack their pushes, retractions and promotions.",
    )
  );
}

function createFleetContent(poller, route, fleet) {
  const pool = fleet.pools.find((entry) => entry.pool === route.pool);
  const poolView = POOL_VIEWS.find((entry) => entry.view === route.view) ?? POOL_VIEWS[0];
  const createAlarm = (alarm) => createElement("p", { class: "alarm" }, alarm);
  const createView = pool ? poolView.createView : createOverview;
  const alarms = [...listAlarms(fleet), ...listReleaseAlarms(fleet)];
  const isMissing = route.pool !== "" && !pool;
  return [
    createNavigation(fleet, route, poolView),
    createElement("div", { id: "alarms", role: "alert" }, alarms.map(createAlarm)),
    createPartitionNotice(fleet),
    isMissing
      ? createSection(
          "missing-pool",
          `This node has no pool named ${route.pool}`,
          createLink({}, "Show all pools"),
        )
      : createView({ poller, route, fleet, pool }),
  ];
}

// `fleet` is undefined until its first load, and `notReadyReason` is null on a ready node.
export function createContent(poller, route, fleet, notReadyReason) {
  const sections = [
    notReadyReason && createOwnNodeSection(poller, notReadyReason),
    fleet && createFleetContent(poller, route, fleet),
  ];
  return createElement("main", {}, sections.some(Boolean) ? sections : createNote("Loading…"));
}
