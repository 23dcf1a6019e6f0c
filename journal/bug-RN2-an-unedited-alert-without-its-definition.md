# RN2: an unedited alert does not make up for a stop if its stored definition is not found

**Showed.** A condition began 5 minutes before the end of a stop of all query nodes. Its rule, with `for: 5m`, fired 5 minutes late: it counted from the start, as in Prometheus. It needs one of these:

- The definition's series was refused. Rule state is exempt from the limits on series until it has an eighth of a shard's.
- The group's marks can be read, but for over 30 s its definitions cannot.
- During the stop the rule was moved to a faster group, and the old one's last evaluation was more than two of the new intervals and 30 s before the new one's first that is owed.

**Cause.** Since [RS1](essay-rules-catching-up.md#alerts-that-are-new-or-edited), a rule holds for a time before its load only if its definition was stored just before that time.

**Mended.** For the third, only looking an hour back was tried first. The moved rule was then on time, but one that had been removed 6 minutes before the stop, and put back during it, fired for a time at which it did not exist.
Now a removed rule's definition ends at once, and an older one holds only if its group has no mark since. That costs one more read, and a write when an alerting rule is removed.

For the first two, we had written that no fix was possible. But the group's own mark had 29 bits to spare. From cluster version 3 they hold a hash of the definitions in force, so an unedited group needs no other series.

**Open.** If another alerting rule of the group is changed during the same stop, the hash differs, and does not say which. One number cannot hold any number of rules.
A rule that was itself edited then looks the same, and making up for that one fires false alerts. Waiting for the definitions without end would hold back all the group's rules.

**Test.** `rules.TestAnUneditedAlertMakesUpForAStopWithoutItsDefinition`. `TestKnownAnAlertInAnEditedGroupMakesUpForAStopWithoutItsDefinition` is expected to fail.

The rest was fixed by [the record of rules](740-run-rules-from-one-record.md), and those tests now pass.
