# CY4: a query node that was cut from a shard and from its peer stayed ready

**Showed.** Six stores and two query nodes. One could reach neither three of the stores nor the other query node. It stayed ready and answered 503, while the other answered 200.

**Cause.** To that node it looked as if those stores and its peer were dead, and it still reached half of the stores.

**Fix.** Each poll already says how far its sender has heard of all shards. A store's report now passes that on. A node that fails reads is unready once one that it cannot ask has heard 3.2 s more.
That the other merely runs is not enough, or both would be unready beside a shard that is lost for all.

**Test.** `query.TestQueryNodesThatAreApartLearnFromTheStoresWhoIsCutOff`.

**Cost.** A number for each query node in a report. Such a node is unready after about 4 s, and not 1.
