# SH4: on-time partials took a query node past its memory limit

**Found by** a model that tested caches and shared work.

**Showed.** Beside one late sender, 60 panels took a node of 256 MiB to 361 MiB, while `fanout_cache_bytes` said 63.

**Cause.** The cache kept a partial's encoding in a buffer as large as the partial, and counted only its length.

**Fix.** It keeps a copy, also of the late sender's label, and counts capacities. The test showed more that was not counted, all of which now is:

| Entries with | Held, as a multiple of their count |
| --- | --- |
| on-time partials | 10.5 |
| many extents | 4.2 |
| annotations | 4.1 |
| no rows | 1.6 to 2.1 |
| ordinary rows | 1.2 |

No kind now holds over 1.12, which is the allocator's rounding.

**Test.** `cache.TestAFullCacheHoldsWhatItCounts`.

**Cost.** A full cache has fewer entries: each counts 400 bytes more besides its extents, and each row 8.
