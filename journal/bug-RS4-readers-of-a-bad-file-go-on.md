# RS4: rules that read a bad file's results go on without them

**Found by** a model that tested rules.

**Showed.** After a restart beside a bad file of recording rules, an alert on their series was resolved after 301 s, and a reader recorded 5 false zeros. 0.2.0 has it too.

**Cause.** A group waits only for sources that are loaded. Once the lookback has passed, it takes the want of their results for a fact.

**Fix, for alerts.** Before an alert ends beside a bad file, its rule reads which series the groups of that file recorded last. If it may read one, directly or not, and no label of its own result differs from that series', it stays firing.
It stays for 5 minutes more, since the source must catch up once it is mended. That time is stored with the alert, so it outlasts a restart. Other alerts of the rule begin and end as ever.

**Cost.** Such an alert cannot end until the file is mended, even if another part of its expression no longer holds. The file's own alerts cannot either (K63).
An alert's state has a seventh bucket, under cluster version 3. An evaluation makes more reads only if it ends an alert while some file is bad.

**Still open.** A recording rule goes on without those series, so `count(x) or vector(0)` records zeros. An alert ends if the bad file was renamed too ([WR2](bug-WR2-an-alert-never-ends-beside-an-unrelated-bad-file.md)). A pending alert starts over, and one on their absence fires ([WR3](bug-WR3-alerts-on-a-bad-files-alerts.md)).

**What failed.** A recording rule failed while it read such a series. That recorded no zeros. But a rule that reads one metric from many files then stopped for all of them, and an alert on a good file's series never fired.
To make the group wait would do the same to all of its rules. The right values need the rules of the bad file, and keeping those on disk [brought old rules back](bug-GX1-old-rules-come-back-from-disk.md).

**Tests.** `rules.TestAnAlertOutlastsARestartBesideItsSourcesBadFile` and `TestABadFileKeepsNoOtherAlertFromEnding` failed before. `TestAnAlertEndsBesideABadFileIfItsSourceRunsOrWasRemoved` guards the other side, and `TestAnAlertBeginsThoughItsSourceAlsoReadsABadFile` fails with the attempt.
`TestKnownARuleRecordsNothingWithoutItsSourcesBadFile` is expected to fail.

The rest was fixed by [the record of rules](740-run-rules-from-one-record.md), and those tests now pass.
