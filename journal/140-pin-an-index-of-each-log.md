# Pin an index of each shard's log, and undo what came later

## Problem, and how we knew

A query reads a shard several times, and writes land in between. On `small` with a late sender and no fault, 8 to 16% of ratios at the present had sides of different ages
at 100 to 150 queries a second. The [earlier mend](bug-Q9-parts-of-one-age.md) evaluated such a query up to four times, and was off on a busy node and for rules.

## Options

| Option | Result |
| --- | --- |
| Keep the four tries | Wrong whenever the cluster is in use |
| A version beside each sample | Not tried. It does not fit a head's slot, and would vanish at a flush |
| One commit stamp for all shards | Not tried. It makes the cache's check trivial, but one stalled shard would hide a backfill on all others |
| The first fragment chooses the pin | Not tried. The sides of a ratio run at once, so one would have to wait a round trip |
| **One index of each shard from the feed, and an undo list** | Chosen |

## Choice

[The architecture](../docs/internals/architecture.md#pins) describes it. Each figure is from three runs in turn with release 0.1.0, on three cores of a machine whose other cores were overloaded.
The benchmarks are therefore noisy.

| | 0.1.0 | Pinned |
| --- | --- | --- |
| An append, ns (`BenchmarkWrite`) | 165, 231, 241 | 292, 304, 251 |
| A series' newest five minutes, ns, without a pin (`BenchmarkNewest`) | 175, 189, 188 | 191, 199, 328 |
| The same at a pin of no age (`BenchmarkPinned`; later, on shared cores) | | 236, 370, 346 |
| At a pin 0.5 s old, in the same runs | | 281, 383, 260 |
| 3 s old | | 298, 396, 289 |
| 15 s old | | 536, 404, 475 |
| `week`: all stores, thousandths of a core | 441, 440, 480 | 450, 439, 492 |
| `week`: both query nodes, likewise | 376, 400, 383 | 359, 388, 373 |
| `week`: p99 of dashboards, ms | 93, 75, 90 | 77, 71, 100 |
| `week`: peak memory of the six stores, MiB | 492, 486, 492 | 493, 491, 488 |
| `week`: shards asked again after a refusal, of about 42,000 | 2, 11, 12 | 2, 7, 8 |

`week` was `fanout-lab load --mix week --rate 100 --rule-rate 50 --fault none --late-region --warm-up 30s --duration 40s` on `small`, with seeds 1 to 3.
Its pinned build, `7f7005e`, also has this release's other changes up to then. No query began again, and all 78 answers that were checked were right.

On three stores of 256 MiB that took 220,000 samples a second, one for each series in a request, 313 uncached ratios over those series were all 1. The longest took 17 s.
One began again, and none failed. A query that outlasts the undo list on each of four tries would get 503. Should that show in use, merge the records of a series that no pin in use divides.

Other costs: a busy node shows a write only after its next poll. Only rules that share a round of read indexes can be fused, so they now gather before that round, and then wait 20 ms more.

Smaller choices:

- **The cache needs no order among pins.** A value equals what a pin would give if no change since the older of their two safe times touches it. The changes must come from the node's newest view,
  since a later query may have computed the value. A value from another node must wait until the feed has passed all that it may hold.
  `TestAStepBesideAnotherIsJustWhatTheReadersPinGives` fails without any one of these three.
- **New series stay selectable.** All their samples are hidden, and an empty series changes no answer. So scans at different pins keep their shared selections and their shared pass.
- **A pin is lost lazily.** A read fails only if it reaches a dropped record of its own series, and the dropped pages overlap its window.
- **A call stays hand-coded,** since it is encoded once for each store and fragment. It now carries the histories of its own shards only, where it had 4 bytes for every shard of the cluster.

## What failed

- The fault checker's first ratios did not catch a cache that served one side stale. Both sides were always cached together, so they were equally stale.
  Half of its ratios now share one side and have a new other side.
- It caught stores that ignore the pin in only one run of two. On so little data, a query's fragments are about a millisecond apart. The planted build now staggers them.
  The two flaws then broke the rule 3 and 15 times, in one run each.
- One of its ratios had a subquery by 500 ms whatever the query's step. Over three days that is half a million steps, which timed out beside a flood. The subquery now has the query's own step.

## Wrong guesses

- We expected the nearest replica to be short of a quorum's index often enough to add calls. Under `week` it added none. Under the flood above, 2 to 5% of shards were asked twice.
- A prototype's append took 35 ns more. Here it was 10 to 127 ns more, which is at most 0.7% of a core at 56,000 samples a second.
