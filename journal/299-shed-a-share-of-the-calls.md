# Have a lagging store shed a share of its calls

This replaces the steering of [230](230-pass-over-stores-that-lag.md).

## Problem, and how we knew

On `full`, the worst machines had no CPU left while the median one was 15% idle. A store that lagged was passed over altogether, which doubles the reads of the next replica.
The model of 230 could not show that, since its delays do not depend on the load.

## Choice

- A store that lags sheds a share of its calls, half to each other replica. The share rises while it lags behind both the median and those replicas, and falls slowly otherwise.
- If those replicas lag too, a slow call is hedged only after 30 times their lag beyond 5 ms, or once it is overdue. A silent store is hedged as before.

## Figures

**These come from a model, and were not measured on machines.** It is `onMachines` in `scatter/balance_test.go`: the real scatterer on a fake clock, with three query nodes, and nine machines of seven stores.
Each machine is one queue, in which a cancelled call still takes its time. Two machines are slower. Entries are p50 and p99 in ms, over three runs.

| Load of most machines, and of the two | Before | Shedding alone | With fewer hedges too |
| --- | --- | --- | --- |
| 0.7, 0.7 | 28; 274 | 28; 274 | 28; 274 |
| 0.5, 0.9 | 55; 325 | 28–29; 226–237 | 28–29; 272 |
| 0.6, 1.1 | 340–608; 1,505–3,036 | 250–307; 919–1,444 | 69–90; 455–550 |
| 0.7, 1.0 | 1,036–1,122; 2,605–4,404 | 719–902; 1,832–2,410 | 141–512; 559–2,962 |
| 0.6, 1.1, staggered | 56; 287 | 45; 374 | 51–53; 338–522 |
| 0.7, 1.0, staggered | 85; 440 | 88; 411 | 78–87; 430–573 |

In the first four rows, the same seven triples share the same three machines. *Staggered* gives a machine's stores their replicas on different machines. **That placement gains more than any steering.**
In the third and fourth rows, extra calls fell from 10 or 11% to between 4 and 6%.

## What it costs

It reacts more slowly to trouble that load does not cause. These are the p50 and p99 of `TestTheTail -tail 402`.

| Trouble | Before | After |
| --- | --- | --- |
| Compactions | 19, 35 | 24, 38 |
| Crowded machines | 15, 25 | 16, 33 |
| All four | 22, 43 | 26, 51 |

## Wrong guesses

- We expected shedding to be enough. But hedges and trials add a tenth to the calls, nearly all on the machines that have no room.
- Comparing a store with the median alone fails when all three replicas lag: each sheds everything, which is the same as none.
- We first held hedges back for any lag of the other replicas. That gave 106–199 and 458–1,905 ms in the fourth row, but raised the p99 under compactions to 59 ms, and under all four to 76.
