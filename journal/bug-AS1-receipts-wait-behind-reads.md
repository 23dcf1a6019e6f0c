# AS1: writes wait behind the replies to reads on a full network

**Showed.** In [AT1](bug-AT1-all-links-clogged.md)'s case, the slowest write of a run took 3 to 9 s, and one write got 503 in four runs of eleven (P34). It is the same when no link ever counts as clogged.

**Cause.** A query node had one connection to each store, so a receipt waited behind every reply that was sent before it. To go [by way of a follower](bug-AV1-a-clogged-link-held-writes.md) helps only if that link has no backlog.

**Fix.** Writes have a second link to each store, with its own health (`transport.Peers.Apart`). That alone left a tenth of them failing: see [AM1](bug-AM1-late-polls-deposed-leaders.md).
With both, at 1 MB/s for each query node and 12 or 24 clients, no write failed in three runs, half took about 0.05 s, and the slowest 0.6 s. Before, 1 to 91 of 200 failed, and half took over 1 to 7 s.

**Test.** `ingest.TestAReceiptDoesNotWaitBehindRepliesToReads`. AV1's test now puts its backlog on the link of writes.

**Cost.** One more connection from a query node to each store that it writes to, with a ping every 2.5 s. A leader's silence is found out by the write itself, up to 0.4 s later. On that full network, 65 panels were answered in place of 67, in the mean of six runs.
