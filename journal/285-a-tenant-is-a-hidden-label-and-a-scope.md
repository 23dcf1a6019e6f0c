# A tenant is a hidden label in storage, and a scope everywhere else

## Problem, and how we knew

A cluster was one set of series, which stopped most teams that come from Mimir. About a dozen places keep or share work between queries, and more were being added in the same hour.
Each of them mixes tenants unless its key has the tenant. So the question was where to put the tenant so that the next such place gets it without its author knowing.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Shards or files for each tenant | 1,000 tenants on 402 shards are 402,000 heads. Ids, logs, seals and backups would all change |
| Add a matcher to the query's text | Every key gets it for free. But the label shows in `absent`, in errors and in `without`, and each path that has no text needs its own filter |
| Store `__tenant_id__`, and filter on the stores | Release 0.1.0 takes that label from any sender. Switching on would hand such series to the tenant that they name, and a read without a scope must either hide them or see everybody's |
| Store `__fanout_tenant__`, which no client can write or read, and let the store's view translate | Chosen |

## Choice

There are three gates, and no operator, kernel or planner rule knows of tenants.

| Gate | What gets the tenant from it |
| --- | --- |
| `dispatch.Read.Scatter` stamps each fragment | every stage, join, estimate and look-up |
| `samples.View` selects and shows by the fragment's scope, and adds the scope's hash to its epoch | all labels; selections, pairings and shared passes, which are keyed by epoch |
| `cache.Reader` prefixes each key, and `Plan.settings` names the scope | steps, flights, look-ups, on-time partials, shared rows and fused rules |

No scope means "all". Code that forgets sees only the series of no tenant, and a query node with `--tenants` refuses even that. A route has to say if it does not need a tenant.

The label adds nothing to a series' hash, because stores rely on a series without hashed labels being in the first shard. The cost: a series that all tenants send alike, such as `up{instance="localhost:9090"}`, lands on one shard a thousand times.

The series from before the switch have no label, and belong to the *heir*. A switch in the cluster's settings was planned, so that a node without the flag would refuse to serve. It was not needed: such a node sees only the heir's series, which is what it served before. That also lets nodes be switched one by one.

A change in the feed names the labels that its series share. If those have another tenant's label, the change spoils none of this tenant's cached steps.

## Wrong guesses

- We expected the leaks to be in caches. The two that we nearly missed were in text. The label of a late sender, taken from the feed, appears in a query's `stats`, and may be another tenant's. And the ids of running queries counted everybody's queries.
- Debian's Prometheus 2.42 accepts `headers` in `remote_write` and does not send them. The test with two real servers has a gateway for that.

## The first writer under a bare `--single-tenant`

[192](192-show-no-tenant-series-of-unknown-owner.md) left open that the first tenant which writes gets the series that were stored under no name. It stays so. The flag says that there is one tenant, and a request without the header is served all series anyway,
so nothing is disclosed. A cluster of 0.1.0 with that flag looks exactly the same, and refusing its senders or its readers would break a released use. `--tenants` has no such claim: only the operator's `fanout settings` moves those series.
