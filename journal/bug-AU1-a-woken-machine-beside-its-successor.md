# AU1: A woken machine beside its running successor stopped every shard (fixed)

**Found by:** a model that [audited a cluster of separate machines](790-audit-the-new-mechanisms-on-machines.md), on a build between 0.3.0 and 0.4.0. Release 0.3.0 does not have it.

**How it showed:** When the frozen store woke, the third store stopped serving too, and logged that a peer had met another process under its name. Nobody had replaced it.
That led to the ordinary case, in which the successor still runs and nothing is cut. Two ports on one machine are enough for it. Each row is one run of 35 s, with the wake after 9 s. No write was lost.

| Build | Reads that got 503 | Warnings of the successor, and of each peer |
| --- | --- | --- |
| 0.3.0 | 0 of 381 | |
| With [730](730-a-process-that-wakes-heeds-its-peers.md), peers that never rebooted | 0 of 394, but the successor kept polling | 852, 0 |
| With 730, peers that had rebooted once | 257 of 356 | 852, about 845 |
| Fixed, peers that had rebooted once | 0 of 384 | 6, 0 |

**Cause:** The old process can still dial out. Its envelopes and the successor's arrived in turn, and each turn counted as an exchange of marks, so the successor polled again ten times a second.
Each turn also looked like new marks, under which a count of more than 1 means a namesake. The old process had counted its peers' reboots, so they polled again too.

**Fix:** A store remembers a peer's last eight marks, in memory only. It ignores a process that was replaced while its replacement hears this store, or has had no time to. And it compares a count with the last one under the same marks.
An ignored envelope is a lost one, so no argument for safety changes. New marks and new incarnations are heard at once, so the old process is counted and told as before.

**What failed:** Ignoring former marks whatever their incarnation. That also held up a store that starts again on its former machine, and `TestSearch`, in which time stands still, found that the shard did not heal.

**Rejected by argument:** A store could stop when the topology gives its name another address. That misses a name that moves in DNS, and stops a store whose address is only spelt anew.

**What is left:** A peer that has restarted since the replacement does not know the old marks, so it may poll once when the old process wakes. If the successor is away just then, it waits for it.

**Test:** `TestAReplacedMachineThatWakesDisturbsNobody` in `internal/replica`. All 24 of its runs failed before.
