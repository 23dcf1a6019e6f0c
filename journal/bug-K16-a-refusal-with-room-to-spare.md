# K16: a read got 429 with room to spare

**Found by** the model that made [the second audit](179-audit-with-a-second-judge.md).

**Showed.** In `hostile-rules`, seed 179026, the last large read was told that other requests hold the memory.

**Cause.** A removed rule ran on until its deadline, which `f1a5d9bb` mended.

**Proof.** The seed ran twice, side by side on three cores, once with that fix undone. That run's last large read got the same 429. With the fix no read got 429, though on those starved cores 19 failed otherwise ([K17](bug-K17-late-answers-beside-pausing-stores.md)), and a rule missed one evaluation, which was not traced.

**Test.** `rules.TestARuleThatIsGoneStopsItsQuery`.
