# BV7: whoever has a node's key can take another past its memory limit

**Shows.** With a query node's key, 100 calls of 2 MiB each, sent without waiting, took a store of 128 MiB to 171 MiB. A stranger cannot: it gets no link.

**Cause.** A body of up to 2 MiB is not reserved, so that a batch of writes never waits for memory that queries hold. A link may have 8,192 calls, and a peer any number of links. A real node has one batch in flight for each shard.

**Open.** It was not tried. A bound on these bodies must tell a large cluster's writes from a flood, and would also have to count links and their goroutines. Such a key can already read and write all samples, and shorten retention.

**Test.** `transport.TestKnownAPeersSmallerCallsAreBoundedTogether`.
