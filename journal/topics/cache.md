# The cache

## In force

- [016](../016-cache-steps-until-a-write-touches-them.md) Cache steps until a write touches them
- [109](../109-let-a-computation-outlive-its-clients.md) Let a computation outlive its clients, and a late sample take 20 s to show
- [085](../085-keep-the-cache-on-disk-with-its-timestamps.md) Keep the cache on disk with its timestamps, and let the feed judge it
- [950](../950-keep-the-cache-across-builds.md) Keep the cache across builds, and test what a release says it has changed
- [1020](../1020-what-a-request-costs-a-query-node.md) What a request costs a query node, and no shared rows for a window
- [086](../086-ask-the-owner-for-gaps.md) Ask a query's owner for the missing steps only, and stop widening gaps
- [087](../087-bound-a-sliding-look-up.md) Answer a sliding look-up from two rounded windows that agree
- [123](../123-read-only-the-late-series-again.md) Name a late sender's labels in the feed, and read only its series again
- [124](../124-compute-no-step-twice.md) Compute no step twice, and a popular panel's next step a second early
- [365](../365-renew-standing-panels.md) Renew standing panels before anybody asks
- [214](../214-share-rows-in-a-crowd.md) Share the rows of a small selection among a crowd's queries
- [215](../215-bridge-gaps-and-keep-ranges.md) Bridge the gaps of small panels, and keep costly ranges through a pan
- [291](../291-share-subtotals-and-give-a-crowd-one-owner.md) Share exact subtotals, and give a crowd's rows one owner
- [027](../027-keep-what-is-settled.md) Keep the partial of the series that are not late, and send a large fragment once
- [030](../030-let-a-late-gap-repeat.md) Let a late sender's gap repeat, and give each stretch of steps its own basis
- [208](../208-compress-points-by-packing-nibbles.md) Spell floats by one exact multiplication, and compress points by packing nibbles
- [018](../018-huffman-only-responses.md) Write JSON from dense rows, and compress it with Huffman codes alone
- [1260](../1260-say-whose-series-a-change-is-of.md) Say whose series a change is of

## Measurements, audits and attempts

- [213](../213-count-fragments-by-cause.md) Count fragments by their cause before sharing any
- [922](../922-what-still-pays-with-windows.md) What still pays with windows

## What the bugs taught

- [Keeping cached and fresh parts of an answer consistent](../essay-cache.md)
