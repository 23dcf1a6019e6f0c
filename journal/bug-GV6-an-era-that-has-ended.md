# GV6: a leader that had run all along had writes acknowledged on two old disks

**Showed.** By reading [CY1](bug-CY1-a-receipt-names-its-era.md), and in a test of the feed. A leader is cut off, and the other two go on. They then return with old disks, and elect it again.
The query node knew of the loss, and still answered 204 for writes that would be set aside once the real disks were back.

**Cause.** A receipt counted if its era was anywhere in the timeline. A process that is elected twice in a row goes on in its old era.

**Fix.** A receipt also says which entry of the era it is. In an era that has ended, the timeline must reach that entry.

**Test.** `feed.TestAnEraThatHasEndedTakesNoMoreWrites`.

**Cost.** A receipt is a few bytes longer.
