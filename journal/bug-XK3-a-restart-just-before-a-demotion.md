# XK3: a restart just before a demotion stopped the shard

**Found by** a model that tested replication on real processes, at 8d057ec8.

**How it showed.** A store died, and a follower was restarted 24.3 s later. It waited for the dead store, and all requests got 503.

**Cause.** The leader logged the demotion, by a report that was a moment old. A replica with its marks would spare no silent store while any log had a configuration that its own lacked. So it also waited if it had missed a committed one, as after a change of the topology.

**Fix.** That rule was there so that some voter in reach has met any namesake. That holds as well if one of them votes in this log's last configuration, in the newest, and in any proposed one. All other voters of those must still be current, and a later fork spares nobody.

**Cost.** None.

**Tests.** `TestAFollowerRestartsJustBeforeADemotion`, `TestAStoreThatHasMissedAConfigurationRejoinsBesideASilentOne` and `TestSimulationOfOutages`.
`TestARecoveryPrevailsOverAnEarlierOneThatItDoesNotKnowOf` had used this hang to get a shard without a leader. It now reboots that store.
