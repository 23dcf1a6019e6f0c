# H13: a machine that woke took itself for current

**Showed.** Suspended for 40 s and then cut off, it answered without 20 of 30 samples.

**Cause.** Go's monotonic clock stands still in a suspend.

**Fix.** A store's uptime, a query node's leases and seal bounds, and the age of cached steps go by `base/monotonic`, which adds the time that the kernel says was missed. If a hypervisor stops every clock, nothing on the machine can tell. Only a quorum for each read could, against promise 4.

**Test.** `replica.TestAStoresUptimeRunsThroughASuspend`, `feed.TestNoLeaseOutlastsASuspend`.
