# RX8: a pause leaves no hole

**Showed.** A node that stood still for 40 s left evaluations out, if no other node had made one meanwhile and the cluster had seen no outage.

**Cause.** Only a takeover or a wait let a group catch up. Otherwise it counted as too slow.

**Fix.** So does a pause.

**Test.** `rules.TestAPauseLeavesNoHole`.
