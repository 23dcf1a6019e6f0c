# BX3: a certificate must name a node of the topology

**Showed.** With an authority of one's own, any certificate with the cluster's `O` had a query node's rights.

**Cause.** The handshake checked the cluster, but took any role and name.

**Fix.** With credentials, a node admits only the names of its topology, each in its role.

**Test.** `TestOnlyListedNodesAreAdmitted`.

**Cost.** A new node is refused by those that do not have the new topology yet.
