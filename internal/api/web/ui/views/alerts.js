// The alerts that are firing or pending. Their reply is small however many rules there are.
/** @import { View } from "../lists/frame.js" */
/** @import { Alert } from "../types.js" */
import { address } from "../address.js";
import { breakable, link } from "../dom.js";
import { labelPairs, short } from "../format.js";
import { ago, annotationList, badge, chips, numberColumn } from "../lists/cells.js";
import { inState, searched } from "../lists/filter.js";
import { byName, table } from "../lists/table.js";

/** @type {View<{alerts: Alert[]}>} */
export const alerts = {
  name: "alerts",
  path: "alerts",
  source: () => "alerts",
  refreshSeconds: (data) => 3 + data.alerts.length / 500,
  draw(data) {
    data.alerts.sort((a, b) => byName(a.state, b.state) || byName(a.labels.alertname, b.labels.alertname));
    const found = searched(data.alerts, (a) => [a.state, ...labelPairs(a.labels), ...Object.values(a.annotations)]);
    const [shown, states] = inState(found, ["firing", "pending"], (a) => a.state);
    return [states, table(shown, [
      { head: "state", kind: "word", key: (a) => a.state, cell: (a) => badge(a.state) },
      {
        head: "alert",
        kind: "text",
        key: (a) => a.labels.alertname,
        cell: ({ labels: { alertname, ...others } }) => [link(address("rules", { rule: alertname }), breakable(alertname)), chips(others)],
      },
      { head: "annotations", kind: "wide", cell: (a) => annotationList(a.annotations) },
      numberColumn("value", (a) => Number(a.value.replace("Inf", "Infinity")), (v) => short(v)),
      { head: "began", kind: "number", key: (a) => Date.parse(a.activeAt), cell: (a) => ago(a.activeAt) },
    ], "No alert is firing or pending.")];
  },
};
