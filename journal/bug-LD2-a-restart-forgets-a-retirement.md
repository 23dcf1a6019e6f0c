# LD2: A restart after a group's removal left its series and ALERTS live

Found by a model that read the code of retirements.

- **How it showed:** A group was removed, and its node stopped within two intervals. Its series and `ALERTS` got no stale marker, so queries showed them for the whole lookback. So did a removal while no node ran.
- **Cause:** What a retirement had yet to end was only in memory.
- **Fix:** A rule's mark now ends after its series, so a mark that has not ended, and whose rule no node has, shows what is left over. Nodes look for those when the nodes or their groups change, and when they take a group. A roll of tenants says where to look.
- **What failed:** The first version read a leftover's series after the wait, and so took the samples of a successor that is due at the same times for its own. `TestAGroupThatIsRenamedBeforeAStopMakesUpForIt` caught the marker in mid-series.
- **Not chosen:** A record written at the removal misses a removal while the owner is down.
- **Cost:** One strong read for each tenant and node after such a change, one for each takeover, and one hidden series for each tenant.
- **What is left:** A node that has no `--rule-files`, in a cluster that never had a group by the API, does not look.
- **Test:** `TestSeriesOfRulesThatAreGoneEndThoughTheirNodeStops`, `e2e.TestATenantsLastGroupEndsThoughTheNodesRestart`.
