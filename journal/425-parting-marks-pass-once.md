# Put marks on the disk at a clean stop, and let them pass once

## Problem, and how we knew

[K44](bug-K44-a-reboot-beside-a-silent-store.md). Marks must outlast a reboot, but whatever is on a disk is also on each old copy of it.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Demote the silent voter at the stop, as 0.1.0 did | Writes stop if that voter was only cut off, though two stores run |
| Marks on the disk, which the next start deletes | A copy from between the two passes later |
| The same, and any peer counts the processes that take them up | One process takes writes with b. A second, on the copy, reaches only c, which has counted nothing |
| A new id for the marks after each clean stop | Two stores that restart together on their own machines would void each other's marks |
| **One named voter must be heard, and counts runs apart from ids** | Every process that takes up those marks meets the same count |

## What it costs

The marks in memory must name the voucher too, or a process could use them with the third store and leave the copy on the disk valid. So if the silent store returns and the voucher dies, both while the stopped store is down, the shard waits for the voucher.
0.1.0 waited there too. To keep that rare, a store leaves parting marks only beside a voter that has been silent for 3 s.

Two stores that reboot at once still wait for the third, since neither's count can be trusted.

`TestPartingMarksPassOnlyOnce` tries the 16 ways in which two processes can find the marks and one peer. The search has no clean stops.
