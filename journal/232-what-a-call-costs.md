# What a call costs a store, and two things that it need not do

## Problem

A store spends about 170 µs on a fragment that finds next to nothing, and the aim was 30. **That aim was not reached.** [298](298-touch-less-memory-in-a-visit.md) goes on from here.

## Where it goes

One profile of `people` on `small` with 12 stores, on four busy cores, at 1,600 calls a second. Few calls shared a message. The stores took 430 µs for each.

| Part | µs |
| --- | --- |
| The scan itself | 130 |
| Selecting; pricing; building the pipeline | 37; 17; 11 |
| Vouching; decoding; views and contexts | 11; 9; 20 |
| Reading the socket and handing over; writing | 38; 22 |
| Go's scheduler, finding work and going to sleep | 40 |
| Raft, the feed, the collector and the rest | 95 |

In a loop, preparing a fragment that selects nothing takes 6 to 10 µs, and a store already keeps its programs. So most of the cost is cold caches and waking, and no part is large.

## Roofline

    go test ./internal/cluster/transport -run XXX -bench Call

That gives the CPU of both ends together, for a server that sleeps between messages. These are three alternating runs on a busy virtual machine, in µs, less the pause's own cost.

| | Before | After |
| --- | --- | --- |
| A bare socket, with one goroutine at each end | 66 to 86 | 60 to 117 |
| A call by itself | 132 to 233 | 139 to 174 |
| A call that shares its message with seven more | 31 to 34 | 30 to 39 |

So a store's half of a bare exchange already takes 30 µs, and only calls that share messages could reach the aim. The first change below is within the noise of these runs.

## What was changed

- **A small reply is written by the goroutine that made it,** and a lone call sets no timer. Those two wake-ups were 3% of the profile above.
- **A list of values is not compiled.** Grafana sends a variable as `(a|b|c)`. Over 1,024 bytes, each call compiled it anew: 1.4 ms for 200 instances, and 6.3 for 1,000. Over 256 values, Prometheus's matcher no longer gave its set, so each of the label's values was tested, at 3 µs.
  For 400 instances, in three alternating runs of `BenchmarkIndex`, a kept selector went from 2.9–3.1 ms to 0.6–0.7, and a new one from 20–22 ms to 4.1–6.6.
  It costs a rule that the compiler cannot check: a store's matchers must go through `pattern.Matcher`.
- A selection that lacks only the newest series maps no segment. This was not timed.

## Not built

| Idea | Why not |
| --- | --- |
| The link's reader runs a small call itself | It would answer no ping meanwhile, and a call's size is known only once it has begun |
| Ruling out a new series by a prefix of its key | It was tried: 15 ns a series, against 17 |
| A cache of long expressions | They take 40 bytes a character, and the first call still compiles |
| Not asking shards that have no matching series | It is the only large gain left, but a job's series are spread over all shards. It needs partitions |
