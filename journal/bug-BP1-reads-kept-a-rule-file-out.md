# BP1: clients' reads kept a changed rule file out for good, and a renamed one stopped its rules

**Showed.** A query node of 128 MiB had a file of 1,500 alerts, and 48 clients that kept its pool full. Changes to the file were not loaded in 20 s. When it was renamed, the node had no rules at all.

**Cause.** Since [BU4](bug-BU4-rule-files-are-not-reserved.md) a large file is parsed in the pool, and asked for its memory once a second. Reads took whatever came free. The groups of a file that had vanished ended at once.

**Fix.** Reads leave what the file lacks (`budget.Pool.MakeRoom`), as they give way to a write. While a file waits, one of the same content that has vanished keeps its groups ([BS1](bug-BS1-vanished-rule-files-ran-on.md)).
A file for which the node's alerts leave no room holds back no read and no such group, and is not parsed again until they do.

Under the same load, that file then loaded in 2 to 3 s, and one of 3,000 alerts in 6 to 9 s, with no gap at the renaming.

**Cost.** While a file waits, and for 5 s after, reads get less of the pool, for a minute at most ([BS2](bug-BS2-reads-gave-way-for-ever.md)). Reads that have begun keep what they hold, so the file may wait for them.
Rules that move into it from a file that stays are not evaluated meanwhile, as with any bad file.

**Test.** `rules.TestReadsGiveWayToARuleFile`, `TestReadsDoNotGiveWayToAFileThatAlertsLeaveNoRoom` and `TestARenamedFileKeepsItsRulesWhileItWaitsForMemory`.
