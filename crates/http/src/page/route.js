// The URL's fragment holds all that selects a view, so links, reloads and Back work. Its form is
// `#POOL/VIEW?query=TEXT&page=N&cursor=N&node=ID`, and every part is optional.

import { formatUrl } from "./format.js";

export function getRoute() {
  const [path, parameters] = location.hash.slice(1).split("?");
  const [pool, view = ""] = path.split("/");
  return { query: "", ...Object.fromEntries(new URLSearchParams(parameters)), pool, view };
}

// Without the slash, the browser would move the focus to an element whose id is the pool's name.
export const formatRoute = ({ pool = "", view = "", ...parameters }) =>
  formatUrl(pool ? `#${pool}/${view}` : "#", parameters);

// Changes the route without a new entry in the browser's history.
export const replaceRoute = (route) => history.replaceState(null, "", formatRoute(route));
