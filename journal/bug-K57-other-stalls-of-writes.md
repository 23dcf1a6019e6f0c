# K57: three rare faults stall writes for over 5 s (the longest is mended)

**Found by** the models that tested [slow leaders](essay-slow-leaders.md) and [clogged links](essay-clogged-links.md), and [the second audit](179-audit-with-a-second-judge.md).

**Showed.** 5 to 13 s if every disk is very slow only while its store leads. 5.6 s when a firewall forgets the links. 5.8 s beside three pauses in a row.

**Cause.** In the first, about four changes of leader pass before the stores learn that the lead is the burden.

**What failed.** A leader that has been held up ever since it took the lead can blame the lead at once, and keep it. These are the longest stalls in the first case, over five seeds:

| A sync in the lead | 400 ms | 700 ms |
| --- | --- | --- |
| As it is | 3.9 to 5.3 s | 8.1 to 13.1 s |
| Such a leader does not step down for being held up | 2.8 to 4.8 s | 4.3 to 5.6 s |
| Nor does it hand over for its slow disk | 1.7 s | 2.9 s |

The last mends this case, but eight other tests failed, among them `TestLeadersThatStutterInTurnEachGiveWay` and `TestALeaderWithASlowDiskGivesWayUntilItIsMended`.
A store that falls sick as it takes the lead sees the same as one that the lead slows. Only trying another leader tells them apart, and that is the stall. One sick store is the likelier fault, so the rules stay.
Nothing new was tried for the other two cases, which are under a second over.

**Fix.** [852](852-acknowledge-before-the-next-sync.md) makes each of those changes of leader short, and has each leader acknowledge writes before it gives way. The first case now stalls for 2.4 to 3.1 s. The other two were not run again.

**Test.** `replica.TestDisksThatAreVerySlowOnlyInTheLeadStallNoWrite`. `ingest.TestKnownAFirewallThatForgetsTheLinksStallsNoWrite` has the second case, and is expected to fail: a link is dialled anew only after 5 s of silence. The third has none.
