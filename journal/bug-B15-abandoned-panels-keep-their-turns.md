# B15: panels that were abandoned on the stores keep their turns (mended in part)

**Found by** a model that tested overloads.

**Showed.** Ten seconds after a crowd had left, a panel took 5.0 s where 4.1 are allowed. The stores went on filling the cache for about 22 s.

**Cause.** A fragment's turn on the stores is fixed when it leaves the query node. Only one whose client has gone by then runs last.

**What failed.** A running group only gave up its place in the window once nobody waited for it. The new panel took 16.0 s as before, since it then waited on the stores.
To cancel the fragment and send it again would lose its work, and a panel that takes over half of `--query-timeout` might never be cached.

**Fix.** From cluster version 3, the query node also tells the stores, which put that ticket off by 18 s.

**Open.** A store puts work off only behind its own other reads. Where stores share a machine, one that has only abandoned work takes cores from the others. And a lane puts off one group at a time, or a crowd that keeps leaving would fill the stores' memory.

**Cost.** One call to each store for each abandoned heavy read. A client that comes back for it may wait for what has passed it.

**Tests.** `overload.TestPanelsThatWereAbandonedOnTheStoresSlowNobody`, in which a panel of 8 s took 16. `TestKnownPanelsThatWereAbandonedSlowNobodyOnOtherStoresOfTheirMachine` is expected to fail.
