# Skip clear of the seal, and give the fault `rules` its cores

## Problem, and how we knew

The fault `rules` failed on two cores with the race detector, at a late window of 30 s: reads timed out, writes were refused as too old, and recorded series had holes. It failed again at the first try.

**The cause is a want of cores.** We read each thread's time on a core, and in the run queue, every 10 s. Before any rule was loaded or any fault began, the two cores were 4% idle, and 16 threads were waiting on average.
From then on they were at most 2% idle. Without the detector the same traffic takes 1.3 cores, so there is no room for a build that is several times slower.

**Starvation also showed a defect.** A group that the seal had caught skipped only to the seal's edge. The stores refused that result as too old, and the next, for as long as the group gained no time.

## Options

One run each, on a shared machine. The second also has the seal that holds still after outages, so the gain is not this change's alone.

| | Logged refusals of a rule's samples | The fault |
| --- | --- | --- |
| 0.1.0 | 967 | fails |
| A group that the seal has caught skips 10 s clear of it | 171 | fails |

## Choice

Skip clear of the seal. `TestAGroupDoesNotTrailTheSeal` holds that on a fake clock. The fault keeps its load and limits, and with the race detector it needs more than two cores.

## Wrong guesses

The cores were thought to be 85% busy, which left room for another cause. They were full.
