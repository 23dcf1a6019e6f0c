// Whose data the page shows. Another tenant means another load of the page, so nothing of the last one stays.
import { $ } from "./dom.js";

/**
 * The tenants that the URL names, or else those that this entry of the history had, or else this browser tab's last.
 * @type {string}
 */
export const tenant = new URLSearchParams(location.search).get("tenant") ?? history.state?.tenant ?? sessionStorage.getItem("tenant") ?? "";
sessionStorage.setItem("tenant", tenant);
history.replaceState({ tenant }, "");

const form = $("tenant");
const field = /** @type {HTMLInputElement} */ (form.querySelector("input"));
field.value = tenant;
form.hidden = !tenant;
form.onsubmit = (event) => {
  event.preventDefault();
  const params = new URLSearchParams(location.search);
  params.set("tenant", field.value.trim());
  field.value = tenant; // The back button may bring this page back as it is.
  location.search = String(params);
};

export function askForTenant() {
  form.hidden = false;
}

/** @param {Response} response */
export const wantsTenant = (response) => response.status === 401 && !response.headers.has("WWW-Authenticate");

/**
 * Is fetch with the page's tenants. A cluster that wants one makes the page ask for it.
 * @param {RequestInfo} url
 * @param {RequestInit} [options]
 */
export async function fetchAsTenant(url, options = {}) {
  const headers = new Headers(options.headers);
  // A header cannot hold every character. The server refuses such a name, and says what is allowed.
  if (tenant) headers.set("X-Scope-OrgID", tenant.replace(/[^ -~]+/g, encodeURIComponent));
  const response = await fetch(url, { ...options, headers });
  if (wantsTenant(response)) askForTenant();
  return response;
}
