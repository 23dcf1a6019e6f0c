// The query tab. Its parameters have Prometheus's names, so that links made for Prometheus work.
/** @import { Range } from "./result.js" */
/** @import { Answer, Reply, Series, Stage, Stats } from "../types.js" */
import "./query.css";
import { address, go, param, path, queryAddress } from "../address.js";
import { api, messageOf } from "../api.js";
import { $, el, link } from "../dom.js";
import { bytes, count, duration, parseDuration, parseTime, timeText } from "../format.js";
import { newEditor } from "./editor.js";
import { drawPlan } from "./plan.js";
import { drawGraph, drawTable } from "./result.js";

const form = /** @type {HTMLFormElement} */ ($("ask"));
const fields = /** @type {HTMLFormControlsCollection & Record<string, HTMLInputElement>} */ (form.elements);
const texts = ["range_input", "step_input", "end_input"];
const switches = ["uncached", "strong"];
const editor = newEditor($("editor"), submit);
/** Ends the newest query. @type {AbortController | undefined} */
let running;
/** The parameters of the answer that is drawn. It stays only while the same is asked again. */
let answered = "";

export function showQuery() {
  $("query").hidden = false;
  const text = param("g0.expr") ?? "";
  if (text !== editor.get()) editor.set(text);
  if (document.activeElement === document.body) editor.focus();
  fields.tab.value = ["table", "1"].includes(param("g0.tab") ?? "") ? "table" : "graph";
  for (const name of texts) fields[name].value = param(`g0.${name}`) ?? "";
  fields.step_input.value ||= param("g0.res_step") ?? "";
  if (fields.tab.value === "table") fields.end_input.value = param("g0.moment_input") ?? fields.end_input.value;
  for (const name of switches) fields[name].checked = param(`g0.${name}`) !== undefined;
  run();
}

export function hideQuery() {
  running?.abort();
  revealAnswer(false);
  $("query").hidden = true;
}

function submit() {
  go(formAddress());
}

function formAddress() {
  /** @type {Record<string, string>} */
  const params = { "g0.expr": editor.get(), "g0.tab": fields.tab.value };
  for (const name of texts) if (fields[name].value) params[`g0.${name}`] = fields[name].value;
  for (const name of switches) if (fields[name].checked) params[`g0.${name}`] = "1";
  return address(path(), params);
}

// Steps that divide a day, so that people who ask at different times share cached work.
const niceSteps = [1, 2, 5, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600, 86400];

/** @returns {Range | {time?: number}} */
function times() {
  const until = fields.end_input.value && parseTime(fields.end_input.value);
  if (fields.tab.value === "table") return until ? { time: until } : {};
  const range = parseDuration(fields.range_input.value || "1h");
  const step = fields.step_input.value ? parseDuration(fields.step_input.value) : (niceSteps.find((s) => range / s <= 1100) ?? 86400);
  const end = until || Math.floor(Date.now() / 1000 / step) * step;
  return { start: end - range, end, step };
}

async function run() {
  running?.abort();
  const { signal } = (running = new AbortController());
  form.dataset.tab = fields.tab.value;
  document.title = editor.get() ? `${editor.get()} · Fanout` : "Fanout";
  $("example").hidden = true;
  clearMessages();
  if (answered !== location.search) revealAnswer(false);
  document.body.classList.toggle("busy", editor.get().trim() !== "");
  const ticker = showProgress(signal);
  try {
    if (editor.get().trim()) await ask(times(), signal);
    else await suggest(signal);
  } catch (error) {
    if (signal.aborted) return;
    revealAnswer(false);
    $("error").textContent = messageOf(error);
    $("error").hidden = false;
    editor.blame(messageOf(error));
  }
  ticker.abort();
  document.body.classList.remove("busy");
}

/**
 * Counts a slow query's seconds, until it or the result is aborted.
 * @param {AbortSignal} signal
 */
function showProgress(signal) {
  const began = Date.now(), ticker = new AbortController();
  const timer = setInterval(() => {
    $("elapsed").textContent = `Running for ${Math.round((Date.now() - began) / 1000)} s.`;
    $("running").hidden = false;
  }, 1000);
  ticker.signal.onabort = () => {
    clearInterval(timer);
    $("running").hidden = true;
  };
  signal.addEventListener("abort", () => ticker.abort());
  return ticker;
}

$("stop").onclick = () => {
  running?.abort();
  revealAnswer(false);
  document.body.classList.remove("busy");
  $("notes").append(el("p.note", "Stopped. Steps that are being computed for the cache may go on: `fanout queries` lists them."));
};

