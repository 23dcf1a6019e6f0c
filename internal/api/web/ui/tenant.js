// The page's tenants are those that its URL names, or else those that this tab had before.
export const tenant = new URLSearchParams(location.search).get("tenant") ?? sessionStorage.getItem("tenant") ?? "";
sessionStorage.setItem("tenant", tenant);

const form = document.getElementById("tenant");
form.elements.tenant.value = tenant;
form.hidden = !tenant;
form.addEventListener("submit", (event) => {
  event.preventDefault();
  const params = new URLSearchParams(location.search);
  params.set("tenant", form.elements.tenant.value.trim());
  location.search = params;
});

// fetchAsTenant is fetch with the page's tenants. A cluster that wants one makes the page ask for it.
export async function fetchAsTenant(url, options = {}) {
  const headers = new Headers(options.headers);
  if (tenant) headers.set("X-Scope-OrgID", tenant);
  const response = await fetch(url, { ...options, headers });
  if (response.status === 401 && !response.headers.has("WWW-Authenticate")) form.hidden = false;
  return response;
}
