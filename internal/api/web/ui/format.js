// Turns values into text and back. Times and durations are in seconds.
/** @import { Labels } from "./types.js" */

/** @param {string} text */
export const capital = (text) => text[0].toUpperCase() + text.slice(1);

/** @param {number} n */
export const count = (n) => n.toLocaleString("en");

/** @param {number} n @param {string} noun */
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

/** @param {number} n @param {number} most */
const digits = (n, most) => String(Number(n.toPrecision(most)));

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 1) return `${digits(seconds * 1000, 3)} ms`;
  if (seconds < 120) return `${digits(seconds, 3)} s`;
  if (seconds < 2 * 3600) return `${Math.round(seconds / 60)} min`;
  return seconds < 2 * 86400 ? `${digits(seconds / 3600, 2)} h` : `${count(Math.round(seconds / 86400))} days`;
}

/** @param {number} n */
export function bytes(n) {
  const power = Math.floor(Math.log2(Math.max(n, 1)) / 10);
  return `${digits(n / 1024 ** power, 3)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** @param {number} v @param {number} most digits */
export function short(v, most = 5) {
  if (!Number.isFinite(v)) return String(v).replace("Infinity", "∞");
  if (v !== 0 && (Math.abs(v) < 1e-4 || Math.abs(v) >= 1e15)) return Number(v.toPrecision(most)).toExponential();
  const power = Math.max(0, Math.floor(Math.log10(Math.abs(v)) / 3));
  return digits(v / 1000 ** power, most) + ["", "k", "M", "G", "T", "P"][power];
}

/**
 * Gives an axis's evenly spaced values as many digits as their spacing needs.
 * @param {number[]} ticks
 */
export function tickTexts(ticks) {
  const magnitude = (/** @type {number} */ v) => Math.floor(Math.log10(Math.abs(v)));
  const most = magnitude(Math.max(...ticks.map(Math.abs))) - magnitude(ticks[1] - ticks[0]) + 2;
  return ticks.map((v) => short(v, Math.min(Math.max(most || 0, 3), 17)));
}

/** @param {Labels} labels */
export const labelPairs = (labels) => Object.entries(labels).map(([label, value]) => `${label}=${JSON.stringify(value)}`);

/** @param {Labels} labels */
export const selector = (labels) => `{${labelPairs(labels).join(", ")}}`;

/** @param {Labels} metric */
export const seriesName = ({ __name__: name = "", ...labels }) => (name && !Object.keys(labels).length ? name : name + selector(labels));

/** @param {number} t */
export const timeText = (t) => new Date(t * 1000).toISOString().slice(0, 19).replace("T", " ");

/**
 * Returns undefined for "now".
 * @param {string} text
 */
export function parseTime(text) {
  if (/^\s*now\s*$/i.test(text)) return undefined;
  const [, date, clock = "00:00", zone = "Z"] = text.trim().match(/^(\d{4}-\d\d-\d\d)(?:[ T](\d\d:\d\d(?::\d\d(?:\.\d+)?)?))?(Z|[+-]\d\d:\d\d)?$/) ?? [];
  const ms = Date.parse(`${date}T${clock}${zone}`);
  // Date takes 31 February for a day in March.
  if (!date || Number.isNaN(ms) || !new Date(date).toISOString().startsWith(date)) throw new Error(`"${text}" is not a time in UTC such as ${timeText(Date.now() / 1000)}`);
  return ms / 1000;
}

/** @type {Record<string, number>} */
const units = { ms: 0.001, s: 1, m: 60, h: 3600, d: 86400, w: 604800, y: 31536000 };

/** @param {string} text */
export function parseDuration(text) {
  let seconds = 0;
  const rest = text.trim().replace(/(\d+)(ms|[smhdwy]|$)/g, (_, n, unit) => {
    seconds += Number(n) * units[unit || "s"];
    return "";
  });
  if (rest || !seconds) throw new Error(`"${text}" is not a duration such as 90s, 6h or 7d`);
  return seconds;
}
