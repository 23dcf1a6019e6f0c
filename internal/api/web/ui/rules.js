// The alerts that are active, and the costliest groups of rules. The card shows only on a cluster that has rules.
import { api } from "./api.js";
import { $, el, queryLink, table } from "./dom.js";
import { count, duration, plural } from "./format.js";

export async function watchRules() {
  let rules = 0;
  if (!document.hidden) {
    try {
      const { data, warnings = [] } = await api("rules", { signal: AbortSignal.timeout(15000) });
      rules = draw(data.groups, warnings);
    } catch {} // The cluster's card says when the node does not answer.
  }
  setTimeout(watchRules, 3000 + 4 * rules); // The reply is large when the rules are many.
}

const link = (rule) => queryLink(rule.name, rule.query);

const labelsText = ({ alertname, ...labels }) => Object.entries(labels).map(([name, value]) => `${name}="${value}"`).join(", ");

function draw(groups, warnings) {
  const rules = groups.flatMap((g) => g.rules);
  const alerts = rules.flatMap((rule) => (rule.alerts ?? []).map((alert) => ({ rule, ...alert }))).sort((a, b) => a.state.localeCompare(b.state));
  const load = (g) => g.cpuSeconds / g.interval;
  $("rules").hidden = rules.length + warnings.length === 0;
  $("rule-count").textContent = `${plural(rules.length, "rule")} in ${plural(groups.length, "group")}`;
  $("rule-tables").replaceChildren(el("div",
    ...warnings.map((text) => el("p.warning", text)),
    table(["alert", "state", "labels", "since"], alerts.map((a) => [link(a.rule), a.state, labelsText(a.labels), a.activeAt])),
    table(["failing rule", "error"], rules.filter((rule) => rule.lastError).map((rule) => [link(rule), rule.lastError])),
    table(["group", "rules", "node", "every", "took", "CPU on stores"], groups.sort((a, b) => load(b) - load(a))
      .map((g) => [g.name, count(g.rules.length), g.node, duration(g.interval), duration(g.evaluationTime), duration(g.cpuSeconds)])),
  ));
  return rules.length;
}
