# TN13: a hidden metric passed a tenant's limit

**Found by** a model that tested tenants.

**Showed.** Under a limit of 100, a tenant stored and read 5,000 series named `__fanout_imported_tenant__`.

**Cause.** Counts leave out that name, as every selector does, but any sender could write it.

**Fix.** Only a backfill may, which needs an admin and is exempt from the limit anyway. So no sender can forge an import's claim on a cluster either. The other hidden metric was reserved already.

**Test.** `e2e.TestNoSenderMayUseTheNameOfImportsRecords`.
