# Turns for each target, proof for each series

This was the plan. [401](401-proof-from-the-series-own-shard.md) says what was built.

## What is there

- **The judge,** in `internal/ingest`: `go test -run Worlds -ha.worlds=2000 -ha.first-world=N`. `-ha.version=2` uses 0.2.0's rules. `invariants_test.go` states the invariants, and the goal is an empty `openWorlds`.
  Its stage has no stores, never changes its leader, and draws one kind in each world. Add the last two before building.
- **The version.** `Book.asV2` says that 0.2.0's rules are in force, and `reachV3` converts the state once. `Lookup` must go by `State.version`, since `Book.now` is empty after a load.
- **Senders by group** (`group.go`). Ids need no tenant and no mapping, because a family belongs to one group.
- **The index and the tab** (`index.go`, `room.go`). Touch a target before changing it, and never walk a family for one claim.

## The rule

W is two scrapes and 30 s. Turns still choose whose version of a target shows. A sample outside its sender's turn is dropped only if another sender's sample of that series was kept within W. Otherwise it is parked.
A parcel is forgotten if the holder brings the series, or if the series ends within three scrapes while the holder delivers the target. Otherwise it is stored, and the series gets turns of its own until the holder has it. Without room, or near the seal, answer 503.

| Part | Change |
| --- | --- |
| The leader's memory | For each series' hash, when it was last kept and from whom. A new leader uses `Ruling.probe` |
| `Claim` | The hashes that the leader found covered, so that replicas agree |
| `Target` | One queue in place of `parcels` and `doubted`, and turns for single series, which `Ruling.taken` can express |
| `reachV3` | Keep turns, members, ranks and sweeps. Forget strangers, and move waiting parcels to the queue |

## Order

1. Make drops need proof, in both `hearing.rule` and `hearing.lookUp` (SN1, SN2, SN6, K1, K21, PA1).
2. Only then confine `strangers.go`, `watch.go`, `placement.part` and `ruleByGroup` to `asV2` (SN7), and put `alertname` into an alert's family (SN8). Removing the inference first mixes senders.
3. Park a new holder's first scrape until its sweep is done (K30).
4. Have deletions reach parcels (TN6): erase from those that wait, await those that are released, and only then survey the shards.

## Traps

- A backlog renews a lease in sample time after another sender has taken over (SN3). So single series need real turns.
- A probe uses `View.Overlaps`. Check that it proves a sample within the span, and not only on both sides of it.
- Store parcels as `write.SomeSender`, or sweeps will spare their series.
- Query nodes name senders and cut families, and each reaches version 3 in its own time.
