// Calls the API of the node that served the page.
/** @import { Labels, Reply } from "./types.js" */
import { fetchAsTenant, wantsTenant } from "./tenant.js";

export class NoTenant extends Error {}

/**
 * Returns the reply of /api/v1/path, or throws the server's own words.
 * @template T
 * @param {string} path
 * @param {RequestInit} [options]
 * @returns {Promise<Reply<T>>}
 */
export async function api(path, options) {
  let response, text;
  try {
    response = await fetchAsTenant(`api/v1/${path}`, options);
    text = await response.text();
  } catch (cause) {
    throw new Error("The query node does not answer", { cause });
  }
  const isJSON = response.headers.get("Content-Type")?.startsWith("application/json");
  if (response.ok && isJSON) return JSON.parse(text);
  const message = (isJSON && JSON.parse(text).error) || `${response.status}: ${text.slice(0, 1000)}`;
  throw wantsTenant(response) ? new NoTenant(message) : new Error(message);
}

/** @param {unknown} error */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));

/** Resolves to whether the node runs with --tenants. */
export const hasTenants = api("status/flags", { signal: AbortSignal.timeout(5000) }).then(
  ({ data }) => /** @type {Labels} */ (data).tenants === "true",
  (error) => error instanceof NoTenant,
);
