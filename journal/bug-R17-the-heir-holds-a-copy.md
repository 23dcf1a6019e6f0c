# R17: the owner and the next hold a copy of the firing alerts

**Showed.** A group that moved while nothing could be read lost its alerts. So did one whose query nodes all stopped then.

**Cause.** Only the stores knew them. And a node that starts while a shard is lost is never ready, so it took no group.

**Fix.** The owner keeps a copy and gives one to the node that is next in rank, at each change and once a minute. Both write it to disk before Alertmanager hears of the change.
A node that cannot resume a group asks all nodes for theirs. One that has not got ready in 5 s takes the groups that it has a copy of, if no other node can.

**Test.** `rules.TestAlertsFireOnThoughNothingCanBeRead`, `TestAlertsOutlastAllQueryNodesAndAShard`, `TestACopyThatIsOldOrDamagedIsNotBelieved`; `e2e.TestAlertsOutlastARestartWhileAllStoresAreDown`.

**Cost.** Copies may take a sixteenth of the pool; a larger one is not made. A new folder, `alerts`, with a small write and a sync for each change. A notification waits up to 0.25 s for a disk that hangs.
A node that starts cut off from all others repeats what it last knew, as one that was running does ([R18](bug-R18-take-back-what-was-repeated.md)).
