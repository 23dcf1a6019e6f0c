# BV7: whoever has a node's key can take another past its memory limit

**Showed.** With a query node's key, 100 calls of 2 MiB each, sent without waiting, took a store of 128 MiB to 171 MiB. So did small calls on many links, and calls whose replies were never read. A stranger cannot: it gets no link.

**Cause.** A call of up to 2 MiB was not reserved, nor was its goroutine or its reply. A link may have 8,192 calls, and a peer any number of links. Empty replies piled up without end.

**Fix.** See `transport/quota.go`.

- A peer keeps its four newest links: it may use two ([AS1](essay-clogged-links.md#a-second-link-for-writes)). The peaks below were measured when it kept two.
- Each call counts for 12 KiB and its body. It takes the link's own room for that method, or else the method's own part, or else borrows from the pool. So no flood keeps out another method's polls. Beyond that it is refused as busy, by the link's reader, which so stops reading a peer that reads no replies.
- A reply of over 4 KiB is reserved by its handler, or its method runs only four calls at once on a link.
- A query node, which has no Raft, reserves large one-way messages too.

Simply not reading a link that has too many calls would hold back its pings, its Raft messages, and the cancellations that make room.

Real nodes of 128 MiB were sent up to 400,000 recorded calls of each method, on 2 and on 300 links that read nothing. They peaked at 100 MiB of anonymous memory.

**Cost.** Calls that wait on a store take from its pool once there are over 500 of one method for each 128 MiB. When the pool is full too, they are refused and sent again.

**Open.** Raft's messages are bounded only by the sender's window, so a store's key can still pass another store's limit. That was not tried: one message carries all shards that two stores share, and a bound that
drops a true one each time would stop them. Such a key can already rewrite the shards' logs (S20). With `--insecure`, anyone can claim any number of names.

**Test.** `transport.TestAPeersSmallerCallsAreBoundedTogether`, those of `quota_test.go`, and there `TestKnownRaftsMessagesAreBounded` for the rest.
