# Find what slows a new week on machines

## The question

In the second run on `full` ([260](260-run-full-on-machines.md)), the stores' machines were about half idle under a warm `week`. On the four healthy query nodes only 0.2% of rules took over 100 ms, but 2.3% of ranges did.
The stores' queues spent 18 times the price of their work, and each machine read 3 MB a second from its disk, although its files should fit in memory.

Do scans wait for the disk there, and why? One large machine keeps the slice in memory, so it cannot say. The slice on three machines of four cores gives each the share that it has in `full`, and is the smallest cluster that can.

## The answer

No. This was one cold `week` of 130 s on `4e04537b`, with one query node. The virtual machines drop pages that have been idle, which explains the reads, but tasks waited for the disk under 1% of the time.
They waited for a core 65, 22 and 8% of the time on the three machines, which were 80, 40 and 19% busy. Yet only 4% of the calls left the first machine, since a store is compared with the median of its job, and here those all shared it.
In the last 60 s, the p99 of each 10 s was 95 to 232 ms, against 24 on one large machine. [331](331-send-reads-where-cores-are-free.md) acts on that.
