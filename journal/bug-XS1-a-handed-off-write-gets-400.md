# XS1: a valid write that was handed off gets 400

- **Found by** a model that tested writes. 0.3.0 has it too.
- **Showed.** A query node that was short of cores had handed writes to another. Both were paused for over 3 s, and the helper woke first. The sender got 400 `context deadline exceeded`, and none of its samples was stored.
- **Cause.** The helper's account has a deadline. `refuseBody` gave 400 to any error that it did not list, and the first node passed that on.
- **Fix.** The default is 503, and a 400 needs proof: see [1220](1220-a-final-refusal-needs-proof.md). A helper's 400 counts only if it names refused samples, so an upgraded node does not pass on an old helper's either.
- **Cost.** A bad body that was handed off is decoded twice.
- **Tests.** `TestARequestThatIsCutShortIsNotRefusedForGood` and `TestAnEarlierReleaseIsNotBelievedThatABodyIsBad`.
