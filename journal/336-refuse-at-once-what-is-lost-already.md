# Refuse at once a read whose shard is lost already

This follows [253](253-notice-a-loss-in-time-on-a-busy-node.md).

## Problem, and how we knew

The fault `three-down` failed in two of three runs of CI, with a 503 after 2.0 to 2.3 s. In its record, both query nodes began to refuse 1.3 s after the pause, as they should. They then took 0.75 s to end the hundred reads that had piled up.

Those reads waited for admission. Each that was let go waited for a batch, asked a store that had been given up, and learned that only at its first check, 25 ms later. It then did the same with two more stores.
So the time to the last refusal grew with the load, and the sound shards were scanned for nothing.

## Options

| Option | Flaw |
| --- | --- |
| Give a store up sooner than 1.2 s (not tried) | More false alarms, and the pile still drains slowly |
| Check at once after asking a silent store (not tried) | The batch's wait and the scans remain |
| **Fail a job before it asks anybody, if all of a shard's stores are `Lost`** | A store that has just come back no longer has those 45 ms to be heard |

## Figures

The fault with `--hold 18s` and the race detector, on three or four cores each, with the builds in turn. That is calmer than CI, and neither build failed.

| | Slowest refusal, ms |
| --- | --- |
| Before | 1,541, 1,635, 1,645, 1,719, 1,728, 1,735 |
| Failing at once | 1,291, 1,295, 1,355, 1,454, 1,568, 1,636, 1,637, 1,650, 1,687 |

What is left near 1.6 s fits a second cause. A strong read tried again until the stores' leases ran out, as it does during an election. It now stops at that error too.
Four runs on three cores of another machine then gave 1,229, 1,231, 1,357 and 1,391 ms.

One of those broke `writable`, before any fault. The wall clock leapt by 18 s, around which the checker sent two requests, and a node timed a batch across the leap at 380 ms. So the whole virtual machine had been stopped.

## Wrong guesses

We suspected the guard on hedges of [299](299-shed-a-share-of-the-calls.md). It does not apply to a silent store.
