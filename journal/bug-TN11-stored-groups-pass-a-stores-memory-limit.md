# TN11: stored rule groups took a store past its memory limit

**Found by** a model that tested tenants.

**Showed.** With 23 MiB of groups, twelve query nodes restarted together. A store of 192 MiB reached 237.

**Cause.** Each was sent all groups in one reply, for which nothing was reserved.

**Fix.** A reply is reserved until it has been sent. From cluster version 3 it has about 1 MiB of texts, since the whole may never fit a small store's pool.
A node lists the groups that it has, so pages need no cursor, and an edit between two costs only its own group.

**Test.** `store.TestAStoreSendsRuleGroupsInPages`.

**Cost.** A starting node makes one call for each MiB. Until the upgrade is finished, it waits for room for all the groups, and a store of 64 MiB has none for over 21 MiB.
