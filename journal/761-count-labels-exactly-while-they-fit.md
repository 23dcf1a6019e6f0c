# Count labels exactly while they fit

## Problem, and how we knew

`status/tsdb` gave 4,571 for a label with 5,000 values, and no warning (K42). Each shard sent its 220 largest pairs, and a sketch of 512 hashes for each label.
The contract says "as in Prometheus". But the endpoint is needed most when a label has run away, so it must still answer then.

## Options

| Option | Verdict |
| --- | --- |
| Keep the estimates, and always warn | It is no fix for a cluster whose labels fit easily |
| Send a 64-bit hash of every value | Not tried. The number of values would be right, but not the series of a pair that is small on some shard. It is a new format too |
| A look-up of values for each large label | Not tried. It takes a round for each label, and has the same gap |
| Ask each shard for as many pairs as the query's memory has room for | **Chosen** |

The last needs no new format, so stores of 0.3.0 serve it. We first meant to add a flag for each label that a shard had sent whole. None is needed: a tally already has each label's bytes over all its series.
Those equal the sum over the pairs that were sent exactly if no pair was left out or counted too low. Only a store that has forgotten whole labels must say so, which it does by a sketch with an empty name.

The room is reckoned at 256 bytes a value, as if no two shards had the same one. If values are far longer and the first try fails, a second asks for the largest only.

## Result

The label of 5,000 values now has 5,000, with no warning (`TestTheLargestAndTheCostliest`). One with 90,000 values of 1 kB, on small stores, is still reported first, with a warning.

`TestATallyIsExactOrSaysWhereItIsNot` holds tallies of drawn labels to plain maps: every count of a label that is not named in a warning must be right.

## Wrong guesses

We expected the query node's memory to be the only bound. A store's counter had one of its own, a 64th of a query's memory, at which it forgot rare values. It now takes up to a 16th if it is asked for that many.
