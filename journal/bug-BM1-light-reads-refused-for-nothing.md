# BM1: light queries were refused for the sake of heavy ones that never waited among them

**Showed.** `series-burst` under the race detector, at `d7e22fb`: 32 small queries got 429 from the light queue, which was about a second long.

**Cause.** That queue is cut to 0.75 s while a heavy one stands, so that a heavy query of a new shape, which waits in both, is refused in time. But it was cut whatever filled the heavy queue.
Look-ups are priced in the rules' class. With a burst of over 400,000 series they are *heavier*, so that queue stood throughout the flood; with a smaller one they are large rules, and the fault passed.
[BM3](bug-BM3-light-reads-gave-way-to-overruns.md) made the light queue that long.

**Fix.** It is cut only while that heavy queue has had four requests from the light one within 5 s.

**Test.** `admit.TestLightReadsGiveWayOnlyToHeavyOnesThatCameThroughTheirLane`. `overload.TestASurgeOfMixedSizes` still holds the refusals to their time.

**Cost.** If heavy queries of new shapes are rarer than that, one can get its 429 after the light queue's usual wait, until that queue first refuses: see [BQ5](bug-BQ5-rare-heavy-queries-refused-late.md).
