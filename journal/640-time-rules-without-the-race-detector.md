# Time the rules' catching up without the race detector

## Problem, and how we knew

CI failed on `f34ac67e` in the fault `rules`. Its groups wait for the senders for about 50 s, and must have made all but the last 10 of those evaluations by the audit, 13 to 16 s later.
They were 5 or 6 short, and still gaining. No node logged a skip. [171](171-run-each-test-as-a-process.md), [187](187-make-fewer-writes-in-a-row.md) and [412](412-plan-without-stolen-cores.md) met the same failure, and answered with more cores or fewer writes.

The age of the oldest group's newest result was polled each second from the end of the wait. These are single runs on seven cores of a busy machine.

| Build | At 0 s | At 2 s | At 6 s | At 13 s | The fault |
| --- | --- | --- | --- | --- | --- |
| `f34ac67e` | 15 | 0 | 0 | 0 | passed |
| `f34ac67e` with the race detector | 49 | 44 | 37 | 20 | passed, with about 3 evaluations to spare |
| 0.2.0 with the race detector | 56 | 42 | 31 | not polled | failed as in CI |

So the program has a wide margin, and the deadline timed the detector. No promise has that deadline: a group that feeds alerts must gain a second each second.

## Options

| Option | Result |
| --- | --- |
| Still more cores | Not tried. The fault had nine |
| No detector for these faults | Not tried. It would check less |
| Both: the old deadline without the detector, and with it a second more for each second of the outage and the wait | Kept |

The run without the detector is the old test, with its limits, load and seed, on the program that users get. The run with it makes every check as before, but later.
With the detector, `rules` now passes on four cores, where it did not. `rules-behind` still fails on three, on late reads too. CI gives them nine and seven.
