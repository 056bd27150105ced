// The view of the annotated versions, with a plot of each key that has numbers.

import { fetchJson, getPoolPath } from "./api.js";
import {
  createHash,
  createLabel,
  createNote,
  createPager,
  createSection,
  createTable,
  defineColumn,
} from "./components.js";
import { createElement, createSvgElement } from "./dom.js";
import { formatTime } from "./format.js";

const PAGE_SIZE = 100;
const MAX_PLOT_COUNT = 24;
const PLOT = { width: 320, height: 140, left: 64, right: 310, top: 12, bottom: 128 };
// What a node takes for a number. `Number` also reads hexadecimal, such as a commit's id.
const NUMBER_PATTERN = /^\s*[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?\s*$/i;

export const createAnnotationList = (annotations = {}) =>
  Object.entries(annotations).map(([key, value]) =>
    createElement("div", {}, createLabel(`${key}=${value}`)),
  );

// Returns the points of each key, the oldest first. `index` is the version's among all of the page.
function collectScores(versions) {
  const scores = new Map();
  versions.toReversed().forEach(({ set_digest, annotations }, index) => {
    for (const [key, text] of Object.entries(annotations)) {
      if (!NUMBER_PATTERN.test(text) || !Number.isFinite(Number(text))) continue;
      if (!scores.has(key)) scores.set(key, []);
      scores.get(key).push({ index, set_digest, text, value: Number(text) });
    }
  });
  return [...scores].sort(([left], [right]) => left.localeCompare(right));
}

function createPlot(key, points, versionCount) {
  const values = points.map((point) => point.value);
  const [min, max] = [Math.min(...values), Math.max(...values)];
  const interpolate = (start, end, fraction) =>
    start + (end - start) * (Number.isFinite(fraction) ? fraction : 0.5);
  const getX = (index) => interpolate(PLOT.left, PLOT.right, index / (versionCount - 1));
  const getY = (value) => interpolate(PLOT.bottom, PLOT.top, (value - min) / (max - min));
  const createTick = (value) => [
    createSvgElement("line", { x1: PLOT.left, x2: PLOT.right, y1: getY(value), y2: getY(value) }),
    createSvgElement("text", { x: PLOT.left - 6, y: getY(value) }, Number(value.toPrecision(5))),
  ];
  const createPoint = ({ index, value, text, set_digest }) =>
    createSvgElement(
      "circle",
      { cx: getX(index), cy: getY(value), r: 3 },
      createSvgElement("title", {}, `${text} at ${set_digest.slice(0, 12)}`),
    );
  const coordinates = points.map(({ index, value }) => `${getX(index)},${getY(value)}`);
  return createElement(
    "figure",
    { "data-key": key },
    createElement("figcaption", {}, createLabel(key)),
    createSvgElement(
      "svg",
      { viewBox: `0 0 ${PLOT.width} ${PLOT.height}`, role: "img", "aria-label": `Plot of ${key}` },
      [...new Set([min, max])].map(createTick),
      createSvgElement("polyline", { points: coordinates.join(" ") }),
      points.map(createPoint),
    ),
  );
}

const COLUMNS = [
  defineColumn("Annotated", (version) => formatTime(version.annotated_at_ms)),
  defineColumn("Set digest", (version) => createHash(version.set_digest)),
  defineColumn("Annotations", (version) => createAnnotationList(version.annotations)),
];

function createResults({ versions, next_cursor }, route) {
  const scores = collectScores(versions);
  const plots = scores
    .slice(0, MAX_PLOT_COUNT)
    .map(([key, points]) => createPlot(key, points, versions.length));
  return [
    plots.length > 0 && createNote("Each plot has the versions of this table, the oldest first."),
    createElement("div", { id: "plots" }, plots),
    scores.length > plots.length && createNote(`Only the first ${plots.length} keys have a plot.`),
    createTable(COLUMNS, versions, (version) => version.set_digest, "No version has annotations."),
    createPager(
      ["Latest", route.cursor && { ...route, cursor: null }],
      ["Older", next_cursor !== null && { ...route, cursor: next_cursor }],
    ),
  ];
}

export function createAnnotationView({ poller, route }) {
  const { pool, cursor } = route;
  const load = () =>
    fetchJson(getPoolPath(pool, "annotated-versions"), { limit: PAGE_SIZE, cursor });
  const page = poller.watchResource(`annotations ${pool} ${cursor}`, load).value;
  return createSection(
    "annotations",
    "Annotated versions",
    page ? createResults(page, route) : createNote("Loading…"),
  );
}
