# RD6: a backlog passed a tenant's limit on series

**Found by** a model that checked a record of requests against the promises.

**Showed.** After an outage longer than the late window, all 500 new series of a backlog were taken under a limit of 10.

**Cause.** Counts began no earlier than the late window, as a stand-in for the seal. But the seal waits in an outage.

**Fix.** They go by the seal that the stores report.

**Test.** `tenancy.TestABacklogKeepsToALimitOnSeries`.
