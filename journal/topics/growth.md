# Splits and moves

## In force

- [201](../201-split-by-a-change-of-configuration.md) Split a Raft group by a change of its configuration
- [270](../270-split-samples-by-hard-links.md) Split a shard's samples by hard links, and announce the split first
- [271](../271-split-as-little-as-evens-the-stores.md) Split as little as evens the stores, and split before moving
- [272](../272-move-through-a-joint-configuration.md) Move a replica through a joint configuration
- [275](../275-read-across-a-split-at-the-old-pin.md) Read across a split at the old pin, and route by what replicas report
- [280](../280-hand-the-topology-over-in-two-phases.md) Hand the topology over in two phases, signed by the authority
- [341](../341-split-only-with-most-stores.md) Split shards only with the promises of most stores
- [381](../381-leave-a-missed-birth-to-the-operator.md) Leave a missed birth beside an old disk to the operator
- [433](../433-parts-of-a-shards-state.md) Have each part of a shard's state say what happens to it
- [753](../753-refuse-every-way-back-past-a-topology.md) Refuse every way back that drops stores with shards
- [202](../202-what-remains-of-splits.md) What remains of splits, and of a topology that spreads itself
