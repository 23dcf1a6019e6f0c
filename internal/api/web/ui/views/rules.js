// The rules, one rule in full, and the groups.
/** @import { Child } from "../dom.js" */
/** @import { View } from "../lists/frame.js" */
/** @import { Group, Rule } from "../types.js" */
import { address, param, queryAddress } from "../address.js";
import { breakable, code, el, link } from "../dom.js";
import { count, duration, labelPairs, selector } from "../format.js";
import { ago, annotationList, badge, chips, numberColumn, tenantColumn } from "../lists/cells.js";
import { inState, narrowedBy, searched } from "../lists/filter.js";
import { paged, table } from "../lists/table.js";

/** @typedef {{rule: Rule, group: Group, tenant?: string}} Row */

const states = ["failing", "waiting", "firing", "pending", "unknown", "inactive", "recording"]; // the most urgent first

/** The API has only these words for it. @param {{lastError?: string}} rule */
const waitsForSenders = (rule) => rule.lastError?.startsWith("the rule waits for the samples");
const urgent = states.slice(0, 3);
const filters = { file: "file[]", group: "rule_group[]", rule: "rule_name[]" }; // the API's name for each parameter
const noRules = "There are no rules. Start the query nodes with --rule-files, or load groups by the API.";

/** @param {Rule} rule */
const stateOf = (rule) => (rule.lastError ? (waitsForSenders(rule) ? "waiting" : "failing") : (rule.state ?? "recording"));

/** @param {Row} row */
const urgency = ({ rule }) => states.indexOf(stateOf(rule));

/** @param {Group} group @param {Record<string, string>} [more] */
const groupAddress = ({ file, name, tenant }, more) => address("rules", { file, group: name, ...more, tenant });

/** Groups in different files often have the same name. @param {Group} group */
const groupCell = (group) => [
  link(groupAddress(group), breakable(group.name)),
  el("small.file", link(address("rules", { file: group.file, tenant: group.tenant }), code(group.file))),
];

/** @type {Omit<View<{groups: Group[]}>, "name" | "draw">} */
const common = {
  path: "rules",
  source() {
    const query = new URLSearchParams({ exclude_alerts: "true" });
    for (const [ours, theirs] of Object.entries(filters)) {
      const value = param(ours);
      if (value) query.set(theirs, value);
    }
    return `rules?${query}`;
  },
  refreshSeconds: (data) => 3 + data.groups.reduce((n, g) => n + g.rules.length, 0) / 250, // The reply is large when the rules are many.
};

/** @type {View<{groups: Group[]}>} */
export const rules = {
  ...common,
  name: "rules",
  draw(data) {
    /** @type {Row[]} */
    const all = data.groups.flatMap((group) => group.rules.map((rule) => ({ rule, group, tenant: group.tenant })));
    const found = searched(all, ({ rule, group }) =>
      [rule.name, rule.query, rule.lastError, group.name, group.file, group.tenant, ...labelPairs(rule.labels), ...Object.values(rule.annotations ?? {})]);
    const [shown, choices] = inState(found.sort((a, b) => urgency(a) - urgency(b)), states, ({ rule }) => stateOf(rule));
    const narrowed = narrowedBy(...Object.keys(filters));
    if (param("rule") && shown.length) {
      const [page, pager] = paged(shown);
      return [narrowed, ...page.map(inFull), pager];
    }
    return [narrowed, choices, table(shown, [
      { head: "state", kind: "word", key: urgency, cell: ({ rule }) => badge(stateOf(rule)) },
      tenantColumn(shown),
      { head: "rule", kind: "text", key: ({ rule }) => rule.name, cell: ({ rule, group }) => [link(groupAddress(group, { rule: rule.name }), breakable(rule.name)), chips(rule.labels)] },
      { head: "expression", kind: "wide", cell: (row) => [el("div.clamped", expression(row)), failure(row)] },
      { head: "group", kind: "text", key: ({ group }) => group.name, cell: ({ group }) => groupCell(group) },
      numberColumn("took", ({ rule }) => rule.evaluationTime, duration),
    ], narrowed ? "There is no such rule." : noRules)];
  },
};

/** @param {Row} row */
const expression = ({ rule, tenant }) => link(queryAddress(rule.query, { tenant }), code(rule.query));

/** @param {Row} row */
const failure = ({ rule }) => rule.lastError && el(waitsForSenders(rule) ? "p.note.warning" : "p.note.bad", rule.lastError);

/** @param {Row} row */
function inFull(row) {
  const { rule, group, tenant } = row;
  const alertname = { alertname: rule.name };
  /** @type {Record<string, Child[]>} */
  const facts = {
    expression: [expression(row)],
    for: [rule.duration ? duration(rule.duration) : false],
    labels: [chips(rule.labels)],
    annotations: annotationList(rule.annotations ?? {}),
    group: groupCell(group),
    evaluated: [ago(rule.lastEvaluation), `, in ${duration(rule.evaluationTime)}; every ${duration(group.interval)} on ${group.node}`],
    see: rule.state
      ? [link(address("alerts", { search: labelPairs(alertname)[0], tenant }), "its alerts"), " · ", link(queryAddress(`ALERTS${selector(alertname)}`, { tenant }), "when it fired")]
      : [link(queryAddress(selector({ __name__: rule.name }), { tenant }), "what it has recorded")],
  };
  return el("article.rule", el("h2", badge(stateOf(rule)), el("span", breakable(rule.name)), tenant && el("small", `tenant ${tenant}`)), failure(row),
    el("dl", ...Object.entries(facts).flatMap(([name, value]) => (value.some(Boolean) ? [el("dt", name), el("dd", ...value)] : []))));
}

/** @param {Group} group */
const urgentCounts = (group) => urgent.map((state) => {
  const n = group.rules.filter((rule) => stateOf(rule) === state).length;
  return n > 0 && link(groupAddress(group, { state }), el(`span.badge.${state}`, `${count(n)} ${state}`));
});

/** @type {View<{groups: Group[]}>} */
export const groups = {
  ...common,
  name: "groups",
  draw(data) {
    const shown = searched(data.groups, (g) => [g.name, g.file, g.tenant, g.node, g.phase]);
    return [table(shown, [
      tenantColumn(shown),
      { head: "group", kind: "wide", key: (g) => g.name, cell: groupCell },
      { head: "state", kind: "word", key: (g) => -g.rules.filter((rule) => urgent.includes(stateOf(rule))).length, cell: urgentCounts },
      numberColumn("rules", (g) => g.rules.length),
      { head: "node", kind: "word", key: (g) => g.node, cell: (g) => g.node },
      { head: "phase", kind: "word", key: (g) => g.phase, cell: (g) => g.phase },
      numberColumn("every", (g) => g.interval, duration),
      { head: "evaluated", kind: "number", key: (g) => -Date.parse(g.lastEvaluation), cell: (g) => ago(g.lastEvaluation) },
      numberColumn("took", (g) => g.evaluationTime, duration),
      numberColumn("CPU on stores", (g) => g.cpuSeconds, duration),
    ], noRules)];
  },
};
