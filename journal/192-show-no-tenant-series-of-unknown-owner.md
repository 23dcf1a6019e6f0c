# Show no tenant the series of an unknown owner

This changes [161](161-record-the-one-tenant.md).

## Problem, and how we knew

With a bare `--single-tenant`, any tenant could read until one wrote. Entry 161 took such a cluster to be empty. It is not after an upgrade from 0.1.0, after an import, or if its senders name no tenant.
Writing the test showed two more leaks. Tenant `b` could claim a cluster into which `a` had been imported. And a read was checked only when it arrived, so it could see the series of a tenant that claimed the cluster just after.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| The first reader claims | A stray reader sees everything, and locks the senders out |
| The first reader claims until somebody writes | A stray reader still sees everything |
| Such a reader sees no series, as in Mimir | The rightful reader gets empty panels and no reason |
| Refuse every such read | A data source cannot be tested before the first sender is set up |
| Refuse it unless the cluster has no series | Chosen. The message names the one command that mends it |

## Choice

An import's record counts as a claim, and each read is checked again before its reply leaves. While the cluster has no tenant, each check costs two strong look-ups and a question to shard 0. Afterwards it costs none.
A cluster of 0.1.0 whose readers name a tenant, and whose senders do not, needs a step in the upgrade.

The first tenant that *writes* still gets the series that were stored under no name. To refuse it would stop the senders of every cluster of 0.1.0 that has the flag, whose operator has said that there is only one tenant. [342](342-remember-that-a-cluster-has-had-tenants.md) narrows this.
