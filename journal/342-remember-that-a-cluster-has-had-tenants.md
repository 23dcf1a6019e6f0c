# Remember that a cluster has run with tenants

This adds to [192](192-show-no-tenant-series-of-unknown-owner.md) and [323](323-try-to-cross-between-tenants.md).

## Problem, and how we knew

With a bare `--single-tenant`, the first tenant that writes gets the series that are stored under no name. Entry 323 refused a tenant that has series or rule groups of its own.
A newcomer has neither. So in a cluster that had run with `--tenants`, one node with the old flag gave it the series of `anonymous`, for good.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Let no write claim a cluster that has series | It stops the senders of every cluster of 0.1.0 that has the flag |
| Look for any series with a tenant's label | It misses a cluster in which only `anonymous` has written |
| **A setting that the first write under `--tenants` sets** | One change of the settings in a cluster's life |

## Choice

Once `HasTenants` is set, a bare `--single-tenant` accepts only the tenant that already owns those series. The operator can still give them away by name.
The setting is changed in the background, so that no write waits for shard 0, and each later write tries again. A cluster whose nodes all stop before that has ever succeeded is not protected.
`TestSwitchingTenantsOffGivesNoTenantAnothersSeries` has the case.
