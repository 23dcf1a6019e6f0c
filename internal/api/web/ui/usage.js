// Who uses the cluster: the largest metrics, jobs and labels, and the costliest queries and clients.
// Counting series reads every store's index, so it happens only when asked for.
import { api } from "./api.js";
import { $, el, queryLink, table } from "./dom.js";
import { count, duration } from "./format.js";

const [active, hour, day] = [600, 3600, 86400]; // seconds

export async function drawUsage() {
  $("usage-tables").replaceChildren(el("p", "Counting…"));
  try {
    const now = Date.now() / 1000;
    const tallies = [];
    for (const ago of [0, hour, day]) {
      tallies.push((await api(`status/tsdb?${new URLSearchParams({ start: now - ago - active, end: now - ago, limit: 100 })}`)).data);
    }
    const { data: costs, warnings = [] } = await api("status/costs");
    const sizes = (list, kind, unit) => table([kind, unit, "in an hour", "in a day"], tallies[0][list].slice(0, 10)
      .map(({ name, value }) => [name, count(value), ...tallies.slice(1).map((then) => growth(value, then[list], name))]));
    const dearest = (list, kind, show) => table([`${kind}, last hour`, "requests", "CPU on stores"], list.slice(0, 10)
      .map((c) => [show(c.name), count(c.requests), duration(c.cpuSeconds)]));
    $("usage-tables").replaceChildren(el("div",
      el("p", `${count(tallies[0].headStats.numSeries)} series have had a sample in the last ${active / 60} minutes.`),
      ...warnings.map((text) => el("p.warning", text)),
      sizes("seriesCountByMetricName", "metric", "series"),
      sizes("seriesCountByJob", "job", "series"),
      sizes("labelValueCountByLabelName", "label", "values"),
      dearest(costs.queries, "query", (text) => queryLink(text, text)),
      dearest(costs.clients, "client", (name) => name),
    ));
  } catch (error) {
    $("usage-tables").replaceChildren(el("p.warning", error.message));
  }
}

// What a full list lacks was at most as large as its last.
function growth(value, list, name) {
  const was = list.find((one) => one.name === name)?.value;
  const change = value - (was ?? (list.length < 100 ? 0 : list.at(-1).value));
  if (was === undefined && list.length >= 100) return change > 0 ? `+${count(change)} or more` : "?";
  return change < 0 ? `−${count(-change)}` : `+${count(change)}`;
}
