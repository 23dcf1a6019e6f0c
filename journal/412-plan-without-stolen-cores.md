# The tests plan without stolen cores

In one run of CI, `vmstat` showed 41 to 56% of the machine's time as stolen by its host. Several faults and other tests of real clusters failed in that time, mostly on late writes and reads.
In `lossy-zone`, and in `turned-away` in an earlier run, an answer lacked a sample that was acknowledged 5.2 and 6.5 s before. Neither was traced then: see [FR1](bug-FR1-a-stale-step-outlasts-five-seconds.md). Both builds also had a slow comparison of histograms or other work beside them, so the theft is the likely cause, and not a proven one.

The runner went on planning for 32 cores, of which it got about 15. It now reads the kernel's count of stolen time, and starts fewer tests at once. No test's limits, input or share of cores have changed.

## `restart-in-outage`

It failed in CI when a store took 10.5 s to be ready, where 10 s are allowed. The first guess was a new wait for the paused peer. The logs show none: the time goes into the replay of the log.

| Six restarts | 0.2.0 | `17596401` |
| --- | --- | --- |
| Plain | 0.3 to 0.8 s | 0.5 to 0.8 s |
| With the race detector | 1.3 to 2.2 s | 1.2 to 2.1 s |

In the failing run, each restart took about five times as long as that, beside other clusters. The fault now runs on the cores that are set apart. It keeps its limit, its load and the race detector.

## Beside other work

A run of `bcf92a27` shared its machine with four other users, at a load of 55 to 80. Four faults missed their times.
In `rules` and `rules-behind`, groups of 1 s fell behind, and skipped or had not caught up by the audit. Both then passed on the idle machine.
In `kill-all` the first backfill took over 10 s, and in `two-down` two queries did, while many others took 5 s. The load is the likely cause; that was not shown, and nothing was changed.
