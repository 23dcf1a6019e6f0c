// The columns and cells that several views have.
/** @import { Column } from "./table.js" */
/** @import { Labels } from "../types.js" */
import { changed } from "../address.js";
import { breakable, el, link, set } from "../dom.js";
import { count, duration, labelPairs, timeText } from "../format.js";

/** @param {string} state one of the API's or the page's own words */
export const badge = (state) => el(`span.badge.${state}`, state);

/** @param {Labels} labels */
export const chips = (labels) => Object.keys(labels).length > 0 && el("div.chips", ...labelPairs(labels).map((pair) => el("span", breakable(pair))));

/**
 * Shows annotations. One that is a web address, such as a runbook's, is a link.
 * @param {Labels} annotations
 */
export const annotationList = (annotations) => Object.entries(annotations).map(([name, text]) =>
  el("p.annotation", el("small", `${name} `), /^https?:\/\/\S+$/.test(text) ? set(link(text, breakable(text)), { rel: "noreferrer" }) : breakable(text)));

/**
 * Says how long ago a time was. Go's zero time means never.
 * @param {string} time in RFC 3339
 */
export function ago(time) {
  const t = Date.parse(time) / 1000;
  return t > 0 ? set(el("time", `${duration(Math.max(1, Math.round(Date.now() / 1000 - t)))} ago`), { title: `${timeText(t)} UTC` }) : "never";
}

/**
 * @template T
 * @param {string} head
 * @param {(item: T) => number} key
 * @param {(n: number) => string} [format]
 * @returns {Column<T>}
 */
export const numberColumn = (head, key, format = count) => ({ head, kind: "number", key, cell: (item) => format(key(item)) });

/**
 * Returns false for a cluster without tenants.
 * @param {{tenant?: string}[]} items
 * @returns {Column<{tenant?: string}> | false}
 */
export const tenantColumn = (items) => items.some(({ tenant }) => tenant)
  && { head: "tenant", kind: "text", key: ({ tenant = "" }) => tenant, cell: ({ tenant }) => link(changed({ tenant }), el("span.name", tenant)) };
