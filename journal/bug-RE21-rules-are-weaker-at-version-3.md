# RE21: Rules are weaker than in 0.3.0 until the upgrade is finished (partly fixed)

- **Found by** the model that wrote the record of rules, with `go test ./internal/rules -v3`.
- **Showed.** At cluster version 3, a group that a restart removes gets no stale markers, and one that it renames or moves does not make up for the stop.
  In an uneven rollout a moved rule may run in neither group. After all nodes have restarted beside a bad file, alerts that read its results may end. Unchanged rules are not affected.
- **Cause.** The first shard may keep the record only from version 4, since 0.3.0 must be able to take over again. Until then each node has a record of its own, in memory.
  The code by which 0.3.0 worked the same history out from stored series was deleted. See [740](740-run-rules-from-one-record.md).
- **Remedy.** Mend bad files before the upgrade, and change none until `--finish`. `fanout up` finishes by itself.
- **Tried.** Each node saves its own record in its folder. These are the tests of the package that fail with `-v3`, of 274, leaving out three that only list that folder:

| Option | Fail | Verdict |
| --- | --- | --- |
| In memory only | 40 | |
| Always load the saved record (`515aeab5`) | 18 | Three are new. Beside a bad file, a node runs a text that others have replaced, which is [GX1](bug-GX1-old-rules-come-back-from-disk.md) again |
| **Load it unless a file is bad** | 25 | Kept. None is new |

- **What remains.** Bad files, uneven rollouts, and a change that comes with the new binary itself. Those need what other nodes know, and 0.3.0's stores have no place for it but the series whose guesses were deleted.
- **Tests.** `TestAGroupThatARestartRemovesEndsItsSeriesAtVersion3`, and for the rest `TestKnownAnAlertOutlastsARestartBesideItsSourcesBadFileAtVersion3`.
