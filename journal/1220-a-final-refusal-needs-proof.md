# 1220: a final refusal needs proof

**Problem.** Prometheus drops a batch that gets 400 or 413, and vmagent sends a 413 again for ever. `refuseBody` listed the errors that get 503, and gave 400 to all others. So each new kind of error was a loss until somebody listed it. [XS1](bug-XS1-a-handed-off-write-gets-400.md) was a timeout.

| Option | Result |
| --- | --- |
| Add the timeout to the list | Mends XS1, and the next kind is lost again. Not tried |
| 400 for `failure.BadData` | Stores give that kind to a batch that they cannot read, which says nothing of the sender's body. Not tried |
| 400 and 413 only for three errors of the write path's own | Chosen |

**Choice.** `ingest.refuse` is the one place that chooses a status. It knows `decode.Malformed`, `decode.ErrTooLarge` and `refusedSamples`, and gives 503 to all else. None of them survives a call between nodes.
The cost: a fault of the body that nobody has marked would be sent again for ever. The tests of bad bodies expect 400, and so catch that.

## What proves each

| Status | For | Proof, and who holds it |
| --- | --- | --- |
| 400, whole body | not snappy, gzip or zstd | The decompressor has failed, and its source has not. `otlp.source` keeps the connection's error apart |
| | not protobuf or JSON, the other version of remote write, nested too deeply | The parser, on a message that is whole in memory |
| 413 | over 64 MiB, or 256 MiB spelled out | The bytes, as counted or as `Content-Length` says |
| | over 65,535 HA senders, or pulses beyond their bundles | The request, as counted. No default batch comes near |
| | more memory than the node has for requests | The request's own account (`decode.Reserve`, `request.limit`). What other requests hold gives 503 |
| 400, some samples | any of the rows below | Every other part of the request has a receipt. One that has none makes it a 503 |
| | a bad label, histogram or OTLP point | The decoder, by that series alone |
| | sealed, too new, expired, deleted, in conflict, merged by relabelling, a sender too many for its group | The shard's `Apply`, in a committed entry. A stored sample is never refused |
| | a shard's limit on series | The same. A series that could begin in another window is turned back instead, until its job has all stores. For any other, the leader first [counts all shards](1221-stretch-a-limit-by-what-windows-have-added.md) |
| | a tenant's limit on series | A strong count of the tenant's series, and then its shard's word, after a read index and by the same row, that it lacks this one |
| | another sender's time, before cluster version 4 | The deciding shard's ruling |
| 400, from a helper | | Its `Fanout-Refused` header. Without one, the first node reads the body itself, since 0.3.0 and 8d057ec8 blame it for their own timeout |
| 400, 401, 403, 415 | the tenant's header, a password, `Content-Type` | The request's headers |

The two rows on limits did not hold with windows: see [XR2](bug-XR2-a-tenants-limit-refuses-active-series.md), [XR3](bug-XR3-without-shard-0-a-limit-gives-400.md) and [XR4](bug-XR4-a-limit-refuses-a-narrow-job.md). HA senders had two more causes of 413, which proved nothing: see [XN1](bug-XN1-many-ha-senders-get-413.md).

## How it is checked

`witness.Growth` has jobs grow past their limits through three query nodes, while shard 0 is paused. Its judge justifies each refusal by the record alone, and looks for each acknowledged exemplar.
On 7e807655 it failed in 2 runs of 2, each with about 2,000 exemplars lost and 1,552 samples refused without cause. The examples that it printed were of XR1 and XR4. Only the tests on the fake clock are known to hit XR2 and XR3.
