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
const MAX_LOG_LENGTH = 10000;
const MAX_PLOT_COUNT = 256;
const PLOT = { width: 320, height: 160, left: 6, right: 314, top: 20, bottom: 138 };
// What a node takes for a number. `Number` also reads hexadecimal, such as a commit's id.
const NUMBER_PATTERN = /^\s*[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?\s*$/i;

// It is one element, since a cell is a grid on a phone.
export function createAnnotationList(annotations = {}) {
  const labels = Object.entries(annotations).map(([key, value]) => createLabel(`${key}=${value}`));
  return labels.length > 0 && createElement("div", {}, labels);
}

const parseScore = (text) =>
  NUMBER_PATTERN.test(text) && Number.isFinite(Number(text)) ? Number(text) : null;

// Returns the points of each key that has a score, the keys of the most versions first. `index` is the
// version's among `versions`, and `value` is null for a text such as nan.
function collectScores(versions) {
  const scores = new Map();
  versions.forEach(({ set_digest, annotations }, index) => {
    for (const [key, text] of Object.entries(annotations)) {
      if (!scores.has(key)) scores.set(key, []);
      scores.get(key).push({ index, set_digest, text, value: parseScore(text) });
    }
  });
  return [...scores]
    .filter(([, points]) => points.some((point) => point.value !== null))
    .sort(([, left], [, right]) => right.length - left.length);
}

function createPlot(key, points, versionCount) {
  const values = points.map((point) => point.value).filter((value) => value !== null);
  const [min, max] = [Math.min(...values), Math.max(...values)];
  const interpolate = (start, end, fraction) =>
    start + (end - start) * (Number.isFinite(fraction) ? fraction : 0.5);
  const getX = (index) => interpolate(PLOT.left, PLOT.right, index / (versionCount - 1));
  // The difference of two finite values can overflow.
  const getY = (value) =>
    interpolate(PLOT.bottom, PLOT.top, (value / 2 - min / 2) / (max / 2 - min / 2));
  // The text is outside the two lines, where it has the plot's whole width.
  const createTick = (value) => [
    createSvgElement("line", { x1: PLOT.left, x2: PLOT.right, y1: getY(value), y2: getY(value) }),
    createSvgElement("text", { x: PLOT.left, y: getY(value) + (value === max ? -11 : 12) }, `${value}`),
  ];
  const createPoint = ({ index, value, text, set_digest }) => {
    const [x, title] = [getX(index), createSvgElement("title", {}, `${text} at ${set_digest.slice(0, 12)}`)];
    return value === null
      ? createSvgElement("line", { class: "gap", x1: x, x2: x, y1: PLOT.top, y2: PLOT.bottom }, title)
      : createSvgElement("circle", { cx: x, cy: getY(value), r: 3 }, title);
  };
  const segments = [[]];
  for (const { index, value } of points) {
    if (value === null) segments.push([]);
    else segments.at(-1).push(`${getX(index)},${getY(value)}`);
  }
  return createElement(
    "figure",
    { "data-key": key },
    createElement("figcaption", {}, createLabel(key)),
    createSvgElement(
      "svg",
      { viewBox: `0 0 ${PLOT.width} ${PLOT.height}`, role: "img", "aria-label": `Plot of ${key}` },
      [...new Set([min, max])].map(createTick),
      segments.map((segment) => createSvgElement("polyline", { points: segment.join(" ") })),
      points.map(createPoint),
    ),
  );
}

// The log is long, so it is read again only for other versions.
let lastLog = { key: null, publicationTimes: null };

// Returns by set digest when this node has first published the version.
async function fetchPublicationTimes(pool, versions) {
  const key = `${pool} ${versions.map((version) => version.set_digest)}`;
  if (lastLog.key !== key) {
    const log = await fetchJson(getPoolPath(pool, "log"), { limit: MAX_LOG_LENGTH });
    const pairs = log.versions.map((version) => [version.set_digest, version.published_at_ms]);
    lastLog = { key, publicationTimes: new Map(pairs) };
  }
  return lastLog.publicationTimes;
}

const COLUMNS = [
  defineColumn("Annotated", (version) => formatTime(version.annotated_at_ms)),
  defineColumn("Set digest", (version) => createHash(version.set_digest)),
  defineColumn("Annotations", (version) => createAnnotationList(version.annotations)),
];

function createResults({ versions, next_cursor, publicationTimes }, route) {
  const getTime = (version) => publicationTimes.get(version.set_digest) ?? version.annotated_at_ms;
  const scores = collectScores(versions.toSorted((left, right) => getTime(left) - getTime(right)));
  const hasUnpublished = versions.some((version) => !publicationTimes.has(version.set_digest));
  const plots = scores
    .slice(0, MAX_PLOT_COUNT)
    .sort(([left], [right]) => left.localeCompare(right))
    .map(([key, points]) => createPlot(key, points, versions.length));
  return [
    plots.length > 0 &&
      createNote(
        "Each plot has the versions of this table, the oldest first. A dashed line marks a value that is no number.",
        hasUnpublished && " A version that this node's history lacks is at the time of its annotation.",
      ),
    createElement("div", { id: "plots" }, plots),
    scores.length > plots.length && createNote(`Only the ${plots.length} most frequent keys have a plot.`),
    createTable(COLUMNS, versions, (version) => version.set_digest, "No version has annotations."),
    createPager(
      ["Latest", route.cursor && { ...route, cursor: null }],
      ["Older", next_cursor !== null && { ...route, cursor: next_cursor }],
    ),
  ];
}

export function createAnnotationView({ poller, route }) {
  const { pool, cursor } = route;
  const load = async () => {
    const page = await fetchJson(getPoolPath(pool, "annotated-versions"), { limit: PAGE_SIZE, cursor });
    return { ...page, publicationTimes: await fetchPublicationTimes(pool, page.versions) };
  };
  const page = poller.watchResource(`annotations ${pool} ${cursor}`, load).value;
  return createSection(
    "annotations",
    "Annotated versions",
    page ? createResults(page, route) : createNote("Loading…"),
  );
}
