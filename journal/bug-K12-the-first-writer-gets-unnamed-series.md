# K12: under a bare `--single-tenant`, the first writer got the series that had no tenant

**Found by** the model that wrote [192](192-show-no-tenant-series-of-unknown-owner.md), which left it open.

**Showed.** A stray sender with any tenant's header became the owner of all that was stored, and the rightful tenant was refused from then on.
[342](342-remember-that-a-cluster-has-had-tenants.md) guarded only clusters that had run with `--tenants`, and only once a change in the background had succeeded.

**Cause.** A write was taken for proof of ownership.

**Fix.** From cluster version 3, a write claims only a cluster that has no series and no stored rule groups. Otherwise the sender gets 503, with the command that names the owner.
That needs no record of `--tenants`. A cluster whose senders name a tenant has recorded it before it reaches version 3, so no upgrade stops a sender.

**Test.** `e2e.TestNoWriterIsGivenWhatIsStoredUnderNoName`.

**Cost.** A new cluster whose rule files record a series before the first write needs `--single-tenant=NAME`.
