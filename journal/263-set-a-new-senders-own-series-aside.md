# Set a new HA sender's own series aside until it shows what it is

This adds to [181](181-tell-ha-senders-apart-by-their-series.md), and ends the bug IY1 that [250](250-audit-the-faster-paths.md) found.

## Problem, and how we knew

A healthy new standby sends `x` and `state{v="b"}`, and its `up` only after the reply. The elected sender has `x` and `state{v="a"}`.
`count(state)` was 2 for 23 s on a real cluster, and for 165 s in the test's story. An unrelated sender that shares one series begins with the same bytes, and must lose nothing.
181 had given an existing test an earlier `up`, which hid this. That test has its old input again, as `TestAVersionBeforeAStandbysFirstUpCountsOnce`.

## Options

Only the last was built.

| Option | Flaw |
| --- | --- |
| Hold the request, or answer 503, until the `up` comes | A sender with one queue sends nothing more until it is answered |
| Store it, and write stale markers once the sender proves a standby | The sample stays, so ranges and its own millisecond still count twice. So does every query before the markers |
| Drop it | An unrelated sender loses a scrape |
| Answer 202, and keep the samples on the query node | They die with that node |
| **Answer 202, and keep them in the deciding shard's state** | One more call and log entry at first contact. An unrelated sender that shares a series has its first samples shown up to three scrapes later |

## Choice

The deciding shard asks for the samples that no rival has, as it asks for a probe, and keeps them as a *parcel*. A merge of the two targets drops it, and so does an `up` that the senders share in any target.
A later scrape, or an overdue one, releases it. It then travels as a sweep does, so it outlives query nodes and leaders.
Its series are not listed as stored until then. Otherwise the elected sender's next scrape, if it had that version too, would be dropped for a parcel that is then dropped as well.

181 rejected a 202 for samples that may be stored later. But a 204 would promise that they show at once, and a 202 acknowledges nothing.

A sender that has shared no series is stored after the hold, with a 204, as before. Else every unrelated sender would start late. So a standby whose first request has only versions, and that sends nothing else for the hold, still counts twice.
Parcels are also skipped when they are over 512 KiB, near the seal, or without room. Each of those errs towards storing. [340](340-tell-ha-senders-apart-by-their-other-targets.md) sets more aside.

## Checks

Each of these flaws fails a test in `ingest/parcels_test.go`: nothing is set aside; nothing is released; a released series is not listed as stored; another target's `up` is ignored.
