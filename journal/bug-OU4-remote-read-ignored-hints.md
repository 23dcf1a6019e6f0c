# OU4: Remote read ignored its hints

- **Found by** a model that tested what Fanout assumes of other programs.
- **How it showed.** A Prometheus that read from Fanout was asked `sum(orders) / sum(orders offset 1w)`. Fanout read the whole week for each selector, and refused for want of memory.
- **Cause.** Prometheus sends its whole query's range as the start and the end, and each selector's own range as a hint. `readLookup` never looked at the hints.
- **Fix.** A hint's bounds narrow the range, unless they are zero. They never widen it, since a client without `read_recent` cuts only the range short at its own oldest sample.
  The hint `series` gets labels without samples, unless chunks are asked for. The first known type of reply is chosen, and a request that accepts none gets 400.
- **Cost.** None.
- **Tests.** `TestHintsNarrowARemoteRead` and `TestARemoteReadSkipsTypesOfReplyThatAreUnknown` in `internal/api`.
