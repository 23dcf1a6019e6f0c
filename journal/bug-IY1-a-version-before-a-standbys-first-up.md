# IY1: a version that a new standby sends before its first `up` counts twice

**Showed.** A healthy new standby sends `x` and `state{v="b"}`, and sends its `up` only after the reply. The elected sender has `x` and `state{v="a"}`.
`count(state)` was 2 for 23 s on a real cluster, and for 165 s in the test's story. It does not show if the `up` comes on a parallel queue.

**Cause.** It is the price of [181](181-tell-ha-senders-apart-by-their-series.md). Those are also the first bytes of an unrelated sender that shares one series, and whose others must not be lost.
The request is held, but a sender with one queue then sends nothing more.

**How it was missed.** The change gave an existing test an earlier `up`. A review ran the old input, which failed.

**Open.** Untried: once the sender proves to be a standby, write stale markers at once for what it had stored alone. That would shorten the double, and not end it.

**Test.** `ingest.TestKnownAVersionBeforeAStandbysFirstUpCountsOnce`, expected to fail.
