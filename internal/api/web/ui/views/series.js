// The largest metrics, jobs and labels, and how they have grown.
// Counting series reads every store's index, so these views do not refresh by themselves.
/** @import { View } from "../lists/frame.js" */
/** @import { Count, CountList, Reply, Tally } from "../types.js" */
import { queryAddress } from "../address.js";
import { api } from "../api.js";
import { breakable, el, link } from "../dom.js";
import { count, selector } from "../format.js";
import { numberColumn } from "../lists/cells.js";
import { searched } from "../lists/filter.js";
import { table } from "../lists/table.js";

const [active, hour, day] = [600, 3600, 86400]; // seconds
const limit = 1000;

/**
 * Counts the series of now, of an hour ago and of a day ago.
 * @param {string} source
 * @param {RequestInit} options
 * @returns {Promise<Reply<Tally[]>>}
 */
async function load(source, options) {
  const now = Date.now() / 1000;
  const data = [];
  for (const end of [now, now - hour, now - day]) {
    /** @type {Reply<Tally>} */
    const reply = await api(`${source}?start=${end - active}&end=${end}&limit=${limit}`, options);
    data.push(reply.data);
  }
  return { data };
}

/**
 * What a full list lacks was at most as large as its last, so such growth is a lower bound.
 * @param {string} head
 * @param {Count[]} earlier
 */
function growthColumn(head, earlier) {
  const was = new Map(earlier.map(({ name, value }) => [name, value]));
  const unlisted = earlier[limit - 1]?.value ?? 0;
  const growth = (/** @type {Count} */ { name, value }) => value - (was.get(name) ?? unlisted);
  /** @param {Count} now */
  function cell(now) {
    const change = growth(now);
    if (unlisted && !was.has(now.name)) return change > 0 ? `+${count(change)} or more` : "?";
    return change < 0 ? `−${count(-change)}` : `+${count(change)}`;
  }
  return { ...numberColumn(head, growth), cell };
}

/**
 * @param {string} noun
 * @param {string} unit
 * @param {CountList} list
 * @param {(name: string) => string} breakdown the query that a name leads to
 * @returns {View<Tally[]>}
 */
const countView = (noun, unit, list, breakdown) => ({
  name: `${noun}s`,
  path: "usage",
  source: () => "status/tsdb",
  load,
  draw: ([now, hourAgo, dayAgo]) => [
    el("p.aside", `${count(now.headStats.numSeries)} series have had a sample in the last ${active / 60} minutes.`,
      now[list].length >= limit && ` These are the ${count(limit)} largest ${noun}s.`),
    table(searched(now[list], ({ name }) => [name]), [
      { head: noun, kind: "wide", key: ({ name }) => name, cell: ({ name }) => link(queryAddress(`sort_desc(${breakdown(name)})`, { "g0.tab": "table" }), breakable(name || "(none)")) },
      numberColumn(unit, ({ value }) => value),
      growthColumn("in an hour", hourAgo[list]),
      growthColumn("in a day", dayAgo[list]),
    ], `There are no ${noun}s to count.`),
  ],
});

export const metrics = countView("metric", "series", "seriesCountByMetricName", (name) => `count by (job) (${selector({ __name__: name })})`);
export const jobs = countView("job", "series", "seriesCountByJob", (job) => `count by (__name__) ({job=${JSON.stringify(job)}, __name__!=""})`);
export const labels = countView("label", "values", "labelValueCountByLabelName", (name) => `count by (__name__) ({${JSON.stringify(name)}!=""})`);
