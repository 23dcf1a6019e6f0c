# XM9: links between groups pass the memory limit (open)

**Found by** a model that tested the system at its limits.

**How it shows.** 4,400 rule groups each read all the others by `service!=`. A node of 512 MiB reached 540, against 284.

**Cause.** `Set.vertexOf` keeps a list of all matching groups for each selector, in two graphs, which are built again at each edit. Nothing counts them.

**Proposed fix, not tried for lack of time.** Count the edges toward the room for rules.

**Test, expected to fail.** `rulefile.TestKnownLinksBetweenGroupsAreCounted`.
