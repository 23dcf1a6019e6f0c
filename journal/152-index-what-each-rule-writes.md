# Find which groups read which by an inverted index, while the files load

## Problem, and how we knew

With 25,000 rules, one edited file stopped nearly all evaluation for 45 to 60 s. A profile had 76% in `selectors.mayRead`.
For each new set of rules, every group parsed its expressions again and compared them with every rule, under one lock.

## Options

| Option | Result |
| --- | --- |
| Keep each group's sources through an edit (not built) | Leaves the first load quadratic, and a new rule can be any group's source |
| Index by metric alone (not built) | All alerts write `ALERTS`, and teams record the same names |
| **Index every fixed label, and let equal selectors share a vertex** | A new set takes 0.35 s on the loader's own goroutine (`BenchmarkAnEditAmong25000Rules`) |

25,000 rules in 2,500 groups of a minute, with no samples to read; three stores and two query nodes on three cores of a shared machine. Old and new ran in turn, three times. 20 s owe 8,333 evaluations.

| | 0.1.0 | Indexed |
| --- | --- | --- |
| Evaluations in the first 30 s | 861, 790, 1,240 | 12,135, 10,739, 12,187 |
| Seconds behind by then | 39, 42, 40 | 1.1, 0.0, 0.9 |
| Most seconds behind in the 12 s before an edit | 51, 55, 53 | 1.1, 1.5, 2.0 |
| Evaluations in the 20 s after it | 4,277, 4,786, 4,790 | 8,321, 8,340, 8,300 |
| Most seconds behind in those | 72, 75, 73 | 2.1, 1.5, 1.9 |
| The query nodes' CPU seconds in those | 52, 51, 49 | 5.8, 5.5, 6.5 |

0.1.0 had not got over the first load when the edit came, so its last three rows mix the two.

## Choice

The index. A group whose text has not changed stays the same object, so nothing else notices an edit.
The first load is still up to 30 s behind for a moment, 15 of them because a new group begins that far back. Each new alerting rule looks for its `ALERTS` by itself; one read for a group is the next thing to try.

## The cost of strong reads and of waiting for sources

2,000 such rules at 400 a second, where 0.1.0 keeps up, for 10 s ([150](150-run-rules-behind-on-strong-reads.md)):

| | 0.1.0 | Now |
| --- | --- | --- |
| The query nodes' CPU seconds | 1.9, 1.8, 1.9 | 2.0, 1.9, 2.1 |
| The stores' | 1.1, 1.0, 1.0 | 1.9, 1.7, 1.7 |
| Most seconds behind | 0.1, 0.0, 0.0 | 2.7, 3.0, 2.8 |

These groups form chains of up to eight, and each step to another node waits for a hello. We did not separate the two changes' shares of the stores' CPU.
