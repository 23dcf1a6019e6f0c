# H12: a change of retention gave sums of only some shards

**Showed.** Over 6 changes, 595 of 4,095 sums had only some shards. **Cause, fix and test** are those of [Q7](essay-settings.md#one-bound-for-all-shards-of-an-answer). Now 0 of 4,658 do.

**What stays.** A query node that is cut off with a zone answers sealed history whole, but by the old retention. It cannot tell that from two dead zones, where
it must answer (P25), and a change must finish without it (P53). So no fix is possible. `feed.TestKnownANodeThatIsCutOffWithAZoneMissesWhatTheOthersDo` shows it.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
