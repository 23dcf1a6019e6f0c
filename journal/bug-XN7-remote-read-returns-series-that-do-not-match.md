# XN7: remote read returns series that do not match (open)

**Found by** a model that tested clients.

**How it shows.** By remote read, `up{prometheus_replica=~".+"}` also gets imported series, which lack that label. A query does not.

**Cause.** `HALabels.Selectors` widens every matcher that needs the replica label, though Prometheus adds its external labels only by equality.

**Proposed fix, not tried for lack of time.** Widen only equality.

**Test, expected to fail.** `ingest.TestKnownARemoteReadByAPatternOfSendersIsNotWidened`.
