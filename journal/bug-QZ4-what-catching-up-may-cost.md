# QZ4: catching up has a bound for the whole cluster, and every cached read counts

**Showed.** By the code, not under load: 16 query nodes that were each not busy could take two cores of three stores. Look-ups of series and labels, and refreshes that end after their query, were not counted at all.
**Cause.** Each node had an eighth of a core, and only queries added their cost, when they ended.
**Fix.** All nodes together have at most a twelfth of a core for each store. A read adds the price of each stage as it records that (`dispatch.Read.Spend`).
**Test.** `query.TestMoreQueryNodesDoNotTakeMoreOfTheStores` and `TestLookUpsMakeANodeBusyToo`.
**Cost.** With more than two query nodes for three stores, each counts as busy sooner.
