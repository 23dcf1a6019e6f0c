# A misconfigured sender gets 503 where its protocol allows, and is counted

## Problem, and how we knew

A Prometheus that kept Mimir's path or `X-Scope-OrgID` got 404 or 400 from `f3fbc21`, and dropped all 4,413 of its samples. Fanout's count of refused samples stayed 0,
because those requests never reached the decoder. `extra_label`, with which VictoriaMetrics's proxies keep teams apart, was ignored.

## Options

| Option | Result |
| --- | --- |
| Redirect other servers' paths (not tried) | A redirect costs every request a round trip, and an absolute one loses a prefix that a proxy has removed |
| 503 for every fault of configuration (not tried) | Remote write 2.0 prescribes 415, and vmagent needs it to fall back from zstd. A client that waits for a challenge needs the 401 |
| A wrapper that rewrites error replies by their status (not tried) | One place, but it cannot tell a tenant's 400 from a sample's |
| Each check names its reason to `ingest/turnaway` | Chosen |
| Apply `extra_label` as a filter (not tried) | It would have to reach selectors, `info()`, metadata, rules and every cache key, and one missed place is a leak |

## Choice

The paths of Mimir, Cortex and Thanos are served. A wrong path, tenant or parameter gets 503. A wrong password, permission, content type or batch size keeps its 4xx, on which Prometheus
still drops samples. All seven are counted and logged. These 503s do not hold the seal, since any client could then stop it. Filters of other servers are refused.

## What failed

Go's mux redirects a path with a doubled slash, and the redirect lost the route prefix. Paths are now cleaned before routing. A prefix is removed only if the whole path has no route,
so an external URL that ends in `/metrics` does not hide the node's metrics.
