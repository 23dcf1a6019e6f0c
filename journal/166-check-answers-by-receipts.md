# Check answers by each write's receipt

## Problem, and how we knew

Just after a cold overload of `standin`, one of 64 steps differed from the samples that were stored later. The sender had been over a minute behind.
Either the answer lacked only unacknowledged samples, or a cache had broken promise 2. The check in `fanout-lab load` could not settle that:

- It knew one acknowledged time for each region. A lagging sender sends a minute or more at once, in many requests, and moves that time only after the last. Samples that had long been acknowledged were excused.
- A step with samples on their way was checked only if the query was a plain `sum`. Look-ups were not checked.

## Options

| Option | Verdict |
| --- | --- |
| Compare with what is stored at the end | It calls right answers wrong whenever a sender lags |
| Flush in short windows, so that the frontier moves often | Not tried. It changes the writes that are measured, and a region still waits for its slowest queue |
| Record every sample's acknowledgement | Not tried: 6 billion records for ten minutes of `full` |
| Record each request: its first and last series, the time that it reaches, and when it was answered | **Chosen.** It is exact, with about a million records for the same run (estimated). It also gives the writes' latency |

Bounds now cover single series, `count`, `min`, `max` and arithmetic too. Quantiles, `avg`, `topk`, joins and set operators are still left open at steps in doubt, and are counted.

## Result

These are cold starts of `small`, aged, with its six stores on one core, at 300 queries and 56 rules a second for 90 s. The sender began 20 minutes behind.

    CORES=1-2 STORE_CORES=0 UP_FLAGS="--query-memory-limit 1GiB" SEED_FLAGS="--dataset small --history 8d --end=-20m" scripts/measure.sh slice \
        --mix MIX --rate 300 --rule-rate 56 --cold --begin +3s --duration 90s --fault none --checks 100 --timeout 20s

| Build | Mix | Failed | Answers checked | Steps exact | Within bounds | Left open | Wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `f3fbc21` | `week` | 12% | 270 | 58,247 | 128 | 154 | 0 |
| `f3fbc21` | `day` | 74% | 184 | 9,661 | 623 | 1,168 | 0 |
| `f3fbc21` | `people` | 16% | 291 | 14,463 | 2,028 | 379 | 0 |
| `64efc17` | `week` | 10% | 263 | 54,610 | 163 | 205 | 0 |
| `64efc17` | `day` | 64% | 196 | 9,707 | 292 | 1,372 | 0 |
| `64efc17` | `people` | 2% | 334 | 28,001 | 1,597 | 719 | 0 |

So the sender's lag remains the likely cause. The run on `standin` was not repeated.

`TestAColdStartBesideALaggingSenderGivesNoWrongStep` keeps a light form of this, with a link that delays writes and loses answers. It passed three times of three.
With a planted fault, a link that acknowledges each write and delivers it 40 s later, it failed three times of three.

## Wrong guesses

We expected the old check to be too strict under lag, as the comparison that raised the question was. It was too loose.
