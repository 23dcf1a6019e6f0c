# RN2: an unedited alert does not make up for a stop if its stored definition is not found

**Showed.** A condition began 5 minutes before the end of a stop of all query nodes. Its rule, with `for: 5m`, fired 5 minutes late: it counted from the start, as in Prometheus. It needs one of these:

- The definition's series was refused. Rule state is exempt from the limits on series until it has an eighth of a shard's.
- The group's marks can be read, but for over 30 s its definitions cannot.
- During the stop the rule was moved to a faster group, and the old one's last evaluation was more than two of the new intervals and 30 s before the new one's first that is owed.

**Cause.** Since [RS1](essay-rules-catching-up.md#alerts-that-are-new-or-edited), a rule holds for a time before its load only if its definition was stored just before that time.

**Open.** In the first two cases no fix is possible with what is stored and in reach: a rule that was added or edited during the stop looks the same, and making up for that one fires false alerts.
Waiting for the definitions without end would hold back all the group's rules.

**Mended.** For the third, only looking an hour back was tried first. The moved rule was then on time, but one that had been removed 6 minutes before the stop, and put back during it, fired for a time at which it did not exist.
Now a removed rule's definition ends at once, and an older one holds only if its group has no mark since. That costs one more read, and a write when an alerting rule is removed.

**Test.** `rules.TestKnownAnUneditedAlertMakesUpForAStopWithoutItsDefinition`.
