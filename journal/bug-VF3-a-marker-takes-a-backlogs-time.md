# VF3: a sweep's marker took the time of a backlog's sample, which was refused

- **Found by** a model that tested the newest fixes, with scripted senders. No release had it.
- **Showed.** The elected sender was cut off for 100 s while 1,500 pods ended, and its scrapes were 0 to 8 ms late. 7 samples of its backlog got 400 and were lost, and 16 pods were hidden for a whole scrape.
- **Cause.** The fix of [HZ4](bug-HZ4-a-sweep-cuts-holes-in-pods-that-ended.md) put a marker only 5 to 7 ms before the foreseen sample. If the last three scrapes were a little late and the next was not, it stood on that sample or after it.
- **Fix.** The marker stands 41 ms before. That is before the sample however each scrape is late by up to 20 ms, which is as much as passes for even. The paced sweeps of alerts and single series use the same rule.
- **Not chosen.** A small margin for series whose last steps are exactly even: three scrapes that are equally late look the same.
- **Left.** Scrapes that are later still can look even by chance, and any marker can meet a sample at its very millisecond. Only withdrawing the marker mends that, which is [NF3](bug-NF3-a-sweep-cuts-a-hole-in-a-backlog.md).
- **Cost.** NF3's hole is 41 ms in place of 5 to 7.
- **Test.** `TestAPacedMarkerStandsBeforeTheBacklogsSample` in `internal/cluster/ha`.
