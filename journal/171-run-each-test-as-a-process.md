# Run each test as a process, and give it cores by what it uses

## Problem, and how we knew

CI took 31 minutes on 32 cores. Packages of `test/` ran one after another, each fault had four cores, and the slowest package set the time of the unit tests.
On eight cores under the race detector, `rules` took 788 s and `query/root` 651 s, each on about one thread. `test/e2e` took 702 s, and its first five minutes ran one test at a time.

## Options

| Option | Result |
| --- | --- |
| Run six faults in CI, and the rest at night | Not tried: every fault is to run on every change |
| Drop the race detector from the faults | Not tried. It would save most, but it checks less |
| No detector for deterministic simulations | Kept. In one run each, `TestAlertsAreAtThePresentTenMinutesAfterTheBacklog` fell from 94 to 44 s, and the oracle's longest test from 74 to 12 s |
| One process for each test, the longest first, within a budget of cores | Kept. About 1,400 tests that only compute took 4 minutes on 26 cores, and 209 tests of clusters 17 minutes on 28 |

## Choice

The last two, in [test/run](../test/run/main.go). Go's cache of test results is no longer used, so `make test` always runs everything.

The clusters take 355 core-minutes, which is 11 minutes of 32 cores with none idle. So scheduling has little more to give. Each new fault adds about 12 s.

## What failed

- **Giving a flood its average.** Three floods on eight cores all failed, with writes of 5 to 9 s. With eight cores of a machine that was three quarters busy, `series-burst` failed once more, by one write of 5.16 s against a limit of 5.
  Its senders wait in a closed loop, so its latency is its CPU time. It was no regression: without the detector, on four noisy cores, this build took 76 and 245 of the flood's requests where 0.1.0 took 23 and 198, in turn. It now gets 14 cores.
- **A new question of the checker** had a subquery of 500 ms over three days. It timed out in 15 faults of one run, and starved the rules in two. The subquery now uses the query's own step.
- **Counting on chance for ratios to meet writes.** Without the detector, a short `kill-all` judged 19 such steps where it must judge 20. The checker now also asks one with every fourth timely write.
- **A test that raced with a cluster's start** failed in 81 of 329 runs: shard 0 committed an entry just after the test had taken its read index. It now waits for that entry, and passed 128 of 128. Up to 16 runs each of 643 other quick tests showed no second such test.
- **Giving the fault `rules` its average.** On a machine that was four fifths busy it failed in one run of three: its groups caught up at about 2.5 evaluations a second, and were up to 3 short at the audit.
  Strong reads have added a round to each batch of an evaluation, and the seal's longer wait leaves more to catch up. A rule that selects no series now skips that round, and the fault gets 9 cores. Neither gain was measured by itself. An evaluation still makes four writes in a row.
- **Weighing requests among the tests that fill the machine.** One run of four found 11 MiB of heap where it allows 10. The cause was not traced; a hedge or a late flush would explain it. Those tests have quiet cores again, as they had before.
- **The tests of `lab/load` under the detector.** Prometheus's engine stands in for the server there, and outlasted the timeout on a full machine.

## Wrong guesses

We took a fault to need 1.5 cores. It needs about 2 under the detector, and 2.3 to 3.5 when the machine is full. A profile was flat, with the detector's own functions on top.
