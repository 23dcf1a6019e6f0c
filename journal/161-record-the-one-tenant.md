# The cluster records its one tenant

## Problem, and how we knew

With `--single-tenant`, tenants `a` and `b` both wrote to `f3fbc21`, and `b` read both. The flag was a switch, and its users have it in their command lines with no name.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| The flag must have a name | Every such node fails to start after the upgrade. Two nodes with different names still mix |
| Each node remembers the first name | Two nodes, or one after a restart, can choose differently |
| The first name goes into the cluster's settings | Chosen. Old command lines work, and no flags can mix two tenants |

## Choice

The first write that names an accepted tenant claims the cluster, by the compare-and-swap that all settings use. That costs two entries in shard 0's log, once.
At first a read claimed too, so that no later read had to ask. But one stray reader then locked all senders out.
Now a read claims nothing. While a cluster has no tenant and the flag has no name, each read that names one asks shard 0 whether a write has just claimed.

A request that names no tenant is still served, since Fanout's own commands send none.

[192](192-show-no-tenant-series-of-unknown-owner.md) closes the time before the first write.
