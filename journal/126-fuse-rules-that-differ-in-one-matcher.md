# Fuse the aggregations of rules that differ in one matcher, in ticks of 4 s

This goes on from [076](076-batch-jobs-and-run-tiny-ones-at-once.md) and [120](120-keep-selections-as-compact-records.md), which made a fragment cheaper. Here there are fewer of them.

## Problem, and how we knew

The lab's 25,000 rules a minute make 29,300 fragments of 97 shapes, and each costs a fixed amount on each of 100 stores. We wanted built-in rules to take a third of the CPU that they took through HTTP at `4b2dc28`.

## Options

`standin` needs the whole machine, so we imitated a twentieth of it: `medium` dealt evenly to 600 jobs, on 15 stores with one core and 144 MiB each. A store then has `standin`'s series and calls.
The rules' results were not written, since 15 stores would take as many as 300 do. Clusters ran side by side on a busy machine, and were measured in their third minute.
Figures are cores, less those of a cluster that only took the writes (0.25 on the stores and 0.08 on the query nodes). Each is one run.

| Build | Fragments a minute | Stores | Query nodes |
| --- | --- | --- | --- |
| HTTP at `4b2dc28` | 29,500 | 0.67 | 0.73 |
| The same, with the gaps between messages that 100 stores would bring | 29,500 | 0.33 | 0.55 |
| Built in, not fused | 29,200 | 0.14, 0.14 | 0.18, 0.18 |
| Fused, with groups due in each second as before | 8,800 | 0.19 | 0.18 |
| **Fused, in ticks of 4 s** | 3,700 | **0.13, 0.11** | 0.16, 0.16 |
| The same, on stores with 1 GiB | 3,700 | 0.08 | 0.16 |
| Only equal fragments are shared | not built: the cache does that for rules that are due together | | |

On `medium` as it is, with 256 MiB for each store and results written, 28,100 fragments became 4,000. With all writes counted, the stores went from 1.16 cores at `b5bf4b0` to 0.82, and the query nodes from 0.40 to 0.32.
No evaluation was missed in any of these minutes. **None of this was run on `standin` itself.**

## Choice

Fusing happens at an aggregation in the plan, not in the ruler. So thresholds, ratios and `histogram_quantile` need no case of their own, and a group's order, waiting and catching up are as they were. Late evaluations are not fused.
Owners are chosen as before: a group's ten rules have ten shapes, so no choice of owner brings like ones together.

It has three costs. A tick's rules reach the stores at once, every 4 s where it was every second. A rule waits 50 to 500 ms longer. And a store keeps a selection for each batch, where single rules shared theirs across windows and thresholds.
With 144 MiB those do not fit, so making them anew takes more than the scans do, and they must push out those of dashboards too. Stores could instead put a batch's selection together from those of its values. That is untried.

## What failed

- **Leaving apart the batches that select many series** (`dfa3800`). With bounds of 16, 8 and 4 series for each value and shard, the stores took 0.42, 0.46 and 0.51 cores in all, and 0.43 with no bound.
- **Fusing without longer ticks** cost more than not fusing.

## Wrong guesses

We expected an eighth of the fragments to save most of the CPU. It saves 10 to 20% on small stores, and 44% on larger ones. Most of the gain over HTTP came from shared messages and cheaper fragments.
