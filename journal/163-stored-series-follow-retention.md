# The limit on stored series follows retention, as far as memory goes

## Problem, and how we knew

A shard kept five times `--max-series`. With 400 days of retention and 10% churn a day, new series were refused from day 254. Some users replace 43 to 300% of their series a day.

## What an idle series costs

`go test ./internal/storage/samples -bench IdleSeries`, with 8 million series of three labels. One run, on three cores of a busy EPYC.

| | For each series |
| --- | --- |
| Heap | 1.65 bytes. By the sizes of its structs, a checkpoint takes about as much again while it runs |
| Disk, with one sample | 136 bytes |
| Each checkpoint, beside the writer | 54 ns |
| Reading its job and metric for a recount, in `Apply` (4 million series) | 180 ns |

## Options

| Option | Result |
| --- | --- |
| A larger fixed factor, or a flag (not tried) | Wrong for some retention, and found out months later |
| Follow retention alone (estimate) | 400 days would allow 2.4 billion series, or 4 GB for each replica |
| Each replica goes by its own memory (not tried) | Replicas would disagree |
| Follow retention, up to a number that the leader puts into each entry | Chosen |

## Choice

Each active series may be replaced three times a day. The leader's bound is its shard's part of the memory for heads, at 2 bytes a series: 44 million with 1 GiB and three replicas.
A shard of 375,000 active series needs 35 million for 30 days at 300%, and 15 million for 400 days at 10%. That memory is now charged, where it used to be free.
Entries of version 1 keep the old rule.

It costs checkpoints, which rewrite 20 bytes for every stored series: an estimated 2 s and 700 MB at 35 million. Files of spans that only change where series did would end that.

## Wrong guesses

We expected memory to be the only obstacle. But a shard over a third of its limit counted all its series again after each hourly expiry, which would have stopped writes for over 6 s at 35 million.
It now subtracts those that expire. A replica still counts once after it starts.
