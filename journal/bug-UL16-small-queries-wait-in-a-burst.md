# UL16: small queries wait behind look-ups of a burst

**Found by** the fault `series-burst` on four shared cores, where it broke availability in six runs of eight.

**Open.** The cause is not traced. It may share that of [1261](1261-keep-reads-from-the-feeds-lock.md). After that change the fault passed its one run on four cores, without the race detector, but its slowest answer took 7.3 s of the 10 allowed, and its slowest write 4.4 s of 5.

**Test.** `fanout-lab faults --fault series-burst --series 300 --rate 40`, on four cores.
