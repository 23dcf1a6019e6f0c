# Give each fault cores of its own, and keep `make test` quick

This follows [337](337-fill-the-idle-cores-of-a-test-run.md).

## Problem, and how we knew

Three failures of CI pointed to starved cores. All clusters shared one set of cores, planned at 1.15 times their mean use, so one's burst could hold another past a deadline, and no such failure could be repeated.
`make test` also ran every test, for an estimated one to two hours on two cores.

## Options

The times are of the stages with clusters on 32 cores, by the recorded costs.

| Option | Time | Outcome |
| --- | --- | --- |
| One shared set, as before | 26 minutes, summed | A fault's result depends on its neighbours |
| **Each fault has four cores or more to itself, after the tests that mostly wait** | 30 minutes, replayed through the scheduler | Chosen. No deadline and no check changes, and `taskset` repeats a fault's conditions |
| Deadlines on the plain build with cores of its own, and a repeat under the race detector with longer ones | 4 to 8 minutes more, estimated | Not tried. It needs a second set of deadlines |

Before the change, six faults ran under the detector on four cores of a busy machine. All passed. They used 1.6 to 2.8 cores, their slowest answer took 4.6 s, and their slowest write 1.3 s.

## The quick run

The first try left out only the tests that take 10 s. From an empty build cache, on two cores that other builds also used, it took 19:40: 3:39 to compile, 6:34 for the tests that compute, 4 minutes to build the edited programs, and the rest for clusters.
So a quick run now keeps only the clusters that need no edited program. In the same conditions that took 13:49, once, for 1,905 tests.

## The first run

It found a data race in the write path's prefetch, in `e2e.TestATenantsSeriesAreLimited`, which is mended.

The faults that flood their nodes come first, and the machine was then 81 to 88% idle. Their cores were sized on slower hosts. The host's theft is also measured while the computing tests fill the machine, and still
raised each fault's cores by a fifth ten minutes later, when nothing was stolen. Recording the costs afresh, and smaller floods, are the next things to try.
