# Find what slows a new week on machines

## The question

In the second run on `full` ([260](260-run-full-on-machines.md)), the stores' machines were about half idle under a warm `week`. On the four healthy query nodes only 0.2% of rules took over 100 ms, but 2.3% of ranges did.
The stores' queues spent 18 times the price of their work, and each machine read 3 MB a second from its disk, although its files should fit in memory.

Do scans wait for the disk there, and why? One large machine keeps the slice in memory, so it cannot say. The slice on three machines of four cores gives each the share that it has in `full`, and is the smallest cluster that can.
