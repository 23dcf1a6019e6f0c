# Guess a series' generation by its target, and park what is lost

## Problem, and how we knew

A query node must pick one of a series' candidates for each sample, and has about a microsecond for the whole sample. Asking the shards costs a round trip and a look-up on each candidate.
A table of all series would not fit. When a fleet arrives at once, jobs widen within one scrape, so many targets straddle generations for as long as they live.

## Options

| Option | |
| --- | --- |
| Always guess the newest generation | Not tried. Every older series would miss at each scrape, and a miss sends a whole batch again |
| Ask from within the shard's queue | Not tried. One slow candidate would hold up all samples of another shard |
| Keep a series' hash and target in the request | Built. A series took 64 bytes for 40, and a request of 400,000 series no longer fitted a node of 64 MiB |
| **A hint for each target, and for each exception; lost series wait beside their request** | Below |

Hints are one lossy table of 4-byte entries, in a 64th of the node's pool of memory. It is made when the node first meets a key with two generations. A target gets a hint only from series that a shard has,
so targets that are scraped once take no room. A pool of 16 GiB has 67 million entries.

`BenchmarkGuess` has 4 million series that are no kin of each other, five generations and runs of 20. These are ns a series, one run each, on a machine whose 32 cores had a load of 40:

| | Whole targets | One series in 20 strays | All scattered |
| --- | --- | --- | --- |
| One hint at a time, and `Window.Place` | 55 | 220 | 268 |
| Hints read ahead, and a search without branches | 12 | 56 | 84 |
| **And huge pages** | 11 | 46 | 69 |

The aim was a few ns. A target with any exception pays a cache miss for each of its kin. A key with one generation reads no hint, and a cluster without rows makes no guess.

## Against the plain hash

One query node and 24 stores shared four cores of that machine, at a load of 60 to 80. 32 queues sent the million series of `medium` as fast as they were answered, cut by their hashes as a Prometheus does.
Each cell has CPU time in µs a sample, as the range of three runs in turn. No request failed. The stores' times include flushes, so only the ratios mean much.

| | Query node: hash | windows | Stores: hash | windows | p99 in ms: hash | windows |
| --- | --- | --- | --- | --- | --- | --- |
| Steady | 0.85–0.96 | 0.91–0.92 | 1.4–1.7 | 1.9–2.0 | 165–227 | 230–253 |
| The first scrape after the query node restarts | 0.9–1.1 | 2.1–2.4 | 1.7–2.4 | 3.7–4.1 | 109–130 | 305–394 |
| The second | 0.8–1.0 | 0.8–1.1 | 1.4–2.6 | 1.3–2.4 | 72–119 | 76–123 |
| A tenth of the pods are new | 1.5–1.9 | 2.5–3.2 | 3.3–5.5 | 7.6–10.0 | 113–177 | 285–337 |
| All arrive in an empty cluster | 3.1–3.2 | 6.9–8.4 | 22.7–23.3 | 35–42 | 959–1,068 | 1,376–1,629 |

In steady state the node made no call to locate anything. The stores' higher time there was not profiled. A cold node asked about 10 to 13% of the series, and then about fewer than 70.
New series cost about twice as much, since their requests take more rounds, and so make three times as many batches.

## What each later change gained

| Change | Arrival, µs a sample: query node; stores |
| --- | --- |
| The first version | 9.3–9.9; 48–50 |
| Labels go at once if all candidates have said absent, and only turned-back samples are sent again | 6.8–7.6; 36–39 |

## What failed

A new target gets its hint as soon as one kin is found, and its other new series then take an extra round. Withholding the hint while over an eighth were new ("Give a target no hint while many of its series are new", undone by the next commit)
cut a deploy's batches from 2,400–2,500 to 1,400–1,700. But the next scrape then located 13,000 to 22,000 series, where it had 100 to 4,700, and an arrival got no cheaper.

At first a search waited for all candidates. In an upgraded cluster every shard is one, so a cold node could write no known series while any shard was down. It now goes on once a shard has kin.
That came after the runs above.

## Wrong guesses

- We expected a look-up to cost a few ns. In a table of 256 MB it cost about 200, until many were started together.
- We counted each mention of a series as one that waits for a window. OTLP names a series for each point, so a job of 240 series got 30 triples.

## What would reopen it

Many large targets with a few strays each: their exceptions could share a few cache lines. Or a steady churn that shows in the p99 of writes: the rounds of one request wait for each other, and need not.
