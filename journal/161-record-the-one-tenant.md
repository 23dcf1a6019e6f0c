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

The first request that names an accepted tenant claims the cluster, by the compare-and-swap that all settings use. That costs two entries in shard 0's log, once.
A read claims too. Otherwise, where only readers send the header, each read would have to ask shard 0 whether a write had just claimed.
So a reader with a wrong name can come first. Senders then get 503 and keep their samples until `fanout settings --single-tenant` corrects it. A name in the flag prevents that.

A request that names no tenant is still served, since Fanout's own commands send none.
