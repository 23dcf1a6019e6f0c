# XT4, I15: A takeover fakes a counter reset

**Found by:** a model that tested HA pairs, on 8d057ec8. I15, for clocks that differ, was a known issue.

**How it showed:** A pair scraped each minute and recorded counters every 15 s. When the leader stopped, 10 of 30 fell, and `rate` gave 465,000 for 10.

**Cause:** The rule kept senders 10 s apart, which assumes that a value is under 10 s from its timestamp.

**Fix:** After a change of sender, a lower sample is left out for up to 130 s, if one copy has risen and neither has fallen. A native histogram goes by its count. See journal 1250.

**Cost:** Such a series' gap can be 130 s longer, and a gauge that has only risen may lose a few samples so. A read looks 120 s further back in the leader's copy. A false reset remains beside a true one, and where the new leader is over 130 s behind.

**Test:** `TestARecordedCounterFallsOnlyIfItIsReset` and `TestACounterSurvivesClocksThatDiffer` in `internal/storage/pairs/pairstest`. The random tests of package pairs now run each drawing as a counter too.
