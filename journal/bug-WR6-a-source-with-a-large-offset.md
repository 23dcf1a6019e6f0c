# WR6: an alert on a source with a large offset was resolved beside that source's bad file

**Found by** a model that tested the fix of WR2, which brought this part of [RS4](bug-RS4-readers-of-a-bad-file-go-on.md) back. 0.2.0 has it.

**Showed.** A recording group had `query_offset: 6m`. An alert on its series had fired for 20 s when the query nodes restarted beside a typo in the group's file. It was resolved 45 s later, with its target down.

**Cause.** No alert is kept for a series that had stopped 5 minutes before it began. That went by the series' last sample, which trails by the source's offset.

**Fix.** If the source's offset is larger than the reader's, the difference is added to the time of that sample.

**Cost.** None is known.

**Test.** `rules.TestAnAlertOutlastsTheBadFileOfASourceWithALargeOffset`.
