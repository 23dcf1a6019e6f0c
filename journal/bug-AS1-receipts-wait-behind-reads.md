# AS1: writes wait behind the replies to reads on a full network (open)

**Showed.** In [AT1](bug-AT1-all-links-clogged.md)'s case, the slowest write of a run took 3 to 9 s, and one write got 503 in four runs of eleven (P34). It is the same when no link ever counts as clogged.

**Cause.** A query node has one connection to each store, so a receipt waits behind every reply that was sent before it. To go [by way of a follower](bug-AV1-a-clogged-link-held-writes.md) helps only if that link has no backlog.

**Fix.** None was tried, for lack of time. Writes would need connections of their own, with their own health.

**Test.** `ingest.TestKnownAReceiptDoesNotWaitBehindRepliesToReads`.
