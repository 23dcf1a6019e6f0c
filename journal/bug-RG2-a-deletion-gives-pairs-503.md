# RG2: any deletion gave healthy HA pairs 503, and held the seal

- **Found by** a model that checked a record of requests.
- **Showed.** With another tenant's deletion every 2 s, pairs got 503, and the seal fell 99 s behind. Nothing was lost. 0.2.0 does not do this.
- **Cause.** The fix of [RE4](bug-RE4-a-plea-undoes-a-deletion.md) kept one stamp for all deletions, and put off every older plea. That answer passed for a takeover that waits, for which the seal and rules wait too.
- **Fix.** A deletion leaves a fence for each selector in the book, with hashes of its tenant and of the labels that it gives with `=`. A plea fails only if one of its series has all of a fence's labels (`ha/fence.go`).
  It then fails as any write does that a deletion has overtaken, so neither the seal nor rules wait. Fences beyond 256, or older than 10 minutes, fall back to the one stamp.
- **Not chosen.** The selectors themselves would put a deleted label into the log and the checkpoint that the purge writes. The series that were found would miss one that is only in the held-up request, as in RE4's test.
- **Still open.** A hash cannot stand for a regular expression or `!=`. So a deletion with only those still gives the same tenant's pleas that are under way one 503, and so does one of over 64 selectors.
- **Cost.** Up to 80 KiB in a book, and new fields under cluster version 3. A plea that is older than a fence is decoded once more.
- **Test.** `TestADeletionFailsOnlyAStandbysWriteOfItsSeries` and `TestAFenceCoversOnlyItsTenantsSeries` in `internal/ingest`. `TestKnownADeletionByARegexpFailsNoStandbysWriteOfOtherSeries` shows the rest.

This went with the design that caused it. Cluster version 4 stores every sender's samples, and merges them when reading: see [700](700-the-rule-for-ha-groups.md) and [710](710-every-shard-gets-every-pulse.md).
