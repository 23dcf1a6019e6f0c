# LD3: After the clocks were set back, the cache took timely samples for late ones

**Found by:** the fault `restart-ahead`, in one of 14 runs. A model that developed Fanout traced it.

**How it showed:** On a healthy cluster, a cached answer lacked a sample that was acknowledged 5.07 s before, and was 13 s old then. P12 allows 5 s.

**Cause:** A cached step may lack a sample for 20 s if that was over a minute old. The cache told the age by the shard's stamp. A shard's clock never goes back, so after a correction of over a minute every sample looked late. Release 0.2.0 has the same code.

**Fix:** The age goes by the earlier of the shards' clocks and the stores' wall clocks.

**Cost:** While one store's wall clock is behind, a late sender's steps are read again as often as a timely one's.

**Test:** `TestOnlyLateSamplesAndPressureAllowLongStaleness` in `internal/query/cache`.
