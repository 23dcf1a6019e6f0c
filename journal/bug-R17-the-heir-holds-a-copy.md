# R17: the next owner holds a copy of the firing alerts

**Showed.** A group that moved while nothing could be read lost its alerts.

**Cause.** Only the stores knew them.

**Fix.** The owner gives the node that is next in rank a copy, at each change and once a minute. A node that cannot resume a group asks all nodes for theirs.

**Test.** `rules.TestAlertsFireOnThoughNothingCanBeRead`.

**Cost.** Copies may take a sixteenth of the pool; a larger one is not made.

**Open.** If the owner and its heir both stop while a shard has no replica, nothing that runs knows the alerts: `TestKnownAlertsOutlastAllQueryNodesAndAShard`. A copy on the query node's disk would help a restart, and was not tried.
