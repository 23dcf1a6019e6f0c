# D7: an unreadable page fails the read, not the store

**Showed.** A block was cut short after a query had read it, and the store died of `SIGBUS`.

**Cause.** Faults were caught only while a page was first verified.

**Fix.** Scans, `prepare`, `Apply`, checkpoints, flushes and merges all run under `mapped.Catch`, which puts a fault down to its file and reports damage. Any other panic in a scan or a merge costs that request or merge.

**Test.** `TestAnUnreadablePageIsAnErrorOfTheRead`.
