# XT1: A pair of Prometheus 2 and 3 doubles large bounds

**Found by:** a model that tested HA pairs, on 8d057ec8.

**How it showed:** `le="1800000"` and `le="1.8e+06"` both showed, and a p99 of 24.85 ms read as 1,776,000.

**Cause:** Five places each knew two spellings of a bound, "N" and "N.0".

**Fix:** `pairs/family.go` defines a family once, by the parsed number. Merges and look-ups select its rivals by a regular expression that takes every spelling. From cluster version 5, limits and tombstones go by the number too, since `Apply` decides those.
A quantile is hashed, so its twin is in another shard, and a query node must name that spelling before it has seen it. So only "N" and "N.0" are twins there. A tenant's limit asks the shard for the usual spellings only, since a selection for each refused bucket would be too dear.

**Cost:** In a shard with copies, a selector with `le="..."` makes one more selection, which is kept. It used to do that only for whole numbers.

**Test:** `TestRivalsTakeEverySpellingOfABound` in `internal/storage/pairs`, `TestStoresEqualTheModelOfHAGroups` in `internal/store`, which now draws such bounds, and `TestLimitsCountEachSpellingOfABoundOnceFromVersion5` in `internal/store/shard`.
