# YL12: an import from the standby mixes its samples into the leader's

**Found by** a model that tested leads.

**How it showed.** Some series of a large metric had their own `cluster`, which was also the server's external label. The import sent 300,000 samples that the cluster did not need, and they hid the leader's.

**Cause.** The read was divided by that label. Prometheus matches stored labels and then adds the external ones, so a half had series that the same matcher excluded in the cluster.

**Fix.** A reply with a series that fails its selector shows such a label. From then on nothing is divided by it, the cluster is read without its matchers, and such a part ends no series that it seems to lack.

**Cost.** Such a part reads more of the cluster.

**Test.** `TestWhatTheClusterHasIsFoundInAPartOfAnExternalLabel`.
