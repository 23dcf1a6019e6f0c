// What queries have cost in the last hour, and which are running now.
/** @import { View } from "../lists/frame.js" */
/** @import { Column } from "../lists/table.js" */
/** @import { Cost, Costs, Reply, RunningQuery, Tenant } from "../types.js" */
import { address, param, queryAddress } from "../address.js";
import { api, hasTenants } from "../api.js";
import { code, el, link } from "../dom.js";
import { duration } from "../format.js";
import { numberColumn, tenantColumn } from "../lists/cells.js";
import { narrowedBy, searched } from "../lists/filter.js";
import { table } from "../lists/table.js";
import { tenant } from "../tenant.js";

const mostCosts = 200; // the API's limit
const mostTenants = 50; // Their names must fit the 8 KiB that proxies allow a header.

/**
 * An operator who names no tenant gets the costs of the costliest ones.
 * @param {string} source
 * @param {RequestInit} options
 * @returns {Promise<Reply<Costs>>}
 */
async function load(source, options) {
  if (tenant || !(await hasTenants)) return api(source, options);
  /** @type {Reply<Tenant[]>} */
  const { data, warnings = [] } = await api("status/tenants", options);
  if (!data.length) return { data: { queries: [], clients: [], dashboards: [], panels: [] }, warnings };
  const names = data.sort((a, b) => b.cpuSeconds - a.cpuSeconds).slice(0, mostTenants).map(({ name }) => name);
  if (data.length > mostTenants) warnings.push(`These are the costs of the ${mostTenants} tenants that have used the most CPU. Name a tenant to see another's.`);
  /** @type {Reply<Costs>} */
  const reply = await api(source, { ...options, headers: { "X-Scope-OrgID": names.join("|") } });
  return { data: reply.data, warnings: [...warnings, ...(reply.warnings ?? [])] };
}

/**
 * A look-up is listed by its path, which is no query.
 * @param {string} text
 * @param {string} [owner] a tenant
 */
const queryCell = (text, owner) => el("div.clamped", text.startsWith("/") ? code(text) : link(queryAddress(text, { tenant: owner }), code(text)));

/** @param {string | undefined} title @param {string | undefined} id */
const titled = (title, id) => (title ? [title, el("small.name", id)] : [el("span.name", id)]);

/** @param {"text" | "wide"} kind @returns {Column<Cost>} */
const dashboardColumn = (kind) => ({
  head: "dashboard",
  kind,
  key: (c) => c.title ?? c.name,
  cell: (c) => link(address("usage", { view: "panels", dashboard: c.name, tenant: c.tenant }), ...titled(c.title, c.name)),
});

/**
 * @param {keyof Costs} name
 * @param {Column<Cost>[]} columns
 * @param {string} ifEmpty
 * @returns {View<Costs>}
 */
const costView = (name, columns, ifEmpty) => ({
  name,
  path: "usage",
  source: () => `status/costs?limit=${mostCosts}`,
  load,
  draw(data) {
    const dashboard = param("dashboard");
    const all = data[name].filter((c) => dashboard === undefined || c.name === dashboard);
    const shown = searched(all, (c) => [c.tenant, c.name, c.title, c.panel, c.panelTitle, c.query]);
    return [
      narrowedBy("dashboard"),
      el("p.aside", `The ${data[name].length < mostCosts ? "" : `${mostCosts} `}costliest ${name} of the last hour, on all query nodes. Answers from the cache are not counted.`),
      table(shown, [tenantColumn(shown), ...columns, numberColumn("requests", (c) => c.requests), numberColumn("CPU on stores", (c) => c.cpuSeconds, duration)], ifEmpty),
    ];
  },
});

const noQueries = "No query has reached the stores in the last hour.";

export const queries = costView("queries", [{ head: "query", kind: "wide", key: (c) => c.name, cell: (c) => queryCell(c.name, c.tenant) }], noQueries);

export const clients = costView("clients", [{ head: "client", kind: "wide", key: (c) => c.name, cell: (c) => c.name }], noQueries);

export const dashboards = costView("dashboards", [dashboardColumn("wide")], "No query has named a dashboard. Grafana does so in the header X-Dashboard-Uid.");

export const panels = costView("panels", [
  dashboardColumn("text"),
  { head: "panel", kind: "text", key: (c) => c.panelTitle ?? c.panel ?? "", cell: (c) => titled(c.panelTitle, `panel ${c.panel}`) },
  { head: "one of its queries", kind: "wide", cell: (c) => queryCell(c.query ?? "", c.tenant) },
], "No query has named a panel. Grafana does so in the headers X-Dashboard-Uid and X-Panel-Id.");

/** @type {View<RunningQuery[]>} */
export const running = {
  name: "running",
  path: "usage",
  source: () => "queries",
  refreshSeconds: () => 1,
  draw(data) {
    const shown = searched(data, (q) => [q.tenant, q.query, q.path, q.user, q.client]);
    return [table(shown, [
      tenantColumn(shown),
      { head: "query", kind: "wide", key: (q) => q.query, cell: (q) => queryCell(q.query || q.path, q.tenant) },
      { head: "client", kind: "text", key: (q) => q.user, cell: (q) => titled(q.user, q.background ? `${q.client}, which has left` : q.client) },
      numberColumn("running for", (q) => q.seconds, duration),
    ], "This query node is running no query.")];
  },
};
