# Remember where a segment has a label, and share selections between groupings

This adds to [298](298-touch-less-memory-in-a-visit.md).

## Problem, and how we knew

On [`full`](260-run-full-on-machines.md), preparing scans took 18% of the stores' CPU from cold, and 14% under `day`. The aim was to halve the CPU of reads. **It was not reached: they take about 0.92 of what they did.**

Nearly all of that time is misses of the processor's cache that wait for each other. To find one label in one segment took about 18 of them (counted), where two are enough.

## Method

The three stores of 298, which hold what any three of `full` do, ran on two cores of a quiet EPYC of 32, with their data in memory.
Each build had its own cluster and cores, and all ran at once with one seed: 100 panels a second, tripled in the incident of `day`, with all rules and writes.
The profiles cover the first 47 s, so they are of a cold start. There were three runs of each mix, and the builds changed cores between them. None of 234 checked answers was wrong.

## Each change

Milliseconds in the profile, as the range of all six runs. The changes ran together, and are told apart by function. The first three rows overlap.

| Change | Where | Before | After |
| --- | --- | --- | --- |
| A table of the labels that selectors spell out | `Segment.resolve` | 520-1,030 | 180-300 |
| A new selector starts from a kept one with its matchers | `Selections.additions` | 1,750-2,480 | 1,360-1,720 |
| The keys of verified sectors lie beside their pointers | `section.sector` | 950-1,550 | 550-1,200 |
| A kept selection bounds the candidates | `excessCandidates` | 110-270 | 20-80 |
| A head's written series are one bitmap, and spans are prefetched in two stages | `finding.narrow`, under `day` | 940-1,390 | 720-830 |
| The threads' scheduler statistics stay open | `worker.pace` | 200-450 | 30-70 |
| A call's stack grows once, while it is shallow (`25e5dd8e`; since removed) | `runtime.newstack` | 90-190 | 10-120 |
| The codes of 64 series are fetched before any is used | `finding.with` | 1,180-1,610 | 1,200-1,630 |
| Pricing goes in stages, for [the disk's sake](372-read-tables-ahead-too.md) | `priceProgram` | 290-440 | **330-510** |

The first row explains most of the second, so shared selections gained little here: most new selectors are rules with matchers of their own. The codes gained nothing here, though they were 1.3% of the cold profile of `full`.

## All together

| Share of the earlier build | `day` | `week` |
| --- | --- | --- |
| Preparing | 0.83, 0.86, 0.73 | 0.76, 0.83, 0.94 |
| All reads | 0.93, 0.97, 0.91 | 0.86, 0.90, 0.96 |
| Dashboards' p99 | **1.39**, 0.94, 0.82 | 0.90, 0.83, **1.08** |

## What failed

**Profile-guided optimisation** (`c581af7c`) was a third build in the same runs. Its profile merged those of 12 stores and two query nodes of `full`, from a somewhat older build.
Reads took 0.94 to 1.01 of their CPU, and query nodes 1.01 to 1.04. The build takes 6.4 core-minutes, none of which tests or `fanout-lab` share. It was removed.

Growing every call's stack to 16 KiB saved about 0.5% of reads, which the figures above include. But a call that waits is charged only 12 KiB, so it was removed.

A list of the first 16 bytes of each block of a join's build side would spare most of its binary search, which is 1.3% of `day` on `full`. It added a fifth to a side's memory in a test, and so to its budget. It was neither timed nor committed.

## What remains

Scans are now about 60% of reads, and no function in them has over 5% of a store's CPU on `full`. The fragments of one message still share nothing.
Views and vouching, which they could share, are 1.5% of a store's CPU under a warm `week`.
