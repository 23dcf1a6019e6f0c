# B7: slow bodies give way, and the pool has classes

**Showed.** 190 unfinished forms held the whole pool for a minute. Queries got 429, writes 503, and a rule failed.

**Cause.** Any account under 1/128 of the pool could take its last byte, and a body kept what it had reserved for as long as its client liked.

**Fix.** Package `upload` bounds what the bodies that wait for their clients hold together, and cuts off those that have waited longest. Accounts have a class: clients' reads cannot take the last 1/64. `Account.Reserve` now compares before it adds, since a large refusal could fail a small reservation meanwhile.

**Test.** `TestSlowBodiesGiveWayOldestFirst`, `TestSmallReadsLeaveRoomForHigherClasses`, `TestARefusalFailsNobodyElse`.

**Cost.** When many large bodies arrive slowly at once, some must be sent again.
