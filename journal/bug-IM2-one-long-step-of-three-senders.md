# IM2: three senders' one long step dropped a sample hours from any other

**Showed.** In 1 of 6,000 fresh stories of a sparse series with stale markers (`TestTheRuleDropsOnlyDuplicates`, seed 905643), a sample was dropped five hours after its nearest neighbour.

**Cause.** Each of three senders had sent one sample, and gone down before its marker. So that a healthy group of three takes no third turn, the first step of any was trusted as the interval. It was six hours.

**Fix.** That holds only for a step of up to five minutes, beyond which Prometheus loses sight of a series between scrapes. A shorter outage can still pass for the interval, which is [IX1](bug-IX1-lone-samples.md).

**Test.** `shard.TestOneLongStepOfThreeSendersIsNoInterval`.

**Cost.** Three senders that scrape less often than that may all be stored for one more scrape of a new job.
