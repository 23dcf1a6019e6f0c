# S5: a query node's key cannot delete history, or freeze the settings

**Showed.** Three calls with a query node's key deleted history past the day of grace, and a fourth, with version 2^64-1, froze the settings.

**Cause.** Stores took any higher version, from a call or a poll. A confirmed time moved the shard's clock anywhere, and each jump counted towards the day of grace.

**Fix.** Shard 0 takes only the next version, and a poll sets nothing ([H1](bug-H1-settings-come-from-the-deciding-shard.md)). A shard accepts a confirmed time only as far as its clocks show, and the day of grace passes only as fast as the wall clocks ([H8](bug-H8-expire-by-the-earlier-clock.md), [H10](bug-H10-confirm-no-future-time.md)).

**Test.** `store.TestAQueryNodeCanOnlyProposeTheNextSettings`, `shard.TestNobodyCanConfirmTheFuture`, `TestJumpsOfTheShardsClockDoNotShortenTheDayOfGrace`.

**Cost.** Each change has two more entries in shard 0.

**What stays.** That key can still shorten retention, as `fanout settings` does. That can be undone for a day, and the manual says so.
