# DV3: a saved topology lasts

**Showed.** On ext4: `fanout restore --dir` said that the cluster was restored, and the power was cut. The folder then had no `topology.yaml`, without which `fanout up` refuses it.
`fanout rebalance` saves in the same way, so its file could go back to the version before.

**Cause.** The file was synced and renamed, but its folder was not synced.

**Fix.** `Topology.Save` syncs the folder.

**Test.** `TestASavedTopologyLasts`, which needs strace.
