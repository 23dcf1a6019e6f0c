# VW1: two lone forks freed a query node from an earlier fork

**Showed.** In a test on fake stores, a shard was recovered, and then twice more from that history, each time on one store. Two stores returned with folders from before the first recovery, and the query node followed them.

**Cause.** [PW2](bug-PW2-a-lone-fork-keeps-earlier-ancestors.md) kept the ancestors only for a descendant of the history that the node went by. The last fork was its sibling.

**Fix.** The node keeps every ancestor that the new history has too.

**Test.** `feed.TestTwoLoneForksDoNotFreeANodeFromAnEarlierOne`.
