# CX9: one long comparison stopped a whole store

**Showed.** `huge-samples` failed in 5 runs of 5 at `2d76c4a`. All three replicas of a shard were silent together for 2 to 8 s, so reads got 503 and writes took up to 9 s.

**Cause.** Since `e79c929` a merge of the index compares its new file with a second merge. One `bytes.Equal` took a mapped section of some 38 MB. That cannot be preempted, and the garbage collector, having stopped everything else, waited for it.

**Fix.** The second merge is compared with the checksums of the first, and the inputs are read ahead again, so it needs no more memory than the first. The slowest write is 0.5 s again.
Comparing in small pieces was tried first, and failed two runs of two: both copies did not fit the page cache that the store's cgroup allows.

**Test.** The fault `huge-samples`, without the race detector, under which it sets no cgroup. `TestAMisreadOfAWorkingFileGetsIntoNoSegment` still holds.
