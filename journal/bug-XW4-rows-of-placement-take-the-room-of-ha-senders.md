# XW4: rows of placement take the room of HA senders (open)

**Found by** a model that tested windows.

**How it shows.** Six stores of 128 MiB, with windows, get 25,000 keys from each of seven tenants. They reached 150 and 184 MiB, against at most 51 by the hash. From 75,000 keys on, another tenant's new HA sender got 400, also once those series were idle.

**Cause.** `mostTableBytes` is a constant, and fences have no bound. `reserveHA` keeps both without room, and takes them off the HA groups' room.

**Proposed fix, not tried for lack of time.** Close the table by the stores' memory, and give rows a share of their own.

**Test, expected to fail.** `shard.TestKnownRowsOfPlacementLeaveRoomForAnHASender`.
