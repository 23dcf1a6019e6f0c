# RS3: one node has the only copy of a bad file's alerts (open)

**Found by** a model that tested rules.

**Showed.** Three query nodes restarted in turn beside a bad file, and the last was then killed. Its alert expired after 225 s.

**Cause.** By reading, a node that lacks a group is no deputy and drops its copies, and `repeatCopies` gives it none.

**Why it is open.** It was found too late, and no fix was tried.

**Test.** `rules.TestKnownUnloadedAlertsOutlastTheLastNodeThatRanThem`.
