# IX9: short stalls left the seal ever further behind

**Showed.** With a stall of 15 s in each minute, the seal was 630 s behind after an hour.

**Cause.** Each stall began the 75 s of I10's hold anew, so the seal never gained.

**Fix.** The hold is at most twice the seal's lag. A sender's pause doubles from try to try, so it is no longer than the outage.

**Test.** `shard.TestSealCatchesUpBetweenShortStalls`.
