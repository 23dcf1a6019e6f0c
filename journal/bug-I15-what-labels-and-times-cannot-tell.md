# I15: what labels and times cannot tell

This describes the [elections by series](essay-ha-elections.md) of 0.1.0. [The fault model](../docs/fault-model.md) says what remains now that Fanout rules on whole scrapes.

Open. Each argument was checked, and the tests are in `store/shard/known_test.go`.

- **A handover is not atomic.** If one queue of the elected sender is stuck, storing the standby's samples for its series mixes two senders, and dropping them loses data if that queue never comes.
  Both answers are final. What could be mended is: the mixing now ends three scrapes after its fault (I2).
  On a starved core `ha-churn` showed one (seed 11007): the standby came back ahead of the better sender's delayed samples, and the 5 s before its first were dropped as the gap. New pods were missing there.
  P42 allows that gap, but the fault judged 3 s of it. It now waits 5 s before the sender returns; its windows and checks are the same.
- **Clocks that differ can fake a reset.** A lower value at a handover is also what a real reset, or a gauge, looks like. Any gap covers only so much, and the promise bounds the gap.
  It has grown from 5 s to 10 s or a whole interval (I16), which the clocks share with the scrape's own duration.
- **Long or uneven steps store both senders** for a while. They are the other reading of IX1's samples. A new series now has its target's interval, so this is left for new jobs, for a rule's new metric, and for timestamps that a target sets itself.
  There a standby's failed scrape can also cut a hole of under a scrape: its marker, over 30 s after the only sample, may as well end a quick series whose sender has died.
- **A flood that varies both job and metric name fills a shard.** Each of its series is, by its labels, the first of a small new job, which must be admitted. Only a limit for each sender
  could tell them apart, and senders have no identity. Series that are active are not harmed.

**Since [700](700-the-rule-for-ha-groups.md).** The part about clocks is unchanged. See `TestKnownACounterSurvivesClocksThatDiffer` in `internal/storage/pairs/pairstest`.
