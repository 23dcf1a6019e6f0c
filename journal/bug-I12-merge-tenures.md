# I12: a backlog was stored twice when tenures were short

**Showed.** 46 samples were stored for 20 holes.

**Cause.** A series that could borrow no tenure forgot its oldest.

**Fix.** It first merges two of one sender, where that leaves the shortest step, and if that is no more than a takeover. The merged tenure remembers its longest step. If the standby then shows a shorter interval, its samples are stored after all.

**Test.** `shard.TestABacklogIsNotStoredTwiceWhenTenuresAreShort`.

**Cost.** Short holes in a merged tenure are not filled. A series with over four long holes or changes of sender still forgets the oldest while the shard has no tenure to spare, which loses nothing.
