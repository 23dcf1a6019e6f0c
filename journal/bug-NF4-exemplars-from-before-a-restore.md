# NF4: After a restore, a node that missed a deletion kept its exemplars

**Found by:** a model that tested the fix of K39.

**How it showed:** After a purge's 204, the deleted label was in a file of a query node that had been stopped during the deletion. Its exemplar showed once the series was written again.

**Cause:** [Exemplars were dated](465-an-exemplar-knows-which-series-it-came-with.md) only by their shard's count of series, and a restore winds that count back.

**Fix:** An exemplar also keeps its receipt's stamp, which no restore winds back. A shard notes its stamp and count at each deletion and each change of leader, so it can name a stamp before which a series did not exist.
A node also checks its exemplars when it starts, and when a shard goes back. Deleting a series that a restore has lost writes no entry, so nothing else would tell it.

**What was rejected:** Dropping the exemplars of any other history. Each split begins a history too, so the next deletion would take other series' exemplars.
Noting only where a restored shard begins would miss a backup of cluster version 2, and a restore that is undone.

**Cost:** 16 bytes of memory and 6 of disk for each exemplar, and up to 256 pairs of numbers in a checkpoint. For a series that is older than all those, or if the lost history's clock was ahead, the count decides alone.
An exemplar that came before its series' first sample now goes at its node's restart too.

**Test:** `TestAnExemplarFromBeforeARestoreGoesWithItsSeries` and `TestAnExemplarGoesWithASeriesThatARestoreHasLost` in `internal/ingest`.
