# LY3: a query node that woke from a pause refused answers that it had computed

**Showed.** The fault `rules`, under the race detector: after a pause of 40 s, 578 requests broke the rule on availability, with 429s from the reply queue. `pause-query` had done the same on starved cores.

**Cause.** A burst may be 8 s long at the queue's present pace. Just after a pause, replies share the cores with the whole pile's evaluation, and went at 43 a second. The first refusal then ended the allowance for the rest.

**Fix.** That of [BV4](bug-BV4-a-pause-is-no-overload.md). The first mend took the replies of any queue's first 4 s for a burst, and was not enough.

**Test.** `admit.TestRepliesThatPiledUpInAPauseAreNotRefusedForTheirPace`.
