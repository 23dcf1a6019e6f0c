# AL11: After a takeover during a storm, other rules' alerts began their `for` again

Found by a model that tested rules, on 0.2.0.

- **How it showed:** After a takeover during a storm, other rules' alerts began their `for` again.
- **Cause:** The stores had refused their members.
- **Fix:** A state that is not whole is completed from `ALERTS`. From cluster version 3 each rule's members are a job of their own, which the limits on series stop before it has all the room.
- **Cost:** One more read in such a takeover.
- **Test:** `TestAlertsOutlastATakeoverThoughTheirStateIsOdd`, `shard.TestAStormLeavesRoomForTheStateOfOtherRules`.
