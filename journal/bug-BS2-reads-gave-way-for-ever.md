# BS2: reads gave way for ever to a rule file that still did not load

**Showed.** In a test, with a file near the largest that a node loads (as 4,000 alerts are at 128 MiB), edited while reads kept the pool full. It never loaded, and reads stayed at an eighth of the pool.

**Cause.** [BP1](bug-BP1-reads-kept-a-rule-file-out.md) left reads an eighth even if the file needed some of that, and nothing ended its claim.

**Fix.** Where little is left beside the file, reads get half of that. They give way 60 times, a second apart, to each content of a file. After that it is still tried each second, and its refusal says what to do.

**Cost.** While such a file waits, nearly all reads of over 1/512 of the pool may get 503, for about 65 s at most.

**Test.** `rules.TestReadsGiveWayToTheLargestFileButNotForEver`.
