# Measure overload as bursts on top of the mix, and compare builds only in turn

This follows [090](090-the-stand-in-does-not-yet-start-from-cold.md).

## Problem, and how we knew

Past its capacity the cluster collapsed, and the lab could only say that p99 had failed. It had no goodput, no time to a 429, no view of the
seconds before and after, and no run without user names. Each set-up was a list of commands in the docs.

## Options

All runs are of `4b2dc28`, one each, on a virtual machine of 32 cores (AMD EPYC) whose other 24 cores ran builds and tests. No checked answer was wrong.

    scripts/measure.sh two-cores --prime --timeout 10s --warm-up 20s --duration 230s --surge 45,20s,30s --surge 180,90s,30s --surge 1800,165s,30s

| Beside the surge | Priming took about | Dashboards' p99 before | Goodput at 45 | At 180 | At 1,800 | Rules failed at 180 |
| --- | --- | --- | --- | --- | --- | --- |
| everything | 85 s | 1.8 s | 27 | 13 | 0.4 | 94% |
| `--writes long --no-late-region` | 90 s | 79 ms | 26 | 20 | 0.1 | 98% |
| the same, with `--headers bare` | 45 s | 18 ms | 45 | 150 | 2.7 | none |

With `--rate 0` and those lighter writes, goodput was 76 at 80 a second and 86 at 150.

For 9,600 requests a second, one generator has too few sockets. Adding up several generators' reports was not tried, since quantiles do not add.

## Choice

- A surge, a greedy dashboard and a wide query are one thing: a *burst* with a class, a rate, a start and a length. Each is reported with the mix before, during and after it.
- Generators draw the same schedule and each sends every n-th request. The first fetches all outcomes. One sent 2,400 a second on 1.4 cores.
- A report does not judge goodput. **The capacity of two cores is not a constant,** so a build is compared with another that ran in turn with it, on a quiet machine.
- Goodput counts a request by when it was due, so a queue that drains after the surge adds up to a third. The report also has it by the second of the answer.

## What failed

- Ordinary traffic did not warm `4b2dc28` on two cores: after 100 s it failed a fifth of its requests, with writes 47 s behind, and the run was stopped. Hence `--prime`.
- A second generator began some nanoseconds before the first, so a probe's time was a millisecond off, and a right answer was called wrong.

## Wrong guesses

- We expected about 45 a second, as an earlier measurement with another mix had it, and saw 26 to 150. The best run also primed twice as fast, so the headers are
  not the only difference; we take the rest to be the machine's other work, and did not prove it.
- We expected the mix alone to leave room on two cores. With all writes and the late region it was at the limits before any surge.
