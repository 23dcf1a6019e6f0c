# Stand-ins for the other spelling of a quantile

**Problem.** Prometheus 3 writes `quantile="1.0"` where Prometheus 2 writes `"1"`. While a pair is upgraded, each spelling is a series that only one sender has, so the rule would show both.
For `le` a read can join them, since that label is not hashed. `quantile` is, so the two are in different shards.

| Option (only the last was built) | What is wrong with it |
| --- | --- |
| Leave `quantile` out of the hash | It moves every plain summary |
| Hash a copy by one spelling | A pair with the other spelling is parted from its history. The planner also relies on a series being in the shard of the labels that it shows, to join within shards |
| Never show a standby's whole quantile | A target that only the standby reaches would lose its minimum and maximum |
| Rewrite the label | Dashboards that select `quantile="1"` would go empty |
| **Write a stale marker under the other spelling for each sample** | Two more stored series for a summary with quantiles 0 and 1 |

**Choice.** By the rule, a leader's marker already keeps a standby's copy from showing, and a standby's ends a series whose leader is overdue. So each shard decides by itself, and the series shows in the spelling of whichever sender is chosen.
The markers' series has a flag in its hidden label, so that look-ups and counts leave it out. It counts against no limit that users set, and its sender is told of none of its refusals.
A deletion first matched a stand-in by its own spelling, and so left its labels behind when one quantile was deleted. It now goes by the series that it stands for.
Markers alone proved too little, and a stand-in now has a 1 for each sample: see [795](795-trying-to-break-ha-pairs.md).

**Test.** `ingest.TestAWholeQuantileHasAStandInForItsOtherSpelling`.
