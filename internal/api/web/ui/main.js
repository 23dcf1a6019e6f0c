// Shows the tab and the view that the address names.
/** @import { View } from "./lists/frame.js" */
import "./style.css";
import "./theme.js";
import { address, param, path } from "./address.js";
import { hasTenants } from "./api.js";
import { $, link, patch, set } from "./dom.js";
import { watchHealth } from "./health.js";
import { hideView, showView } from "./lists/frame.js";
import { hideQuery, showQuery } from "./query/query.js";
import { askForTenant } from "./tenant.js";
import { alerts } from "./views/alerts.js";
import { bill } from "./views/bill.js";
import { replicas, settings } from "./views/cluster.js";
import { clients, dashboards, panels, queries, running } from "./views/costs.js";
import { map } from "./views/map.js";
import { groups, rules } from "./views/rules.js";
import { jobs, labels, metrics } from "./views/series.js";
import { tenants } from "./views/tenants.js";

const shared = await hasTenants;
if (shared) askForTenant();

/**
 * A tab's link leads back to where the user left it.
 * @type {{name: string, href: string, views: View<any>[]}[]}
 */
const tabs = [
  { name: "Query", href: address("query"), views: [] },
  { name: "Rules and alerts", href: address("alerts"), views: [alerts, rules, groups] },
  { name: "Usage", href: address("usage"), views: [...(shared ? [tenants] : []), queries, dashboards, panels, clients, running, metrics, jobs, labels, bill] },
  { name: "Cluster", href: address("cluster"), views: [map, replicas, settings] },
];

function show() {
  const tab = tabs.find(({ views }) => views.some((view) => view.path === path())) ?? tabs[0];
  tab.href = `./${path()}${location.search}`;
  patch($("tabs"), ...tabs.map((one) => set(link(one.href, one.name), { "aria-current": one === tab && "page" })));
  const here = tab.views.filter((view) => view.path === path());
  if (here.length) {
    hideQuery();
    showView(here.find((view) => view.name === param("view")) ?? here[0], tab.views);
  } else {
    hideView();
    showQuery();
  }
}

set($("home"), { href: address("") });
set($("health"), { href: address("cluster") });
addEventListener("address", show);
show();
watchHealth();
