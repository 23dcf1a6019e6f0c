# RS2: a slow Alertmanager lost the alerts of a bad file

**Found by** a model that tested rules.

**Showed.** After a restart beside a bad file, with 1 s for each request, 1,232 of 2,000 alerts expired.

**Cause.** `repeatCopies` let its alerts wait in the queue for only 2.5 s, in case a node had loaded the group.

**Fix.** That time is renewed each second, for as long as no node has the group. The case was not run again on real nodes.

**Test.** `rules.TestUnloadedAlertsStayQueuedUntilTheirGroupLoads`.
