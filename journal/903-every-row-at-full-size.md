# The target's rows at full size, with windows

## The question

In [890](890-windows-at-full-size.md) one starved query node set the p99, and cold query nodes located 50 million series. Reads and writes now take turns at a query node's cores, and a cold node probes a few series of each target.
Does the p99 in a cut fall, do query nodes restart under the full load with windows, and which rows of the target are still missed? One machine cannot hold `full`, and its 300 stores lack the cores for the load. The set-up is the smallest that holds it.
