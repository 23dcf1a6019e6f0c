# B15: panels that were abandoned on the stores keep their turns (open)

**Found by** a model that tested overloads.

**Showed.** Ten seconds after a crowd had left, a panel took 5.0 s where 4.1 are allowed. The stores went on filling the cache for about 22 s.

**Cause.** A fragment's turn on the stores is fixed when it leaves the query node. Only one whose client has gone by then runs last.

**Tried.** A running group gave up its place in the window once nobody waited for it. The new panel took 16.0 s as before, since it then waited on the stores.
So the stores must be told, by a message that does not exist yet. To cancel the fragment and send it again would lose its work, and a panel that takes over half of `--query-timeout` might never be cached. Neither was built.

**Test.** `overload.TestKnownPanelsThatWereAbandonedOnTheStoresSlowNobody`, in which a panel of 8 s takes 16.
