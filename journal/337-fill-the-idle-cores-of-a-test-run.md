# Fill the idle cores of a test run

This follows [171](171-run-each-test-as-a-process.md).

## Problem, and how we knew

CI took 23:05 on 32 cores: 0:32 to lint, 0:50 to compile, 3:28 for the tests that only compute, and 18:15 for the clusters.
The cores that the clusters are given add up to 16:52 of the whole machine. No order can do better than that.

## Changes

We replayed that run's times through the real scheduler, on a fake clock.

| Order of the clusters | Time |
| --- | --- |
| The longest first, and all wait while it has no room (as before) | 18:17 |
| Any that fits, with the floods first | 18:05 to 18:20. `series-burst` never found 14 free cores, and ran last |
| **Any that fits and is not expected to delay the first** | 17:06 to 17:12 |

No test gets fewer cores. Faults also start less in step, so fewer of them recover at the same moment.

Lint and the release's build now run beside the compiling and the first tests, and end before any cluster starts. About twenty more long simulations run without the race detector:
`TestAgainstPrometheus` fell from 204 to 33 s, and `TestPrometheusSuite` from 116 to 14. Shorter tests of the same worlds keep it.

A later run of 1,933 tests took 21:00 from an empty build cache, beside other work at idle priority: about 1:35 to download and compile, 2:30 for the tests that only compute, and 16:50 for the clusters.
Nearly all cores were given out until the last half minute, so no other order reaches 20 minutes.

## Not done

| Option | Why not |
| --- | --- |
| Make a fault cheaper | Its profile is flat. The detector takes about half, and the largest part of ours, the feed, about a tenth |
| Run the simulations beside the clusters, at idle priority | It could save three minutes. But a fault needs a half more CPU on a full machine, and [one has failed](261-give-hogged-connections-its-cores.md) beside such work |
| Shorten the second that a program with the detector sleeps at its exit | It would change the timing of restarts in the tests |
