# QX1: no read goes to a replica of another history

**Showed.** By reading the code. A replica that its peers had outvoted could not cover a query, but stayed last in the routes, so a hedge could read it. A query node also took steps and tasks from a peer that went by another history.
**Fix.** Routes leave out such a replica, and one whose timeline strays. A fill or a task names the histories, and a peer with others leaves the work to the node that asked.
**Test.** `scatter.TestNoRouteLeadsToAReplicaOfAnotherLog`, `feed.TestAReplicaThatWasLeftOnTheOldLogIsNotRead`.
