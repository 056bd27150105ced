// The token, and the requests to the node that serves the page.

import { formatUrl } from "./format.js";

const TOKEN_KEY = "mergemesh-token";
const REQUEST_TIMEOUT_MS = 20000;
const READINESS_TIMEOUT_MS = 2000;
const MAX_TOKEN_LENGTH = 4096;
const MAX_PAGE_LIMIT = 10000;

// The time of each node's last response, by its id. Behind a load balancer there are several.
const responseTimes = new Map();

export const listAnsweringNodes = (startTime) =>
  [...responseTimes].filter(([, time]) => time >= startTime).map(([nodeId]) => nodeId);

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const deleteToken = () => sessionStorage.removeItem(TOKEN_KEY);

// Throws for a character that no token has, since `fetch` cannot send all of them in a header.
export function storeToken(token) {
  const [character] = token.match(/[^!-~]/u) ?? [];
  if (character) {
    throw new Error(
      `The token is malformed: it has "${character}", but must be ASCII without spaces.`,
    );
  }
  if (token.length > MAX_TOKEN_LENGTH) {
    throw new Error(`The token is malformed: it has ${token.length} characters, which no token has.`);
  }
  sessionStorage.setItem(TOKEN_KEY, token);
}

// An error of the API has the property `code`.
async function sendRequest(path, timeoutMs) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` };
  let response, text;
  try {
    response = await fetch(path, {
      headers,
      cache: "no-store",
      signal: AbortSignal.timeout(timeoutMs),
    });
    text = await response.text();
  } catch (error) {
    const isTimeout = error.name === "TimeoutError";
    throw new Error(
      `this node ${isTimeout ? `did not answer within ${timeoutMs / 1000} s` : "is unreachable"}`,
    );
  }
  const nodeId = response.headers.get("X-Node-Id");
  if (nodeId) responseTimes.set(nodeId, Date.now());
  if (response.ok) return text;
  // A proxy's error has another format.
  const isJson = response.headers.get("Content-Type") === "application/json";
  const { code, message = `the response has status ${response.status}` } =
    (isJson && JSON.parse(text).error) || {};
  throw Object.assign(new Error(message), { code });
}

export async function fetchJson(path, parameters = {}) {
  return JSON.parse(await sendRequest(formatUrl(path, parameters), REQUEST_TIMEOUT_MS));
}

export const getPoolPath = (pool, resource) => `v1/pools/${encodeURIComponent(pool)}/${resource}`;

// Returns the reason why the node is not ready, or null if it is.
export async function fetchNotReadyReason() {
  try {
    await sendRequest("readyz", READINESS_TIMEOUT_MS);
    return null;
  } catch (error) {
    if (error.code === "catching_up") return error.message;
    throw error;
  }
}

const RECENT_PUSH_COUNT = 1000;
const MAX_ID_MATCH_COUNT = 10;

// Returns by id, the latest push first: the current contributions, those of the latest pushes, and those
// whose id starts with `idPrefix`.
export async function fetchContributions(pool, idPrefix) {
  const fetchPage = (parameters) => fetchJson(getPoolPath(pool, "contributions"), parameters);
  const recent = await fetchPage({ scope: "recent", limit: RECENT_PUSH_COUNT });
  const isTruncated = Boolean(recent.next_cursor);
  let [entries, cursor, hasMore] = [recent.contributions, null, isTruncated];
  while (hasMore) {
    const page = await fetchPage({ scope: "current", limit: MAX_PAGE_LIMIT, cursor });
    [entries, cursor] = [entries.concat(page.contributions), page.next_cursor];
    hasMore = Boolean(cursor);
  }
  if (isTruncated && idPrefix) {
    const start = BigInt(`0x${idPrefix.padEnd(64, "0")}`);
    cursor = start > 0n ? (start - 1n).toString(16).padStart(64, "0") : null;
    const { contributions } = await fetchPage({ limit: MAX_ID_MATCH_COUNT, cursor });
    entries = entries.concat(contributions.filter((it) => it.contribution_id.startsWith(idPrefix)));
  }
  entries.sort((left, right) => right.pushed_at_ms - left.pushed_at_ms);
  return { entries: new Map(entries.map((entry) => [entry.contribution_id, entry])), isTruncated };
}
