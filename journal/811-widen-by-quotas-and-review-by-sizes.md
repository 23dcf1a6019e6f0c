# 811: Widen by quotas, and review by sizes

## Problem

A job should be on few triples, no store should have over 1.3 times the mean, and a key should have few generations, since a new series asks a shard of each. The planner learns a job's size only as it is written.

## Options

[The simulation](../internal/base/placement/planner/world_test.go) runs the real planner against series that are a fluid. Each fleet has 150 million series on 134 triples, and arrives shuffled or job by job. "Few" is 110,000 series on 32 triples.
*Mix* is the mean of the triples that a query asks, in the worst of the lab's mixes. Each figure is the worst of 3 seeds, or of 20 for "few". The commit `55c00dde` has the search, as `TestSweep`. Each row changes one number of the first.

| Policy | Fullest: shuffled; by job; few | Mix: shuffled; by job | Most generations |
| --- | --- | --- | --- |
| A sixth of the mean, widths times 3, swaps at 12% over, at least 512 series a triple | 1.15; 1.20; 1.27 | 22; 32 | 9 |
| A quarter of the mean | 1.20; 1.34; 1.27 | 20; 27 | 19 |
| An eighth | 1.11; 1.20; 1.27 | 24; 36 | 6 |
| Widths times 2 | 1.19; 1.24; 1.27 | 21; 30 | 12 |
| Times 4 | 1.15; 1.21; 1.25 | 23; 33 | 9 |
| Swaps at 8% | 1.17; 1.20; 1.36 | 23; 31 | 12 |
| At 16% | 1.17; 1.25; 1.27 | 22; 32 | 7 |
| At least 256 series | 1.17; 1.22; 1.15 | 23; 33 | 12 |
| At least 8,192 | 1.14; 1.20; 5.37 | 21; 26 | 7 |
| A first window of one triple | 1.20; 1.31; 1.25 | 22; 33 | 10 |
| A key may take half of the mean while its triples have room, with swaps at 16% (`1f2f8cfe`) | 1.29; 1.31; 1.27 | 21; 28 | 9 |
| Widening by the count of the shard that asks; worst of 12 seeds (`69f79b24`) | 1.17; 1.23; 1.19 | 22; 37 | 12 |
| **Chosen: widening by the key's real size; worst of 12 seeds** | **1.15; 1.23; 1.19** | **21; 33** | **11** |

A median job was on 2 triples in nearly every run. After 14 days of churn the chosen policy gave 1.08, a mix of 21, and 1.9 generations for a mean key.

## Choice

A sixth of the mean, widths of 2, 4, 10, 28, swaps at 15%, and at least 256 series. A quota counts a key's series of all generations on a shard.
When one is filled, shard 0 asks a replica of each shard for the key's size. It waits at most 200 ms for that, and otherwise goes by the shard that has asked.

**It misses the mix of 25 for a fleet that arrives job by job.** The first job of an empty cluster is all of its load, and must be spread. No policy reached 25 there, and each that came nearer broke the balance, which no later decision can mend.
Reviews narrow those windows: 12 days later the mix was 22.

With real hashes, from `go test ./internal/lab/seed -run XXX -bench Spread -benchtime 1x`, aged, with two days of history:

| Fullest; a median job's triples; most generations | The lab's jobs | `--kubernetes` | 1,000 tenants |
| --- | --- | --- | --- |
| `medium` on 96 stores | 1.13; 4; 6 | 1.10; 5; 10 | 1.14; 2; 4 |
| `standin` on 300 | 1.15; 2; 12 | 1.12; 2; 10 | 1.11; 2; 9 |
| `full` on 402 | 1.13; 2; 8 | 1.12; 2; 12 | 1.11; 2; 8 |

On 96 real stores, "few" came by remote write while one job grew a hundredfold and one target to 20,000 series. The fullest had 1.25 at the worst scrape, and 1.19 at the end.

**Write CPU** is even between triples, but not within one. `medium` arrived by remote write at 48 empty stores on 3 cores, once with each placement, under the policy of `69f79b24`. In the second half minute:

| Fullest over the mean | `hash` | Windows |
| --- | --- | --- |
| Series | 1.04 | 1.10 |
| Samples applied, in the whole minute | 1.05 | 1.10 |
| CPU of a triple | 1.11 | 1.17 |
| CPU of a store | 1.47 | 1.61 |

One store leads all three shards of its triple, and used 1.6 to 1.8 times the CPU of a follower. So a store misses 1.3 under either placement. In the first half minute, while all series were new, windows cost the stores 18% more CPU, and in the second 14% less.

## What failed

- **A swapped-in triple took the whole quota.** The quota was what the crowded triple had plus the grant, and a new triple begins at nothing. Job by job, that left 1.30 in the worst of 12 seeds. Starting such a quota afresh made keys wander, through 26 generations. It is now cut to the key's mean on a triple.
- **A review undid each deploy.** A deploy doubles a job for some minutes, so the window widened, and was narrowed days later: 25 generations in 7 months. A job that runs once a night did the same. The first design kept each key's peak of 30 days, which would be more replicated state.
  Now a key gets more slack with each generation, and keeps a window for twice as many days with every second one. A year of deploys leaves at most 6.
- **The fluid hid that series come in lumps.** A target of the lab has 275 series with one hash. The shard that got them made the key seem twice its size, and a median job of `medium` took 9 to 12 of 32 triples.
  A second width of 4 instead of 6 did not help. The real size did, with a seeder that lets kin pass a quota as shards do.
- **By the real size, a large key swapped a triple at nearly every raise,** up to 24 generations, since some one of 28 is always a little full. A swap now waits until a quarter of the grant does not fit.

## Wrong guesses

We expected the least quota to follow the stores' memory. A constant does as well, and lets the seeder decide as a cluster would.

We blamed windows for a store with 1.27 times the mean after an upgrade of `small` on 24 stores. The plain hash gives just that: 100 targets are too few lumps for 8 triples.
