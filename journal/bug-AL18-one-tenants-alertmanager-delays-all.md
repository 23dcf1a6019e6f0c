# AL18: One tenant's hanging requests delayed and dropped the alerts of all

Suspected by a model that tested rules, and shown by another in a simulation.

- **How it showed:** An Alertmanager hung for one tenant. Another's alerts waited behind its requests, and its storm pushed them out of the queue.
- **Cause:** All tenants shared one queue, with one request at a time.
- **Fix:** Each tenant has its own. When memory is short, the longest loses its oldest.
- **Cost:** Up to 16 requests to one Alertmanager at once. If it hangs for that many tenants, the others wait for their turns.
- **Test:** `TestATenantWhoseRequestsHangCostsOthersNoTimeOrRoom`.
