// Each tenant's usage. An operator who names no tenant sees them all.
/** @import { View } from "../lists/frame.js" */
/** @import { Tenant } from "../types.js" */
import { address } from "../address.js";
import { el, link } from "../dom.js";
import { count, duration } from "../format.js";
import { numberColumn } from "../lists/cells.js";
import { searched } from "../lists/filter.js";
import { table } from "../lists/table.js";
import { tenant } from "../tenant.js";

/** @param {Tenant} t */
const refused = (t) => Object.values(t.refusals).reduce((sum, n) => sum + n, 0);

/** @type {View<Tenant[]>} */
export const tenants = {
  name: "tenants",
  path: "usage",
  source: () => "status/tenants",
  draw: (data) => [
    el("p.aside", "Series are those active now. The rest is counted since each query node started. ", tenant && link(address("usage", { tenant: "" }), "Show all tenants")),
    table(searched(data, (t) => [t.name]), [
      { head: "tenant", kind: "wide", key: (t) => t.name, cell: (t) => link(address("usage", { view: "queries", tenant: t.name }), t.name) },
      { ...numberColumn("series", (t) => t.activeSeries), cell: (t) => link(address("usage", { view: "metrics", tenant: t.name }), count(t.activeSeries)) },
      numberColumn("samples", (t) => t.samples),
      numberColumn("queries", (t) => t.queries),
      numberColumn("CPU on stores", (t) => t.cpuSeconds, duration),
      {
        ...numberColumn("refusals", refused),
        cell: (t) => [count(refused(t)), ...Object.entries(t.refusals).map(([limit, n]) => n > 0 && el("small.name", `${limit}: ${count(n)}`))],
      },
    ], "No tenant has sent a request since the query nodes started."),
  ],
};
