# Send reads where cores are free

## Problem, and how we knew

Under `day` on `full`, the fullest machines were 4% idle and the mean one 19%. On three machines, one was 80% busy beside a replica's at 19%, and shed 4% of its calls ([330](330-find-what-slows-a-new-week-on-machines.md)).
Shedding by lag acts only once a store takes twice the median, which is when its machine is already full.

## Choice

A store already measures how long its threads wait for a core. It now averages that over 2 s, and puts it into each reply as one byte.
With a delay of *d*, its *room* is 1 / (1 + *d*)³. A replica with less room than the mean of its shard's keeps that part of its share, and the rest goes to those with more. Differences under 15% move nothing.
The exponent and the 15% were chosen once and not tuned. Shedding by lag stays, since it also sees slow disks and hangs.

A heavy fragment used to go to one zone, and so to a third of the machines. Each triple now begins its turns at another zone. That was not measured by itself.

## The question for a cluster

Does this shorten the tail on machines of unequal speed? On one machine all stores share their cores. The slice on three machines of four cores, with a query node in each zone, is the smallest cluster that can tell.

## Figures

A warm `week` ran with all rules and writes, and a switch turned the steering on and off every 30 s. The switch is in the commit "Steer reads by how long each store waits for cores, with a switch to compare".
Each entry is the median of three p99s of 10 s, in ms. None of 36 checked answers was wrong.

| | Off | On |
| --- | --- | --- |
| Machines about equal: dashboards | 56, 43, 41, 44 | 44, 45, 42, 69 |
| Three busy loops on one machine: dashboards | 88, 73, 64 | 57, 48, 41 |
| The same: rules | 67, 56, 57 | 43, 32, 32 |

So it takes a third off the tail beside a slow machine, and shows no gain among equals. We do not know what caused the 69.

## Wrong guess

We expected a delay near 0 on a machine that is half idle. It was 2 to 3, since a fragment reaches all seven stores at the same moment. A full machine had 8. Only the ratio between replicas is of use.
