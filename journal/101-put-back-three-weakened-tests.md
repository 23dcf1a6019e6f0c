# Put back three weakened tests, and mend what they had shown

## Problem, and how we knew

Three tests had been made easier in the commits that broke them. We put each back as it was, to see what it had been saying.

| Test | Weakened | Put back |
| --- | --- | --- |
| `TestBudgetsRefuseBeforeTheWorkIsDone` | tasks of 32 KiB for 64 | failed 8 runs of 8. A result that was cut into tasks, but fitted one table, was computed whole, and was refused only as its JSON was written |
| `TestBuiltFolderTakesWrites` | the sample estimate within 40% for 10% | a block's entry knew its size only to a power of two, which is up to 41% off |
| `TestAGreedyClientHurtsOnlyItself` | under the race detector, a tenth of the work and a quarter of the patience | passed 5 runs of 5, in 88 to 132 s, on a machine with a load of 60 to 100 |

## Options

For the estimate (none was timed):

| Option | |
| --- | --- |
| Count the samples in the chunk's headers | exact, but pricing would read the data of cold blocks |
| A count in each entry | exact, but a new format |
| **Four bits that an entry had to spare** | within 5%. Older blocks have 0 there, which gives the estimate that they had |

## Choice

The spare bits. And a query whose table would be over `--max-result-size` is now streamed, which refuses it after the first few tasks.

The test of fairness passes, but with little room. In one run a scan took 20 times its price or more, and the stores admitted 76 of the greedy client's
queries, of which the last ended after 79 s: the patience was 2 s, and the timeout is 2 minutes. The queue sheds only when a read arrives, and always admits
40 of a client's. It does not look again when it has learnt how slow they are. That is not mended.

## What failed

Nothing was abandoned.

## Wrong guesses

We first took the budget's test to be wrong, since a result that fits one stage is rightly refused only by the API. Its stage did not fit: 431 KB against 262.
