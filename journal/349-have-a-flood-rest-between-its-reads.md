# Have a tenant's flood rest between its reads

## Problem, and how we knew

[287](287-hold-back-a-surge-by-the-other-tenants-latency.md) left the other tenants' p99 at four times its usual under a flood of queries. The aim is twice.

We fixed the gate's settings by switches, in the commit "Try fixed windows, rests and fewer workers for a surge", which the next one removes.
That was on `medium` with 1,000 tenants, 30 stores and 32 cores. Each row is one flood of 10 s, unless it lists more. Without a flood the p99 was 4.7 to 5.9 ms.

## Options

| The flood gets, on each of two query nodes | The others' p99, ms | The same after 2 s | The flood's answers |
| --- | --- | --- | --- |
| The window of 287 (first) | 40 | 17.8 | 1,127 |
| Nothing after its first 24 reads | 13.6 | 5.6 | 49 |
| Only the reads within its habit | 17.0 | 10.4 | 197 |
| One place, and one worker on each store | 17.3 | 16.6 | 997 |
| The same, and the worker naps for twice each slice's time (first) | 46 | 10.5 | 424 |
| The same, for five times | 14.7 | 9.5 | 256 |
| Naps of twice the time, and one place for half of the time | 9.8 | 8.7 | 261 |
| One place for a quarter of the time | 14.3 | 11.4 | 284 |
| One place for an eighth of the time | 16.3 | 10.5 | 161 |

"First" marks a cluster's first flood. Three other runs had a noisy host. Their p99 after 2 s was 7.7 and 12.4 ms for the second and third rows, and 18 to 26 for all else that they tried.

So the others' time went to three things, and none of it to refusing 2,000 requests a second.

- **One read fills the machine.** It runs on 30 stores at once. Even with one worker on each, the others' median stayed at 4.7 ms, against 2.4.
- **The first 24 reads on each node** alone take a flood of 10 s to 13.6 ms.
- **A first flood stalls.** Linux waits for an RCU grace period whenever a process with threads doubles its table of file descriptors. A loop of `dup` stood for 27 to 55 ms at each of 256, 512, 1,024 and 2,048.
  The generator has the same stall, and its tenants share their connections.

## Choice

The window closes below one place, down to a sixteenth, and is then the share of the time in which a flood has a read running. It does so only for probes that take twice their usual p99.
Only a tenant with over 96 reads waiting on the node rests, so a large dashboard or an incident that one place serves is treated as before. With few probes, time opens the window again.
Query nodes and the generator grow their tables of descriptors at the start.

Naps on the stores gave a flood two to three times the answers at the same p99. We did not take them: a napping read holds its place in admission, where another tenant's heavy read would wait for it on idle stores.
The first 24 reads still pass at once, since to pace them would slow every dashboard.

## Result

Floods of 30 s, with the builds in turn, three runs each, in ms. Both had the new generator.

    fanout-lab neighbours --dir DIR --tenants 1000 --rounds 1 --warm-up 20s --phase 30s --recovery 3200ms

| Build | Flood | The others' reads, p50 | p99 | p99 after 2 s | Their writes, p99 | The flood's answers a second |
| --- | --- | --- | --- | --- | --- | --- |
| Before | None | 2.7, 2.6, 2.7 | 5.9, 5.3, 5.5 | | 120, 101, 111 | |
| Before | Queries | 5.0, 4.7, 4.7 | 21.1, 19.4, 18.6 | 19.1, 17.8, 17.2 | 115, 112, 116 | 105, 108, 108 |
| After | None | 2.7, 2.9, 2.8 | 5.8, 6.0, 6.0 | | 121, 117, 113 | |
| After | Queries | 2.5, 2.3, 2.5 | 10.7, 11.1, 10.2 | 8.9, 9.1, 8.9 | 115, 122, 118 | 9, 9, 10 |
| After | Series | 2.8, 2.8, 3.0 | 6.8, 7.0, 7.5 | 6.6, 6.8, 7.5 | 110, 123, 120 | |

That is 1.7 to 1.85 times. No request of the others failed, and every tenant counted exactly its own samples. The table of descriptors was not timed apart from the rests.

## What it costs, and what would reopen it

- **The flood gets a tenth of what it got,** while most cores idle. Naps would give some of that back, if admission did not count a napping read.
- A surge that is too small to rest, which is up to about 80 reads a second on each node, can still keep one place busy. We expect the "Before" figures then, and did not measure it.
- In a flood much shorter than 30 s, the first 24 reads alone more than double the p99.

## Wrong guesses

- That one worker on each store would be enough. Thirty of them still fill 32 cores.
- That 2,000 waiting requests would cost the others something, by garbage or by locks.
