# RS3: one node had the only copy of a bad file's alerts

**Found by** a model that tested rules.

**Showed.** Three query nodes restarted in turn beside a bad file, and the last was then killed. Its alert expired after 225 s.

**Cause.** A node that lacks a group is no deputy. It dropped its copies once the owner had made an evaluation, and nothing gave it new ones.

**Fix.** A node's hello says whether it lacks some file, or the groups of the API. An owner without a deputy offers its copies to all such nodes, before Alertmanager hears of a change. So does a node that repeats copies.
A node keeps an offer only if it may have that rule. Otherwise it would note that the rule has left, and the owner would believe that after its own restart.

**Cost.** A field in the hello and a method, which is called from cluster version 3. A cluster without bad files sends nothing more.
A node that holds such a copy, and is cut off from the owner, repeats it even if the owner ends the alert, as in R18.

**Tests.** `rules.TestUnloadedAlertsOutlastTheLastNodeThatRanThem` and `TestUnloadedAlertsReachANodeThatStartsLater` failed before.
`TestAnAlertThatItsLastNodeHasEndedIsNotRepeated` and `TestANodeWithAnotherBadFileTakesNoCopy` guard the other side.
