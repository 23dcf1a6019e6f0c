# BV7: whoever has a node's key can take another past its memory limit

**Showed.** With a query node's key, 100 calls of 2 MiB each, sent without waiting, took a store of 128 MiB to 171 MiB. A stranger cannot: it gets no link.

**Cause.** A body of up to 2 MiB was not reserved, so that a batch of writes never waits for memory that queries hold. A link may have 8,192 calls, and a peer any number of links.

**Fix.** The bodies of over 4 KiB count towards a share for each method: an eighth of the pool's size beside the pool, and then up to half of the pool. Beyond that a call is refused as busy.
Nothing waits, no method can use up another's own part, and Raft's messages do not count.

On a real store of 128 MiB, 100 such calls at a time for 5 s then peaked at 81 MiB of anonymous memory, and 900 of nine methods on nine links at 110 MiB. Writes went on.

**Cost.** When more batches are in flight to a store than its own part holds, and its pool is full too, a batch is refused and sent again.

**Open.** Smaller calls, their goroutines and links are not counted, and a flood of several methods gets the own part of each. That was not tried: a refusal would also hit seals, the feed, and a replica that reconnects.
Such a key can already read and write all samples, and shorten retention.

**Test.** `transport.TestAPeersSmallerCallsAreBoundedTogether`, and `TestKnownAPeersSmallestCallsAreBoundedTogether` for the rest.
