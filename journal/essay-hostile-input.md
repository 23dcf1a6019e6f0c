# What a stranger or a broken sender could do

A query node takes requests from anyone who reaches its port, and passes their bodies to libraries that were not written for hostile input. The common mistake was to bound what we *keep* of a request, and not what reading it *costs*, or to start counting only once a request had passed some earlier step.

## Estimating what a library will allocate

We measure an OTLP message before the library decodes it, and reserve that much. The estimate is safe only if it reads the message exactly as the library does, bugs included.

- We read field 2^32+1 as unknown, and the library as field 1. One body overflowed the stack, and one of 30 KiB took 3.8 GiB (S3). Numbers over 2^29-1 are now refused.
- In JSON we counted only `{`. The library makes a struct for each element of a list, also for numbers and `null`, and reads on after an error. 42 KiB took a node of 1 GiB to 1,330 MiB (S14). Any comma or bracket is now charged as a struct, so unquoted bucket counts cost 256 bytes each, and depth is bounded.
- That bound saw only the true depth. After an error the library takes lists that lie side by side as each inside the last, and 31 KB took a node to 419 MiB (BX6). The largest such body recursed 2.6 million times. Each name of a list or map is now charged 1 KiB of stack, and a message may have 524,288.

An OTLP request with a job of 60 KB and 20,000 points took a node of 128 MiB to 133, in two tries of twenty (B22). The cause was probably garbage from the translator, which we now count. We could not repeat it, before the fix (111 MiB at most) or after (100). A node also refuses a limit under 64 MiB, at which `TestBounded` peaked at 45.

## One bad point should cost one point

The translator makes a sample of `target_info` for each 150 s between a resource's first and last points. A point without a time counts as 1970, so 24 requests of 303 bytes took a node of 1 GiB past 2 (B6), and one such point got its request a 413 and lost 100 good ones (I6).
That point is now refused by itself. Fanout chooses the times of `target_info` as Prometheus does, but leaves out a gap of over an hour, and reads no clock, so a resend has the same samples.

The translator also gives a metric up at its first bad point. One empty attribute name lost the 100 points after it, while the reply said that they were kept (I7). We now refuse and count each point that it would fail on, before it runs.

## Work that keeps nothing

A remote write 2.0 of 8 to 15 MB whose series referred in turn to two long symbols held a core for minutes, even after its sender had left (BV1). Those texts are read and dropped, so nothing charged for them. A request now counts each text as often as it reads it, and gets 413 beyond 256 MiB,
which some hundred thousand series with long help texts can reach. Decoding ends 250 ms after the sender has left, so an ordinary write is still stored.

A write that stalled before its first byte could hold 8 MiB of reused buffers, and a truncated gzip stream got 503 for ever because its error was taken for the connection's (BX2). Buffers are now taken once the body has arrived, so one over 64 KiB is read into new arrays.

## Connections

| The attack | Why it worked | Fix |
| --- | --- | --- |
| 220 connections promised a body and fell silent, and the node answered nothing (S4) | The deadline was set inside the check of passwords. `OPTIONS *` and an unknown `Expect` reach no handler at all | Every request begins with short deadlines, which a right password lifts. A stranger's connection is closed after one reply |
| 14 connections never read their redirects, and held half of the pool for good (S17) | Each handler had to set its own deadline for writing | The connection sets one for any write that has none. A stranger's reply has 5 s |
| 9,000 unfinished handshakes took a store of 256 MiB to 1,655 (S15) | The RPC server began one for every connection | At most 64 to 512 are under way, and the oldest gives way after 50 ms |
| 50 wrong passwords a second held a known user's write for 41 s (S18) | Guesses pushed right passwords out of one cache, and waited for bcrypt after their clients had left | Right and wrong passwords are remembered apart, hosts take turns at bcrypt, and a request leaves the queue after a second |

`rate_limit` now counts only requests that have passed, and answers 503, since Prometheus drops a batch on 429. A first login from a guesser's own address may need several tries.

Calls from peers are bounded too ([BV7](bug-BV7-a-peers-smaller-calls-are-not-reserved.md)), and a link's reader queues its own refusals. With 4 MiB of replies waiting for a slow link, one refusal made it stop reading, Raft's messages included, and overloaded stores of 64 MiB do refuse (BP3).
A full outbox now still takes 256 KiB of errors, which is over 2,000 refusals. A peer's read of a snapshot at a negative offset counted as the store's own fault, and is now refused as bad data (BU2).

## Checks that failed open

The library read the web config for each request, and checked nothing if it had no users. So any password passed while `cp` was rewriting the file (S2). We now check passwords ourselves, and ignore a file that is empty or invalid or has lost a protection. Turning one off so needs a restart.
A file that was cut between two whole sections before the start cannot be told from one that was meant so, but `--admins` catches that.

Go does not call `VerifyPeerCertificate` for a resumed TLS session, so a client that was struck from `client_allowed_sans` got in with its old ticket, and got a new one each time (BV3). The HTTP port now issues no tickets.
And with an authority of one's own, any certificate with the cluster's `O` had a query node's rights (BX3). A node now admits only the names of its topology, each in its role, so a new node is refused until the others have the new topology.
