# XM1: one series' backfill or deletion expired everybody's panels

**Found by** a model that tested the limits, and at 150 million series by another (FZ1).

**How it showed.** After each backfill or deletion of one tenant's series, another tenant's 40 sealed weeks went from 100% cached to none. At full size one backfilled sample a second took the weeks' p99 from 66 ms to 2.3 s.

**Cause.** A backfill or a deletion said only which times it had changed. Late writes named their shared labels, but were merged with all earlier ones to the same 15 s. A shard that had more than 2,048 changes claimed all of time for everybody. And any deletion removed all files of the query nodes' caches.

**Fix.** Each such change names its series' tenants, jobs and metrics by hashes, and is joined with others only when the log is full. A change of an HA group's turns names its tenant. A deletion removes only the files that could select its series. [1260](1260-say-whose-series-a-change-is-of.md) has the design.

**Cost.** Up to 256 KiB of names in a shard's state, and 512 KiB of memory while it has late senders. A backfill reads the labels of each of its series once for each entry. 32-bit hashes of a deleted series' tenant, job and metric stay.

**What is still claimed too widely.** A deletion, or a backfill of several jobs, is not ruled out by `job!=` or by a regular expression that is no list. Look-ups and `info` go by tenant alone. Writes that are on time name nothing, and touch only the newest steps. So do all changes that come from, or by way of, a node of an earlier release, at whatever time.

**Tests.** `query.TestAChangeExpiresOnlyThePanelsThatCouldReadIt`, `feed.TestAFullLogStillCoversEveryChangeAndSparesOtherTenants`, `feed.TestAnImportOfDaysLeavesAnEarlierBackfillItsStamp`, `cache.TestADeletionTakesOnlyTheFilesThatMayHaveItsLabels` and `cache.TestAPanelThatIsAskedCatchesUpWithOthersChanges`.
