# XA7: One bad link stops a node's rules

- **Found by** a model that tested rules. The seeded world that was written for it then found a second case.
- **Showed.** With the link from a query node to shard 0's leader cut, that node's groups stood still for over 30 s. Their readers on other nodes paged falsely, missed a page, and recorded wrong values.
  In the second case, two of three query nodes could not reach each other, and readers overtook a source whose progress they no longer heard.
- **Cause.** The request for the record went only to the leader. So did four other calls: proposing settings, asking which cut is due, and two that ask for recent deletions before a write.
  A node that could not ask kept its groups. And a node that could not hear a group's owner left the group to the third node, which left it to the owner.
- **Fix.** All five calls go by `leader.Way`, which also asks by way of followers. The edit of a group is sent only once, by a link that has just answered: a copy that waited in the cut link would undo later edits.
  A node whose requests fail for 5 s ranks after all others for every group. A hello names the nodes that its caller does not hear, and the reply has their progress.
- **Costs.** An edit by the API takes one more round trip. Stores of earlier releases do not pass these calls on, so until two replicas of shard 0 run this one, only the move of the groups helps.
- **Tests.** `TestCallsForALeaderGoRoundACutLink`, `TestANodeThatCannotAskForTheRecordGivesUpItsGroups` and `TestRulesGoOnlyByEvidenceWhicheverLinksAreCut`.
