# RE21: Rules are weaker than in 0.3.0 until the upgrade is finished (open)

- **Found by** the model that wrote the record of rules, with `go test ./internal/rules -v3`.
- **Showed.** At cluster version 3, a group that a restart removes gets no stale markers, and one that it renames or moves does not make up for the stop.
  In an uneven rollout a moved rule may run in neither group. After all nodes have restarted beside a bad file, alerts that read its results may end. Unchanged rules are not affected.
- **Cause.** The first shard may keep the record only from version 4, since 0.3.0 must be able to take over again. Until then each node has a record of its own, in memory.
  The code by which 0.3.0 worked the same history out from stored series was deleted. See [740](740-run-rules-from-one-record.md).
- **Remedy.** Mend bad files before the upgrade, and change none until `--finish`. `fanout up` finishes by itself.
- **No fix has been tried.** A node could save its own record in its folder. That would cover restarts, but neither nodes without a disk nor uneven rollouts.
- **Test.** `TestKnownAGroupThatARestartRemovesEndsItsSeriesAtVersion3`. Its story passes on 0.3.0, and at version 4.
