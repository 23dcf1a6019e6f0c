# Shard by a hash of the labels, without the name

## Problem

Where a series lives decides which operators can run beside it, and how evenly a query's work falls. It cannot be changed
later without rewriting every block, so it was settled first, by reasoning; only the balance was measured.

## Options

| The hash is of | Runs on one shard | Balance | |
| --- | --- | --- | --- |
| All labels | per-series functions only | even | `a / b` and `histogram_quantile` over buckets would move every series |
| **All but `__name__`, `le`, `__type__` and `__unit__`** | also default matching, and a histogram's buckets | 300,000 series on 30 shards are within 5% (`TestShardsAreEven`) | chosen |
| `job`, or another label that queries filter by | whole dashboards of one job | the largest of `standin`'s 600 jobs has 14% of the series | not tried |
| The metric's name | every aggregation | one shard has all of the flagship | not tried |

## Choice

The second. The hash is a sum over label pairs, so ingest can take labels in any order, and hash only those that differ from the
previous series'. Stores form triples that hold the same three shards, which lets a query reach 300 shards with 100 calls.

## What it costs

Every query asks every shard, even for a job of 3,000 series, which leaves about ten on each. That fixed cost, and not
scanning, turned out to be the first limit on the main benchmark ([020](020-bottlenecks-in-order.md)). A placement that keeps a
small job on a few shards, and spreads a large one, would remove most of it. That is what would reopen this.

## Wrong guesses

We expected a small fragment to cost a store about 30 µs. With 300 processes on 32 cores it cost 500, nearly all of it in waking
up with cold caches.
