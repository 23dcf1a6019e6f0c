# Try to cross between tenants, and check a tenant before it inherits

## Problem

Tenants had been tested only by their author. A second reader used local clusters as a client, and looked for one tenant's names, values and counts in what another is told.

## What held

| Try | Result |
| --- | --- |
| Every route, `/metrics` and four paths under `/prometheus`, with a bound password and a forgotten one, naming its own tenant, another, both or none | no other tenant's name or count in a reply; otherwise 400, 401 or 403 |
| `__tenant_id__` and `__fanout_tenant__` in remote write, backfill, OTLP, HA series, matchers, remote read, `label_replace`, and the labels of rules | the first stays its writer's own label, also at Alertmanager; no series with the second is stored |
| One name for the HA groups, namespaces and rule groups of three tenants | kept apart |
| 25 odd names, such as `.*`, `=a` and `a\|\|b`, and headers that disagree | taken literally, or refused |
| 12,000 queries by six scopes through two nodes on 12 shards: cold, warm, and after a restart with cache files | all right. One node's counters show 8,398 skipped shards and 686 fragments with shared rows |

A wrong guess: the first two runs of the last row had 8 and 6 shards, and so never took a census, which needs 12.

## What did not

`fanout settings --single-tenant a` refuses a tenant that has series under its own name. But a node's flag records the tenant too, and had no such check.
Run with `--tenants`, then with `--single-tenant=a`, as the refusal of a header advises: `a` read the series of `anonymous`, and its first write made that last.
With `--tenants` again, `a` had lost sight of its own samples, and `anonymous` of all.

| Option | Verdict |
| --- | --- |
| Check only before the claim | reads would still show the other's series |
| Check at every request until a tenant is recorded | a cluster whose senders name no tenant would pay a strong read for each query, for ever |
| Check before the claim, and once for a reader | chosen. That first read needs a quorum of every shard |

Only the last was built. The flag and the setting now share one check, which also covers rule groups: those would have gone on running where the API could not list them.

## `absent` for an empty tenant

The comparison with Prometheus skipped this. Prometheus's index sorts a selector's matchers in place, and `absent` then reads its labels from them. With no sample in the window no index is asked,
so Prometheus gives two answers to `absent(x{job!="b", job="a"})`, depending on unrelated series. Fanout always gives that of a Prometheus with data, which does not change with how a query is cut.
The test now gives the empty tenant's Prometheus two samples that no query reaches, and skips nothing.

## Other programs' input

Blocks in Thanos's layout (two regions, two replicas, a hole, a deletion mark) and in Mimir's (two tenants, three ingesters) imported to the right rates.
The least rate of the Thanos series was 8.7% low, which is what Prometheus's extrapolation makes of the 41 s between two replicas' scrapes at the hole's edge.
Of 50 durations, amounts, URLs, times and places, none was seen to be misread. For the two times that were accepted, the value was not checked.
