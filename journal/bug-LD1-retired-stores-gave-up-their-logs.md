# LD1: retired stores all gave up their logs at a passing read error

**Found** by a model that read the code for places that confuse a shard's wanted stores with its holders.

**Showed.** A retired store that could not read its log at a start set it aside after three tries, whatever its peers had. If all three holders did, the writes since their checkpoints were only in those copies.

**Cause.** `peerWithoutLog` asked the stores that the topology wants, for the shards that it wants here. A retired store has none. In a move it also waited for a wanted store that had no log yet.

**Fix.** For each shard that may have been here, the store finds the committed configuration in its peers' logs, and every other holder in that must show a log (`openlog.go`). A shard of which nobody shows a log keeps it too, unless an ancestor shows that it is unborn.

**Cost.** More calls, only at a start with an unreadable log.

**Test.** `replica.TestAnUnreadableLogIsJudgedByTheCommittedHolders`. It was not shown again with separate processes.
