// The page's state is its URL, with Prometheus's parameter names, so that a
// link is all it takes to share a query, and links made for Prometheus work.
import "./style.css";
import { api } from "./api.js";
import { watchCluster } from "./cluster.js";
import { $, el } from "./dom.js";
import { newEditor } from "./editor.js";
import { bytes, count, duration, parseDuration, parseTime, timeText } from "./format.js";
import { drawPlan } from "./plan.js";
import { drawGraph, drawTable } from "./result.js";
import { watchRules } from "./rules.js";
import { drawUsage } from "./usage.js";
import { tenant } from "./tenant.js";

const form = $("ask");
const fields = form.elements;
const texts = ["range_input", "step_input", "end_input"];
const switches = ["uncached", "strong"];
const editor = newEditor($("editor"), submit);
let running; // the AbortController of the newest query

function load() {
  const params = new URLSearchParams(location.search);
  editor.set(params.get("g0.expr") ?? "");
  fields.tab.value = ["table", "1"].includes(params.get("g0.tab")) ? "table" : "graph";
  for (const name of texts) fields[name].value = params.get(`g0.${name}`) ?? "";
  for (const name of switches) fields[name].checked = params.has(`g0.${name}`);
  run();
}

function submit() {
  const params = new URLSearchParams({ "g0.expr": editor.get(), "g0.tab": fields.tab.value });
  for (const name of texts) if (fields[name].value) params.set(`g0.${name}`, fields[name].value);
  for (const name of switches) if (fields[name].checked) params.set(`g0.${name}`, 1);
  if (tenant) params.set("tenant", tenant);
  if (location.search !== `?${params}`) history.pushState(null, "", `?${params}`);
  run();
}

// Steps that divide a day, so that people who ask at different times share cached work.
const niceSteps = [1, 2, 5, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600, 86400];

function request() {
  const params = { query: editor.get(), stats: "all" };
  const until = fields.end_input.value && parseTime(fields.end_input.value);
  if (fields.tab.value === "table") return until ? { ...params, time: until } : params;
  const range = parseDuration(fields.range_input.value || "1h");
  const step = fields.step_input.value ? parseDuration(fields.step_input.value) : (niceSteps.find((s) => range / s <= 1100) ?? 86400);
  const end = until || Math.floor(Date.now() / 1000 / step) * step;
  return { ...params, start: end - range, end, step };
}

async function run() {
  running?.abort();
  const { signal } = (running = new AbortController());
  form.dataset.tab = fields.tab.value;
  document.title = editor.get() ? `${editor.get()} · Fanout` : "Fanout";
  $("example").hidden = true;
  clearMessages(); // The last answer stays until there is a new one.
  document.body.classList.toggle("busy", editor.get().trim() !== "");
  try {
    if (editor.get().trim()) show(await ask(request(), signal));
    else await suggest(signal);
  } catch (error) {
    if (signal.aborted) return;
    revealAnswer(false);
    $("error").textContent = error.message;
    $("error").hidden = false;
    editor.blame(error.message);
  }
  document.body.classList.remove("busy");
}

// An empty page offers a query that this cluster has data for.
async function suggest(signal) {
  revealAnswer(false);
  const counters = new URLSearchParams({ "match[]": '{__name__=~"[a-z_]+_total"}', start: Date.now() / 1000 - 3600, limit: 1 });
  const [name] = await api(`label/__name__/values?${counters}`, { signal }).then(({ data }) => data, () => []);
  if (signal.aborted) return;
  const link = $("example").firstElementChild;
  link.textContent = name ? `sum by (job) (rate(${name}[5m]))` : "count by (job) (up)";
  link.href = `?${new URLSearchParams({ "g0.expr": link.textContent })}`;
  $("example").hidden = false;
}

async function ask(params, signal) {
  const headers = {};
  if (fields.uncached.checked) headers["Cache-Control"] = "no-store";
  if (fields.strong.checked) headers["X-Read-Consistency"] = "strong";
  const post = (path) => api(path, { method: "POST", body: new URLSearchParams(params), headers, signal });
  const [answer, explained] = await Promise.all([post(params.step ? "query_range" : "query"), post("explain")]);
  return { params, answer, explained };
}

function clearMessages() {
  $("error").hidden = true;
  $("notes").replaceChildren();
  editor.blame("");
}

function revealAnswer(visible) {
  $("answer").hidden = $("explained").hidden = !visible;
}

function show({ params, answer: { data, warnings = [], infos = [] }, explained }) {
  clearMessages();
  revealAnswer(true);
  $("notes").append(...warnings.map((text) => el("p.warning", text)), ...infos.map((text) => el("p", text)));
  if (params.step) drawGraph($("result"), data.result, params, zoom);
  else drawTable($("result"), data);
  drawCost(data.stats);
  drawPlan($("plan"), explained.data.plan, data.stats);
}

function zoom(start, end) {
  fields.range_input.value = `${Math.max(1, Math.round(end - start))}s`;
  fields.end_input.value = timeText(end);
  fields.step_input.value = "";
  submit();
}

function drawCost({ timings, fanout }) {
  const figures = {
    time: duration(timings.evalTotalTime),
    "series read": count(fanout.series),
    shards: count(fanout.shards),
    fragments: count(fanout.fragments),
    "between nodes": bytes(fanout.networkBytes),
    "cached steps": count(fanout.cachedSteps),
    hedges: count(fanout.hedges),
  };
  $("cost").replaceChildren(...Object.entries(figures).map(([name, value]) => el("div", el("dt", name), el("dd", value))));
}

function setTheme(theme) {
  document.documentElement.dataset.theme = theme;
  dispatchEvent(new Event("theme"));
}

setTheme(localStorage.getItem("theme") ?? (matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light"));
$("theme").onclick = () => {
  setTheme(document.documentElement.dataset.theme === "dark" ? "light" : "dark");
  localStorage.setItem("theme", document.documentElement.dataset.theme);
};
form.onsubmit = (event) => {
  event.preventDefault();
  submit();
};
form.onchange = submit;
$("usage").querySelector("button").onclick = drawUsage;
onpopstate = load;
load();
watchCluster();
watchRules();
