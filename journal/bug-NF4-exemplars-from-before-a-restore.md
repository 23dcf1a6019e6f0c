# NF4: After a restore, a node that misses a deletion keeps its exemplars (open)

**Found by:** a model that tested the fix of K39.

**How it showed:** After a purge's 204, the deleted label was in a file of a query node that had been stopped during the deletion. Its exemplar showed once the series was written again.

**Cause:** [Exemplars are dated](465-an-exemplar-knows-which-series-it-came-with.md) by their shard's count of series, and a restore winds that count back.

**What was rejected:** Dropping the exemplars of any other history. Each split begins a history too, so the next deletion would take other series' exemplars.

**A fix that was not tried:** Let a restored shard remember the stamp and the count at which it began, and keep each exemplar's stamp. An earlier exemplar then goes by the lower count.

**Test:** `TestKnownAnExemplarFromBeforeARestoreGoesWithItsSeries` in `internal/ingest`.
