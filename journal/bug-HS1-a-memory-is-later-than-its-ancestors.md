# HS1: a memory from before a recovery hid a loss after it

**Showed.** One query node was cut off over a `fanout recover`. Another began after it, and then saw two old disks lose 50 writes. The first served without them, and so did a new one beside both in 2 of 6 starts.

**Cause.** A memory of another history was later only if its node had itself left the earlier one.

**Fix.** It is also later if its history descends from that one.

**Test.** `feed.TestAMemoryIsLaterThanThoseOfItsAncestors`.

**Cost.** A node that has missed the undoing of a rollback makes one that never saw the rollback wait for all three stores. It did so before only if it had seen the rollback begin.
