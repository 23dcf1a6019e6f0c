// What the series and the queries cost, and which metrics nobody reads.
/** @import { View } from "../lists/frame.js" */
/** @import { Bill } from "../types.js" */
import { breakable, el } from "../dom.js";
import { count, duration, timeText } from "../format.js";
import { ago, numberColumn } from "../lists/cells.js";
import { searched } from "../lists/filter.js";
import { table } from "../lists/table.js";

/** @type {View<Bill>} */
export const bill = {
  name: "bill",
  path: "usage",
  source: () => "status/bill",
  draw: ({ series, cpuSeconds, since, unreadSeries, lastUnnamedRead, metrics }) => [
    el("p.aside", `${count(series)} active series, and ${duration(cpuSeconds)} of the stores' CPU for queries in the last hour. `,
      `${count(unreadSeries)} series are of metrics that nobody has read since ${timeText(since)} UTC. Search for "unread" to list them. `,
      lastUnnamedRead !== undefined && `A selector that names no metric was read at ${timeText(lastUnnamedRead)}, and counts for none.`),
    table(searched(metrics, ({ name, lastRead }) => [name, lastRead ? "" : "unread"]), [
      { head: "metric", kind: "wide", key: ({ name }) => name, cell: ({ name }) => breakable(name || "(none)") },
      numberColumn("series", (m) => m.series),
      numberColumn("CPU on stores", (m) => m.cpuSeconds, duration),
      { ...numberColumn("last read", (m) => m.lastRead ?? 0), cell: ({ lastRead }) => (lastRead ? ago(new Date(lastRead * 1000).toISOString()) : "unread") },
    ], "There are no active series."),
  ],
};
