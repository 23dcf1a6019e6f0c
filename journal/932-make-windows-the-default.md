# Make windows the default, and keep a triple's leaders together

## Problem, and how we knew

[890](890-windows-at-full-size.md) left the default at `hash`, since no fault had run with windows and cold query nodes were slow. [931](931-probe-a-target-by-a-few-digests.md) has the second.
`auto` gives CI's six stores no windows. Nor would `--placement windows` have tested any, since the witness's series had no job.

## The faults

Seventeen of CI's faults now run with windows, and two jobs that each get a second generation. That adds no time. These are all the runs that we made, with CI's arguments, on five cores of a machine at a load of 65 to 180.

| Runs | Outcome |
| --- | --- |
| Eight, before the jobs had fillers | No promise was broken. Seven failed the new check that each job has two generations: with six stores a first window is two shards, and has room for 512 series |
| Thirteen, without the race detector | Eleven passed |
| `killed-beside-silent`, among those | Six replies of 503, from [a real bug](930-promise-absence-only-after-telling.md#what-failed). It passed after the fix |
| `full-disk`, among those | 141 reads timed out and a write took 5.5 s, all in the minute in which we started 300 stores on the same cores. It passed when run again without them |
| With the race detector: `deletions`, `reshape`, `restart-in-outage`, `old-majority`, `empty-disk`, `killed-beside-silent`, `three-down`, `kill-all`, `full-disk`, `rolling-restart`, `minority` | All passed |
| `growth` and `deletions` again, on a later build | Both passed |

We also upgraded 24 stores from the real 0.3.0 by zones, and ran `--finish` under the writes of `small`, once. None of 378 reads and 223 writes failed. Three writes took over a second, and we did not trace when.

## A triple's leaders

The aim is that the fullest store has at most 1.3 times the mean of write CPU. One store leads all three shards of its triple, [on purpose](002-one-raft-group-a-shard.md), so that their entries share messages and syncs.
We ran both ways in turn, three times, with `medium`'s live writes on 24 stores, for 20 s each. To spread the lead is one line of `preferredLeadersOf`.

| | Together | Spread |
| --- | --- | --- |
| The fullest store over the mean | 1.54, 1.46, 1.51 | 1.12, 1.16, 1.11 |
| All stores, in cores | 0.64, 0.70, 0.55 | 0.79, 0.73, 0.69 |
| The fullest store, in cores | 0.041, 0.043, 0.035 | 0.036, 0.036, 0.032 |

Spreading meets the ratio mostly by raising the mean: the stores take 17% more, and the fullest saves 13%. A query node would also send to three times as many leaders, and an idle cluster took 60% more in 002.
Leaders are spread over the triples' zones, so machines with several stores are even either way. So they stay together, and **the aim is missed for a store**. It is met [for a triple](811-widen-by-quotas-and-review-by-sizes.md).
A cluster with one store on each machine, whose leaders run out of cores, would reopen it.
