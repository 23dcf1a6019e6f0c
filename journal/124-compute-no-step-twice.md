# Compute no step twice, and a popular panel's next step a second early

This changes [086](086-ask-the-owner-for-gaps.md) and [109](109-let-a-computation-outlive-its-clients.md).

## Problem, and how we knew

In the log of fragments from [123](123-read-only-the-late-series-again.md), a quarter of the first fills of `day` and half of its new steps were times that had been computed before for the same text, joins aside. We found three causes, and one more by reading.

1. An owner that was asked for the older part of a longer range dropped the newer part, since an entry could not grow beyond the steps that it was asked for.
2. Ranges of different lengths renewed different parts of one late gap. The parts then expired one by one, and each cost a read.
3. A quarter of an hour at 15 s has 61 steps, and an owner began at 64. So every query node computed those panels for itself.
4. A shard's cell of changes began at a multiple of 15 s. One sample exactly at a step kept that step touched for all the 15 s of the cell.

Also, all readers of a panel waited when its step rolled over, and again when that step had become too stale.

## Options

`medium`, as in 123. Both builds ran side by side, on a machine that was busy with other work, with one seed for each pair. Old is the same commit without 123 and this; in the first row it is some commits older. No checked answer was wrong.

| | The stores' price, in cores | Of that, fleet-wide | The stores' CPU, writes included | Fragments a second | Requests for cached panels that reached stores |
| --- | --- | --- | --- | --- | --- |
| `day` at 300, before scans became cheaper | 2.46 → 1.77 | 0.72 → 0.36 | 2.21 → 1.72 | 318 → 253 | 49% → 40% |
| `day` at 300, `80b9654` | 2.04 → 1.61 | 0.38 → 0.22 | 1.97 → 1.73 | 303 → 246 | 46% → 40% |
| Again | 1.93 → 1.49 | 0.43 → 0.23 | 2.03 → 1.76 | 286 → 233 | 42% → 39% |
| `week` at 600, `80b9654` | 1.23 → 1.18 | 0.06 → 0.04 | 1.79 → 1.76 | 142 → 138 | 9.8% → 7.8% |

The four mends were not measured apart.

For the rollover, six fleet-wide panels were each asked four times a second for a minute, at a step of 20 s, with the threshold for long steps lowered to suit. One run each:

| | Requests over 20 ms, of 1,430 | p99 | Short fragments |
| --- | --- | --- | --- |
| Nothing | 17 | 21 ms | 92 |
| **The next step a second early, and a timely step again in the last third of its staleness** (`b40d1a4`) | 1 | 10 ms | 105 |

## Choice

An entry may grow to the range of the query that it serves. Expired steps take the stale ones beside them along. An owner begins at 61 steps. Cells are open at their start, as windows are.

The next step is computed early only if steps are 5 minutes or more, since it is mostly one read more. A panel gains only if someone asks for it in the last second, so those that are rarely asked still wait.

## What failed

Showing a gain at a real rollover of `week` at 600. Our one run met a machine whose load was 300. Both builds took seconds, a fifth of the requests reached the stores in both, and the early steps cost about a seventh more.

## Wrong guesses

That `week` would gain as `day` does. Its late steps are nearly all single steps of one job or namespace, which are rarely asked for.
