# PX2: settings were asked of every store

**Showed.** Found while looking for [PX1](bug-PX1-a-founding-left-every-store-linked-to-every-other.md). If shard 0 took half a second to answer, each leader dialled every store of the cluster, and kept the links.

**Cause.** The fix of H1 asked them all, in case shard 0 was led by a store that it is leaving.

**Fix.** It asks shard 0's three holders, and whoever they say leads it.

**Test.** `store.TestAskingForSettingsDoesNotLinkEachStoreToEach`, `TestSettingsComeFromALeaderThatTheShardIsLeaving`.

**Cost.** The reply's format changed. While none of the three that its topology names knows the leader, a shard waits for a change of settings.
