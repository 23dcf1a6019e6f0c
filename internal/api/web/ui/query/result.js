// Draws an answer as a graph or a table.
/** @import { Answer, Point, Series } from "../types.js" */
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import { el } from "../dom.js";
import { count, seriesName, tickTexts, timeText } from "../format.js";

// A browser grinds to a halt long before the server does.
const mostLines = 200;
const mostRows = 2000;
const height = 290;

/** @typedef {{start: number, end: number, step: number}} Range */

/** Ends the current graph. @type {AbortController | undefined} */
let undraw;

/** @param {HTMLElement} parent @param {Series[]} series @param {number} most */
function clear(parent, series, most) {
  undraw?.abort();
  parent.replaceChildren();
  if (series.length === 0) parent.append(el("p.aside", "No series."));
  if (series.length > most) parent.append(el("p.aside", `The first ${count(most)} of ${count(series.length)} series.`));
  return series.slice(0, most);
}

/** @param {Point[1]} v */
const valueText = (v) => (typeof v === "string" ? v : `histogram: count ${v.count}, sum ${v.sum}`);

/** @param {Point[1]} v */
function valueWithBuckets(v) {
  const buckets = typeof v === "string" ? [] : (v.buckets ?? []);
  return [valueText(v), ...buckets.map(([closed, from, to, n]) => `${"([(["[closed]}${from}, ${to}${"]))]"[closed]}: ${n}`)].join("\n");
}

/** @param {Point[1]} v */
const drawnNumber = (v) => Number(typeof v === "string" ? v : v.count);

/** @param {HTMLElement} parent @param {Answer} answer */
export function drawTable(parent, { resultType, result }) {
  const series = /** @type {Series[]} */ (resultType === "vector" || resultType === "matrix" ? result : [{ value: result }]);
  const rows = clear(parent, series, mostRows).map(({ metric, value, histogram, values = [], histograms = [] }) => {
    const points = [...values, ...histograms].sort(([a], [b]) => a - b).map(([t, v]) => `${valueText(v)} @ ${t}`);
    const only = value ?? histogram;
    return el("tr", el("td", metric ? seriesName(metric) : resultType), el("td", only ? valueWithBuckets(only[1]) : points.join("\n")));
  });
  if (rows.length) parent.append(el("div.scroll", el("table", ...rows)));
}

/**
 * Golden-angle hues keep neighbours apart, however many there are.
 * @param {number} i
 */
const colour = (i) => `oklch(${[0.62, 0.72, 0.55][i % 3]} 0.15 ${(270 + i * 137.5) % 360})`;

/**
 * A native histogram is drawn as its count. NaN and infinities are gaps.
 * @param {Series} series
 * @param {Range} range
 * @param {number} steps
 */
function column({ values = [], histograms = [] }, { start, step }, steps) {
  const line = new Array(steps).fill(null);
  for (const [t, v] of [...values, ...histograms]) {
    const number = drawnNumber(v);
    if (Number.isFinite(number)) line[Math.round((t - start) / step)] = number;
  }
  return line;
}

/**
 * @param {HTMLElement} parent
 * @param {Series[]} matrix
 * @param {Range} range
 * @param {(start: number, end: number) => void} zoom
 */