/**
 * An empty page offers a query that this cluster has data for.
 * @param {AbortSignal} signal
 */
async function suggest(signal) {
  revealAnswer(false);
  const counters = new URLSearchParams({ "match[]": '{__name__=~"[a-z_]+_total"}', start: String(Date.now() / 1000 - 3600), limit: "1" });
  const [name] = await api(`label/__name__/values?${counters}`, { signal }).then(({ data }) => /** @type {string[]} */ (data), () => []);
  if (signal.aborted) return;
  const query = name ? `sum by (job) (rate(${name}[5m]))` : "count by (job) (up)";
  $("example").replaceChildren("Try ", link(queryAddress(query), query), ", or ", link(address("usage", { view: "metrics" }), "search the metrics"), ".");
  $("example").hidden = false;
}

/** @param {Range | {time?: number}} when @param {AbortSignal} signal */
async function ask(when, signal) {
  const body = new URLSearchParams({ query: editor.get(), stats: "all" });
  for (const [name, seconds] of Object.entries(when)) body.set(name, String(seconds));
  /** @type {Record<string, string>} */
  const headers = {};
  if (fields.uncached.checked) headers["Cache-Control"] = "no-store";
  if (fields.strong.checked) headers["X-Read-Consistency"] = "strong";
  const options = { method: "POST", body, headers, signal };
  /** @type {[Promise<Reply<Answer>>, Promise<Reply<{plan: Stage}>>]} */
  const calls = [api("step" in when ? "query_range" : "query", options), api("explain", options)];
  const [answer, explained] = await Promise.all(calls);
  show(when, answer, explained.data.plan);
}

function clearMessages() {
  $("error").hidden = true;
  $("notes").replaceChildren();
  editor.blame("");
}

/** @param {boolean} visible */
function revealAnswer(visible) {
  $("answer").hidden = $("explained").hidden = !visible;
}

/** @param {Range | {time?: number}} when @param {Reply<Answer>} answer @param {Stage} plan */
function show(when, { data, warnings = [], infos = [] }, plan) {
  clearMessages();
  answered = location.search;
  revealAnswer(true);
  $("notes").append(...warnings.map((text) => el("p.note.warning", text)), ...infos.map((text) => el("p.note", text)));
  if (param("g1.expr")) $("notes").append(el("p.note", "This link has several queries, and only the first is shown. ", link(restAddress(), "Show the next"), "."));
  if ("step" in when) drawGraph($("result"), /** @type {Series[]} */ (data.result), when, zoom);
  else drawTable($("result"), data);
  drawCost(data.stats);
  drawPlan($("plan"), plan, data.stats);
}

/** Returns the address of a link's queries after its first. */
function restAddress() {
  const later = [...new URLSearchParams(location.search)].filter(([name]) => /^g[1-9]/.test(name));
  return address(path(), Object.fromEntries(later.map(([name, value]) => [name.replace(/\d+/, (n) => String(Number(n) - 1)), value])));
}

/** @param {number} start @param {number} end */
function zoom(start, end) {
  fields.range_input.value = `${Math.max(1, Math.round(end - start))}s`;
  fields.end_input.value = timeText(end);
  fields.step_input.value = "";
  submit();
}

/** @param {Stats} stats */
function drawCost({ timings, fanout }) {
  const joined = (fanout.stages ?? []).filter((run) => run.joined);
  const total = (/** @type {"series" | "fragments" | "networkBytes" | "hedges"} */ field) => joined.reduce((n, run) => n + run[field], fanout[field]);
  const figures = {
    time: duration(timings.evalTotalTime),
    "series read": count(total("series")),
    shards: count(fanout.shards),
    fragments: count(total("fragments")),
    "between nodes": bytes(total("networkBytes")),
    "cached steps": count(fanout.cachedSteps),
    ...(fanout.joinedSteps ? { "steps computed for another request": count(fanout.joinedSteps) } : {}),
    hedges: count(total("hedges")),
  };
  $("cost").replaceChildren(...Object.entries(figures).map(([name, value]) => el("div", el("dt", name), el("dd", value))));
}

// Enter in a field, or a click on the button, first changes the field and then submits the form. That asks once.
const sameGesture = 1000; // ms
let lastChange = { address: "", at: 0 };
form.onchange = (event) => {
  lastChange = { address: formAddress(), at: event.timeStamp };
  submit();
};
form.onsubmit = (event) => {
  event.preventDefault();
  if (lastChange.address !== formAddress() || event.timeStamp - lastChange.at > sameGesture) submit();
  lastChange = { address: "", at: 0 };
};
