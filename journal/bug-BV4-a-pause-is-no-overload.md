# BV4: a query node that woke from a pause still gave 429s, and LY3's mend prolonged real overloads

**Showed.** A query node was paused for 26 s while some replies waited for a core, under 20 panels a second. It refused 408 of 760 requests, with cores to spare; now none. In the fault `pause-query` under the race detector, the pile of replies was at its worst 7 s after the pause.

**Cause.** [LY3](bug-LY3-replies-that-pile-up-in-a-pause.md)'s mend took the first 4 s of any queue of replies for a burst. A request that was waiting when the pause began made that queue old at once, and after 25 s was itself refused,
which ended the allowance for all others. The other queues had no such rule. And with no pause at all, a sudden excess of 700 replies was waited out for 17 s, where promise 8 allows 10.

**Fix.** The queue notices when its node has not run for 2 s. For 15 s from then, no queue of up to 1,000 refuses anything. LY3's rule is gone.

**Test.** `admit.TestAPauseIsNoOverloadInAnyQueue`, `TestASuddenExcessOfRepliesIsSoonOver` and `TestEvenAfterAPauseAQueueIsBounded`.

**Cost.** If a node wakes into a real overload, the requests of those 15 s can get their 429 only after 25 s.
