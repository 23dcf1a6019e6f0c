# TL1: A deletion by a list of values kills the query node

**Found by:** a model that reran the script of [UW3](bug-UW3-import-of-deleted-series.md). Release 0.2.0 does not have it.

**How it showed:** `delete_series` with `{__name__=~"state|phase"}` ended the query node with a nil dereference, in 3 of 4 runs beside a real HA pair. It needs any sample of that tenant to be set aside.

**Cause:** A decoded expression that only lists values is not compiled, and only a `pattern.Matcher` can match it. The deletion matched parcels with Prometheus's own matcher, in a goroutine that nothing guards.

**Fix:** `pattern.AnyOf`, which the deletion of rules' state now shares. The other readers of decoded selectors already used `pattern.Matcher`.

**Cost:** None.

**Test:** `TestADeletionByAListOfValuesTakesSamplesThatAreSetAside` in `internal/ingest`.
