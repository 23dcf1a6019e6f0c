# Bridge the gaps of small panels, and keep costly ranges through a pan

## Problem

With a late sender, a refresh has two gaps, and sent a fragment for each. Those were 37% of `day`'s fragments, mostly over a few hundred series ([213](213-count-fragments-by-cause.md)).

An entry also kept no more steps than its longest range. One person's pan into the past dropped the steps that everyone else was watching.

## Choice

- Two gaps are one fragment if the steps between them are under 2,000 points for each shard. That figure is an estimate of a call's fixed cost.
- A range that does not just slide may widen its entry, holes included, to one point for each microsecond that the entry cost, and to 1 MiB at most. A finer step's entry is used if it has an eighth more of the range.

Each row adds one change to the row above. These are single runs of `small`, aged, on six stores, with one seed. The machine was too busy for times, and CPU differed by less than its noise.

| Build | `day` at 200: fragments a second | `people` at 350: fragments a second | Million points a second |
| --- | --- | --- | --- |
| Shared rows ([214](214-share-rows-in-a-crowd.md)) | 393 | 277 | 14.3 |
| Bridged gaps | 334 | 244 | 14.0 |
| Ranges kept, and finer steps | not run | 240 | 12.7 |

## Not built

- **An entry for each fixed range.** A range that slides in the past, as with a time shift, would leave an entry at each refresh.
- **Letting a costly entry grow as it slides.** On 134 stores every entry is costly by its fixed price alone, so an hour's panel would grow thirtyfold in a day.
- **Taking every other step from a coarser entry.** The remaining steps still decode nearly all of the samples.

## Wrong guess

We expected zooms to reuse much. A drag goes to a finer step, and `$__rate_interval` changes the query's text with the step.
