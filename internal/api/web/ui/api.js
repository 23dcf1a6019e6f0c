import { fetchAsTenant } from "./tenant.js";

// api returns the reply of /api/v1/path, or throws the server's own words.
export async function api(path, options) {
  const response = await fetchAsTenant(`api/v1/${path}`, options);
  const text = await response.text();
  const isJSON = response.headers.get("Content-Type") === "application/json";
  if (response.ok && isJSON) return JSON.parse(text);
  throw new Error(isJSON ? JSON.parse(text).error : `${response.status}: ${text}`);
}
