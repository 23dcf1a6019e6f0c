# The tests plan without stolen cores

In one run of CI, `vmstat` showed 41 to 56% of the machine's time as stolen by its host. Several faults and other tests of real clusters failed in that time, mostly on late writes and reads.
In `lossy-zone`, and in `turned-away` in an earlier run, an answer lacked a sample that was acknowledged 5.2 and 6.5 s before. Neither was traced further. Both builds also had a slow comparison of histograms or other work beside them, so the theft is the likely cause, and not a proven one.

The runner went on planning for 32 cores, of which it got about 15. It now reads the kernel's count of stolen time, and starts fewer tests at once. No test's limits, input or share of cores have changed.