export function drawGraph(parent, matrix, range, zoom) {
  const series = clear(parent, matrix, mostLines);
  if (!series.length) return;
  const times = Array.from({ length: Math.floor((range.end - range.start) / range.step + 1e-6) + 1 }, (_, i) => range.start + i * range.step);
  const names = series.map((s) => seriesName(s.metric ?? {}) + (s.histograms ? " (count)" : ""));
  const theme = (/** @type {string} */ name) => () => getComputedStyle(parent).getPropertyValue(name);
  const axis = { stroke: theme("--faint"), font: "11px system-ui", grid: { stroke: theme("--grid"), width: 1 }, ticks: { show: false } };
  const tip = el("div.tip");
  /** @type {number | null} */
  let focused = null;

  const plot = new uPlot({
    width: parent.clientWidth,
    height,
    tzDate: (t) => uPlot.tzDate(new Date(t * 1000), "Etc/UTC"),
    legend: { show: false },
    focus: { alpha: 0.25 },
    cursor: { y: false, focus: { prox: 30 }, points: { one: true }, drag: { setScale: false } },
    series: [{}, ...series.map((_, i) => ({ stroke: colour(i), width: 1.4, points: { show: false, size: 3, fill: colour(i), filter: lonePoints } }))],
    axes: [{ ...axis, size: 28, space: 90, values: timeTicks }, { ...axis, size: axisWidth, values: (_, ticks) => tickTexts(ticks) }],
    hooks: {
      setSeries: [(_, i) => (focused = i)],
      setCursor: [(u) => moveTip(u, tip, focused, names)],
      setSelect: [(u) => u.select.width > 4 && zoom(u.posToVal(u.select.left, "x"), u.posToVal(u.select.left + u.select.width, "x"))],
    },
  }, [times, ...series.map((s) => column(s, range, times.length))], parent);
  plot.over.append(tip);
  const undrawn = series.flatMap(({ values = [], histograms = [] }) => [...values, ...histograms]).filter(([, v]) => !Number.isFinite(drawnNumber(v))).length;
  if (undrawn) parent.append(el("p.aside", `Values that are NaN or infinite, and are not drawn: ${count(undrawn)}.`));
  parent.append(legend(plot, names));

  const { signal } = (undraw = new AbortController());
  signal.onabort = () => plot.destroy();
  addEventListener("resize", () => plot.setSize({ width: parent.clientWidth, height }), { signal });
  addEventListener("theme", () => plot.redraw(), { signal });
}

/**
 * A sample between two gaps is on no line.
 * @param {uPlot} plot
 * @param {number} i
 */
function lonePoints(plot, i) {
  const line = plot.data[i];
  return [...line.keys()].filter((j) => line[j] != null && line[j - 1] == null && line[j + 1] == null);
}

/** @param {uPlot} _plot @param {string[] | null} texts */
const axisWidth = (_plot, texts) => Math.max(56, ...(texts ?? []).map((text) => 12 + 7.5 * text.length));

/** @type {uPlot.Axis.DynamicValues} */
const timeTicks = (_plot, ticks, _axis, _space, gap) =>
  ticks.map((t) => (t % 86400 === 0 ? new Date(t * 1000).toUTCString().slice(0, 11) : timeText(t).slice(11, gap < 60 ? 19 : 16)));

/**
 * @param {uPlot} plot
 * @param {HTMLElement} tip
 * @param {number | null} i
 * @param {string[]} names
 */
function moveTip(plot, tip, i, names) {
  const { idx, left = 0, top } = plot.cursor;
  tip.style.display = "none";
  if (!i || idx == null) return;
  const value = plot.data[i][idx];
  if (value == null) return;
  tip.style.display = "block";
  tip.replaceChildren(el("b", String(value)), el("div", names[i - 1]), el("small", `${timeText(plot.data[0][idx])} UTC`));
  tip.style.translate = `calc(${left}px ${left > plot.over.clientWidth / 2 ? "- 100% - " : "+ "}14px) ${top}px`;
}

/** The name of the series that is shown alone, in any graph that has it. @type {string | undefined} */
let alone;

/**
 * A click shows one series alone, and another click shows all again.
 * @param {uPlot} plot
 * @param {string[]} names
 */
function legend(plot, names) {
  if (alone !== undefined && !names.includes(alone)) alone = undefined;
  const showChosen = () =>
    entries.forEach((entry, i) => {
      const show = alone === undefined || alone === names[i];
      entry.classList.toggle("off", !show);
      plot.setSeries(i + 1, { show });
    });
  const entries = names.map((name, i) => {
    const swatch = el("i");
    swatch.style.background = colour(i);
    const entry = el("button", swatch, name);
    entry.onmouseenter = () => plot.setSeries(i + 1, { focus: true });
    entry.onmouseleave = () => plot.setSeries(null, { focus: true });
    entry.onclick = () => {
      alone = alone === name ? undefined : name;
      showChosen();
    };
    return entry;
  });
  if (alone !== undefined) showChosen();
  return el("div.legend", ...entries);
}
