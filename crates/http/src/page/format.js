// Formats numbers, times, URLs and API constants as text.

export const formatCount = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;
export const formatSeconds = (seconds) => `${seconds.toFixed(1)} s`;
export const formatTime = (time) => new Date(time).toLocaleString();
export const formatConstant = (constant) => constant.replaceAll("_", " ");

// Returns `path` with those `parameters` that have a value.
export function formatUrl(path, parameters) {
  const search = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  return search.size ? `${path}?${search}` : path;
}

export function formatSize(size) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(size, 1)) / 3));
  const unit = ["B", "kB", "MB", "GB", "TB"][exponent];
  return `${(size / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}
