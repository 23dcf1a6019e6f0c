# XA5: Alerts use up the keys of placement (partly fixed)

- **Found by** a model that tested rules.
- **Showed.** 5,100 pending rules under five file names took all 25,000 keys of a tenant, and the first real job got no window.
- **Cause.** The hidden state of each rule had a `job` of its own, so that the limits on series would stop one rule's storm. Placement gives each job a key for good.
- **Fix.** From cluster version 5 that label is `__job__`. The limits take it for the job of such a series, and placement goes by the plain hash.
- **Costs.** At `fanout upgrade --finish`, each alert's state becomes a new series, and the old one goes idle.
- **What remains.** Keys that were taken before then stay taken, and a tenant that has run out gets no new windows. Nothing is lost, and no answer is wrong: its new jobs are spread over all stores.
  This was not attempted. A row has only hashes, so the table cannot tell a rule's from a job's. And query nodes rely on a closed tenant never getting another row, so to reopen one needs a new step in the protocol of placement.
- **Tests.** `TestTheStateOfRulesHasNoJob`, `TestAStormLeavesRoomForOtherRulesThoughTheirStateHasNoJob`, and for the rest `TestKnownATenantGetsBackTheKeysOfItsRules`.
