# XR1: with windows, acknowledged exemplars are dropped

- **Found by** a model that checked a record of requests, and as XW6 by one that tested windows.
- **Showed.** A job had had two windows, and an exemplar came in a later request than its sample. A Prometheus behind a balancer lost 56 of 60, all with 204.
- **Cause.** A digest goes to a shard by a guess. Only a sample made the shard say that it lacks the series, and an exemplar was dropped in silence. The same befell one that was committed before the part with its series' first sample.
- **Fix.** The receipt names such exemplars, in a field that earlier releases ignore. Once the request's samples are done, the query node has their series vouched for ([XR2](bug-XR2-a-tenants-limit-refuses-active-series.md)), and sends them on. Only one whose series no shard has is dropped, and the reply's header no longer counts it as written. A request also gets 503 now if other requests held the memory for one of its exemplars.
- **Cost.** Nothing while guesses are right. A stray takes a search, a read index and another entry, and gets 503 while one of its job's shards has no leader.
- **Test.** `TestAnExemplarFindsItsSeriesInAnyWindow`, by an old row and by a wrong hint.
