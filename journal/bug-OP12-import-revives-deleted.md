# OP12: The import of a WAL brings a deleted series back

**Found by:** a model that tested the operator's tools, on release 0.2.0.

**How it showed:** A series that Prometheus had deleted came back with its one out-of-order sample.

**Cause:** `CompactOOOHead` applies none of the head's tombstones.

**Fix:** The blocks that it makes are given those tombstones.

**Cost:** One pass over the index of those blocks, if anything was deleted.

**Test:** `TestSamplesThatCameOutOfOrderStayDeleted` in `internal/cli/blocks`.
