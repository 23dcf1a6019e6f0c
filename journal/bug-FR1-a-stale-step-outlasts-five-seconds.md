# FR1: a stale step could lack a sample that was acknowledged over 5 s before

**Found by** two fault runs [on starved cores](412-plan-without-stolen-cores.md).

**Showed.** In each, one answer that could use the cache lacked a timely sample, 5.2 and 6.5 s after its acknowledgement.

**Cause.** A step is served stale for 3.5 s from its read. But its pin is already old by then: a report counts for 1.6 s, and a follower is fit while it trails by 1.5 s. That makes 6.6 s.
The second guard, 4 s before the least safe time that was heard, stands still with the same late reports.

That was found by reading, and the two runs cannot be repeated. They may instead have met `Reader.Pressed`, which allows 20 s when the cluster has no room to spare, as the promise does. Both had queries that timed out, and the witness does not allow for that.

**Fix.** A view says which stamps are due, by the shards' clocks carried forward from each poll. A write is stamped before it is acknowledged, so a step that has all earlier stamps keeps the promise. A step is not read again if the reader's pin is no further.

**Seen again.** With this fix, an overloaded run of a build with [K16](bug-K16-a-refusal-with-room-to-spare.md) put back lacked one sample after 5.9 s. That node had refused reads until 2.8 s before, so it was probably pressed, and within the promise. No reply says so, and so that is not proven.

**Cost.** Where a pin trails the clock by over 1.5 s, steps that are being written into are read more often.

**Tests.** `cache.TestAStepThatLacksADueWriteIsNotServedHoweverLatelyItWasRead`, `feed.TestWritesFallDueWhileReportsAreLate`.
