# Leave a missed birth beside an old disk to the operator

## Problem, and how we knew

`TestSimulationOfSplits` failed on one of 1,000 seeds: seed 318, at `9a419d37`. A new shard had not healed 40 s after the last fault. No check of durability failed, and `TestSimulation` passed all 1,000.

1. A shard on a, b and c splits while c's syncs fail. So a and b bear the child, and c does not.
2. A second later, a restarts on an old disk, from before the split.
3. Within another second the parent has moved away from c, which deletes its replica.

c then opens an empty replica of the child. Only its replica of the parent could have shown that it never had one (`neverHad`), so it counts as a lost disk, as a's does.
The child says that two disks are gone, and waits for `fanout recover`, although b has every write.

## Options

| Option | |
| --- | --- |
| **Leave it, and list it in [the fault model](../docs/fault-model.md#what-stops-a-shard-until-you-act)** | It takes two faulty disks within seconds of a split, and a move that ends as soon. The shard stops, and names the command |
| Keep in the parent's tombstone which births the store has missed (not tried) | It should end the wait. But a mistake there would let an empty disk vote, so it needs `TestSearchOfSplits` with moves |

The case has no scripted test, and any change to the replica's timing changes what the seed draws.
