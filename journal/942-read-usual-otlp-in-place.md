# Read OTLP's usual metrics in place, and larger requests in one pass

This changes [863](863-what-each-way-in-costs.md).

## Problem, and how we knew

An OTLP point cost a query node ten times a plain sample. The library builds a struct for each attribute, and the translator sorts and copies each point's labels three times.

## Options

`BenchmarkOTLP` goes from the message to the decoder's sink, without gzip or digests. These are ns a sample, in one run on a busy core.

| Option | Sums with four attributes | Histograms of 14 buckets |
| --- | --- | --- |
| The library and the translator | 4,211 | 1,262 |
| **Read usual metrics in place, and leave the rest to them** | 887 | 397 |
| The same, but for whole requests only | Not built: one exemplar or summary would slow a collector's whole batch | |
| A translator of our own | Not built: it would have to follow every rule for collisions, exemplars and exponential histograms | |

## Choice

A *sifter* copies the message without its usual metrics, and the old path gets that copy. So the library still decides what is malformed, and the translator what `target_info` is.
Names come from Prometheus's namers. Wherever the translator would choose between two labels, the metric is not usual.
`TestUsualMetricsAreReadAsTheTranslatorWould` and `FuzzUsualMetrics` hold the reader to the translator, also on damaged messages, so a change in a later Prometheus fails them.

It costs two passes over each point, and 12 times the message is reserved for a moment. Within a resource, usual metrics now come first, which matters only if one request has two values for one sample.

## Large requests

A request that took over 4 MiB was first counted and then decoded again. The bound is now a sixteenth of what a request may take, at most 16 MiB.
For 16,000 series at once, `BenchmarkSenders` took 651, 661 and 666 ns a sample, against 1,357, 1,869 and 1,611. Small requests took 411, 439 and 441, against 403, 423 and 436, in turn.

## Not mended

- **Native histograms.** In a quick backlog, one of 30 buckets took three stores 35 µs. Merges were 37% of that and flushes 16%, since both decode and encode every row. That needs runs that can be joined as they are.
- **The import** took 476 ns a sample: 148 in the importer, 121 on the query node and 208 on the stores. Requests of 2 and 4 MiB took 495 and 437, in one run each, so they stay at 1 MiB.
  A body of chunks would save about a fifth (est.). Ten times 0.3.0's rate leaves 180 ns in all, and needs blocks that are written outside the log.

## Wrong guesses

The first reader expected an attribute's key before its value, and gained nothing: the Collector's library writes them the other way round. Every answer was still right, so the test also counts the metrics that were usual.
