# QZ1: catching up waits for a straggler only as long as a hedge would

**Showed.** On a quiet node, a store that paused held every read up for 200 ms, even one that the cache had. P27 says about 40 ms.
**Cause.** A round of catching up (Q9) waited for all stores until its own bound.
**Fix.** Once half of the stores have answered, the others have 40 ms. No round begins while a store has owed its report for that long. After a failure, rounds rest for three times what it took, and not always for 2 s.
**Measured.** A cached panel at 40 a second, on three stores and a crowded machine; p50 and p99 in ms:

| | Before Q9's fix | With it | Now |
| --- | --- | --- | --- |
| No fault | 2, 6 | 2, 8 | 2, 9 |
| Stores take turns at 2 s pauses | 1, 3 | 1, 203 | 1, 43 |
| One store stands still for 90 ms of every 100 | 2, 5 | 44, 93 | 2, 44 |

**Test.** `query.TestASilentStoreHoldsReadsUpOnlyOnce`.
**Cost.** Beside a store that is that slow, reads do not catch up. A replica that answers, but is slow to apply a write, is still waited for, up to 200 ms.
