# HZ2: a log that is far behind does not pass for one that is far ahead

**Showed.** A cluster had had over 32 changes of leader when its disks were copied, and as many since. With those copies back, a running query node answered 200 without 40 writes, and `fanout status` succeeded.

**Cause.** A timeline has the last 32 eras. A full one that shared none with what the node had heard was taken for a later one. For the same reason, a refusal ended by itself after 32 more changes.

**Fix.** An era's id is that of the one before, plus a random step of up to 40 bits. So only a timeline whose ids are all greater can have forgotten an era. A node that has seen the shard commit without its writes grants not even that, while it runs.

**Test.** `shard.TestACopyLacksWhatIsAnyNumberOfErasLater`, `feed.TestARunningNodeRefusesOldDisksHoweverManyErasLieBetween`.

**Cost.** Two logs that part draw the same id once in 2^40, and not in 2^64.
