# OP7: A remote read that is cut short passes for whole

**Found by:** a model that tested the operator's tools, on release 0.2.0.

**How it showed:** Prometheus 2.42 was killed behind a proxy that spoke HTTP/1.0 to it. The import finished with 7,123 of 60,000 series.

**Cause:** A stream of chunks has no last frame, so an end between two frames looked like the end of the reply.

**Fix:** Each request has a second query, for one sample that an earlier reply had. Servers answer queries in order, so that sample's frame proves that the first query is complete. Until a sample is known, and for servers that take one query at a time, two replies must agree.

**What failed, or was rejected:** Reading everything twice doubles the load, and passes a server that always fails at the same series. Counting by the API of series needs an API that not every source has, and that lists series without samples in the range. Neither was built.

**Cost:** One more query of one sample in each read, of the source and of the cluster. Reads before the first sample is known are made twice.

**Test:** `TestAReplyThatIsCutBetweenFramesIsNeverTakenForWhole` in `internal/cli/importer`.
