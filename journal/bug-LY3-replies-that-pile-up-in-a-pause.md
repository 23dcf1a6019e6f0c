# LY3: a query node that woke from a pause refused answers that it had computed

**Showed.** The fault `rules`, under the race detector: after a pause of 40 s, 578 requests broke the rule on availability, with 429s from the reply queue. `pause-query` had done the same on starved cores.

**Cause.** A burst may be 8 s long at the queue's present pace. Just after a pause, replies share the cores with the whole pile's evaluation, and went at 43 a second. The first refusal then ended the allowance for the rest.

**Fix.** The replies that pile up in a queue's first 4 s count as a burst whatever their pace, up to 1,000 of them and a wait of 20 s.

**Test.** `admit.TestRepliesThatPiledUpInAPauseAreNotRefusedForTheirPace`.

**Cost.** In a sudden, real overload, the first replies can wait 20 s and not 8.
