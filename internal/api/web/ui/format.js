// Times and durations are in seconds.

export const count = (n) => n.toLocaleString("en");
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

const digits = (n, most) => String(Number(n.toPrecision(most)));

export function duration(seconds) {
  if (seconds < 1) return `${digits(seconds * 1000, 3)} ms`;
  return seconds < 120 ? `${digits(seconds, 3)} s` : `${Math.round(seconds / 60)} min`;
}

export function bytes(n) {
  const power = Math.floor(Math.log2(Math.max(n, 1)) / 10);
  return `${digits(n / 1024 ** power, 3)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 5 });

export const short = (v) => (v !== 0 && (Math.abs(v) < 1e-4 || Math.abs(v) >= 1e15) ? v.toExponential(2) : compact.format(v));

export function seriesName({ __name__: name = "", ...labels }) {
  const pairs = Object.entries(labels).map(([label, value]) => `${label}=${JSON.stringify(value)}`);
  return name && !pairs.length ? name : `${name}{${pairs.join(", ")}}`;
}

export const timeText = (t) => new Date(t * 1000).toISOString().slice(0, 19).replace("T", " ");

export function parseTime(text) {
  const iso = text.trim().replace(" ", "T");
  const ms = Date.parse(/(Z|T.*[+-]\d\d:\d\d)$/.test(iso) ? iso : `${iso}Z`);
  if (Number.isNaN(ms)) throw new Error(`"${text}" is not a time in UTC such as ${timeText(Date.now() / 1000)}`);
  return ms / 1000;
}

const units = { ms: 0.001, s: 1, m: 60, h: 3600, d: 86400, w: 604800, y: 31536000 };

export function parseDuration(text) {
  let seconds = 0;
  const rest = text.trim().replace(/(\d+)(ms|[smhdwy]|$)/g, (_, n, unit) => {
    seconds += n * units[unit || "s"];
    return "";
  });
  if (rest || !seconds) throw new Error(`"${text}" is not a duration such as 90s, 6h or 7d`);
  return seconds;
}
