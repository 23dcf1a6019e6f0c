# Scans and kernels

## In force

- [055](../055-run-every-operator-over-small-batches-of-rows.md) Run every operator over small batches of rows, at both ends; delete the fused scan and the memo
- [061](../061-locate-then-fetch.md) Locate all edges of a run, then fetch their values or decode between them
- [067](../067-read-few-steps-across-series.md) Read a few steps across series, and not along each
- [122](../122-read-a-run-of-steps-in-one-pass.md) Read a short run of steps in one pass over a batch
- [243](../243-lay-a-series-on-one-strip.md) Lay a series on one strip, for short steps
- [1100](../1100-pick-a-strips-values-by-octets.md) Pick a strip's values by octets, and lay strips at long steps
- [244](../244-extremes-rankings-and-info.md) Pass over long steps in vectors, keep rankings flat, and plan `info` with an offset
- [222](../222-sum-rises-in-32-bits.md) Sum a counter's rises in 32 bits, and what still stands between a scan and its roofline
- [312](../312-read-a-counters-tables-as-one.md) Read all of a counter's tables into one list, and why a scan stays far from its roofline
- [313](../313-overlap-a-readers-misses.md) Overlap a reader's misses, hide pinned samples in the batch, and read ahead of a scan
- [372](../372-read-tables-ahead-too.md) Read directories, entries and checksums ahead, as data is
- [373](../373-remember-labels-and-share-selections.md) Remember where a segment has a label, and share selections between groupings
- [376](../376-decode-buckets-with-avx2.md) Decode the buckets of native histograms with AVX2, and go on reading a series whole
- [028](../028-avx2-twins.md) Give the sweep and the extrapolation AVX2 twins
- [060](../060-fold-short-windows-and-slide-long-ones.md) Fold short windows eight at once, and slide long ones from a pivot
- [063](../063-slide-only-where-nothing-magnifies.md) Slide a long window only where no operator above it can magnify the error
- [065](../065-leave-rare-histogram-windows-to-prometheus.md) Give native histograms kernels for the windows that raise nothing, and leave the rest to Prometheus's functions
- [066](../066-add-a-span-as-a-row.md) Keep the buckets of a sum side by side, and add a span as a row of floats
- [125](../125-read-levels-and-mend-plain-go.md) Read a series that seldom changes as levels, and give plain Go better algorithms
- [120](../120-keep-selections-as-compact-records.md) Keep selections as compact records, and price a small scan from one series
- [074](../074-share-a-pass-only-for-equal-rows.md) Share a pass only among scans that make the same rows
- [057](../057-add-a-worker-only-if-it-is-worth-its-partial.md) Add a worker only if it is worth its partial, and let a store's heap grow between collections
- [298](../298-touch-less-memory-in-a-visit.md) Touch less memory in a visit to a shard
- [952](../952-answer-a-look-up-by-examples.md) Answer a look-up by examples, and keep the censuses
- [231](../231-price-look-ups-by-their-kind.md) Price look-ups by their kind, and count a tally by numbers

## Replaced, wholly or in the main

- [011](../011-fused-kernels-and-a-memo.md) Fuse scan, function and aggregate, and remember the newest steps of each series

## Measurements, audits and attempts

- [921](../921-what-the-newest-steps-still-cost.md) What the newest steps still cost
- [953](../953-why-wide-scans-were-not-halved.md) Why the aged flagship was not halved
- [377](../377-the-aims-for-uncached-queries.md) Where the aims for uncached queries and for bytes stand
- [375](../375-the-floor-of-a-small-query.md) Leave the smallest queries behind one process's, since their messages alone cost more
- [330](../330-find-what-slows-a-new-week-on-machines.md) On machines, scans wait for cores and not for the disk
- [232](../232-what-a-call-costs.md) What a call costs a store, and two things that it need not do
