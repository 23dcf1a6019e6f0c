# Count what small reads cost a crowded store

This changes [207](207-run-as-many-reads-as-a-store-gets-cores.md).

## Problem, and how we knew

On `full` at `e724a04`, reads still starved writes. Under `day`, writes had a p99 of 4.9 s, and senders fell 57 s behind. Machines of four cores had run queues of 20, which places should have prevented.

Stores use places only if their reads' price is a tenth of their processor time. Over 60 stores it was 7.2% under `day`, and 4.3% under a warm `week`, though reads took over half of that time.
A price covers the scan, and not the messages, the plan or the selection. So places were mostly off. And only workers measured the kernel's delay, which small reads never reach.

## Choice

Each read counts 0.5 ms beside its price, and reads that run where they arrive measure the delay too. By that run's counters, `day` would then have come to about a third (est.).

**Its gain is not measured.** The trial below had a price of 7 to 12% at first. Then fragments became cheaper, and it rose to 23% or more, so the old rule gave places too.

## What failed

We also gave rules places: one of their own, and their share of the others (`92309cd9` and `5d5fd5a1`; `3fa9d6ff` removes it).

Three stores of four threads hold `medium`, aged, and share one core. The load is `day` with its incident, at 200 a second with 417 rules, for 30 s from cold. The builds ran in turn on a busy machine, and differ only in `sched`. No answers were checked.

| | Writes: median, ms | Writes: p99, ms | Rules: median, ms | Rules failed, of 12,500 | Answers a second |
| --- | --- | --- | --- | --- | --- |
| As in 207 | 42, 25, 117 | 608, 150, 1,310 | 22, 15, 64 | none | 403, 407, 326 |
| Rules need places | 50, 25, 203 | 763, 371, 2,530 | 6,040, 2,210, 3,620 | 1,370, 424, 6 | 255, 330, 205 |
| **Only the 0.5 ms and the measuring** (one later run) | 93 | 1,480 | 60 | 3 | 322 |

At half of that load, with 150 rules, the first two did not differ beyond the noise.

## Wrong guesses

In the first trial the writes' median fell from 631 to 60 ms, and we credited the limit on rules. That build had several changes, and the rules' median had risen from 0.3 to 1.7 s in the same run.

## What remains

Senders were at most 3 s behind without the limit on rules. But on cores that are this full, the p99 of writes is not reliably under 500 ms.
