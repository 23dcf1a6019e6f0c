# K49: a node that is rolled back during `--finish` stops at that entry (not mended)

**Found** by a model that read [130](130-one-cluster-version-in-every-entry.md).

**Showed.** Only by reading. A node says that it runs the new release, and is given the old one before the entry that raises the version reaches it. Its replicas stop at that entry, and say to run the newer release.

**Cause.** No answer binds the operator who changes a binary afterwards.

**Why no fix is possible.** The version must rise at some moment after each node's last answer, and a rollback can always fall between the two. A first phase that marks each folder would only make that node refuse its folder, where it now refuses the entry.
Either way it serves nothing new until it has the new binary, as after a rollback a moment later. And a first phase that is cut short would leave a cluster that can neither finish nor go back.

**Cost.** That node is out until then. Nothing is lost.

**Test.** `shard.TestAReplicaStopsAtAnUpgradeThatItsBuildLacks` shows that it stops, and changes nothing. `TestKnownAStoreThatIsRolledBackDuringFinishGoesOn` is expected to fail.
