# On a full link, pause the youngest bodies

## Problem, and how we knew

Bodies that are still arriving may hold an eighth of the pool. Beyond that the oldest were cut off, which were nearest to their end, and then their resends (N1).
Eighty queues sent bodies of 1 MB at 125 kB/s each to a query node of 256 MiB. The roofline is that every byte which crosses the link is stored.

## Options

| Option | Stored, of what crossed the link |
| --- | --- |
| Cut off the oldest | 73 of 620 MB |
| Admit by `Content-Length`, before the first byte | Not built. A timely sender on a clear link would wait behind the backlog |
| **Let every body begin, and pause the youngest of those that prove slow** | **603 of 603 MB** (one run) |

## Choice

The oldest bodies go on, as far as they will fit when they are whole. The others pause once they have been waited for 0.5 s, and TCP gives their share of the link to the rest.
A body is cut off if it falls a second behind the pace at which it would take a minute, if it has paused for 10 s, or if paused bodies hold another eighth of the pool.

So bodies can hold a quarter of the pool for seconds, where they could for one.

## What failed

Pausing only while the bytes that had arrived were over the limit. In a simulated link, bodies were still cut off. We took that for all bodies growing side by side until none had room to end, and made the set count declared lengths.
The test failed as before: bodies of the same age changed places at each review. They now have numbers. We kept the declared lengths, and did not measure them apart.
