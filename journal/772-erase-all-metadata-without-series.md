# Erase all metadata that has no series

**Problem.** Metadata has a metric's name and no other label, so a deletion had to guess which entries it meant. It went by the names of the series that it found, kept in replicated "doubts" in case it was cut short ([FB1](bug-FB1-a-deletion-that-is-cut-short-leaves-metadata.md)), and by names that its selectors spelled out.
That missed the metadata of refused series ([FB3](bug-FB3-a-refused-series-leaves-metadata.md)), and a table that was three quarters full took no doubts.

| Option | Result |
| --- | --- |
| Keep guessing | FB3 stays |
| Replicate metadata in the shards | Not tried. It would still have no label to select by |
| **Erase all of the tenant's metadata that has no series** | Chosen. It needs no state, and no cluster version |

FB1's entry had rejected this, since it takes what no deletion has selected. But what it takes describes no stored series, and a sender that runs reports it again.

**Cost.** Each deletion lists the tenant's metric names once, where it listed them up to twice. If that is over a budget it asks for 32 families at a time. A family whose series are stored under another name, after relabelling, is missing until its next report.
A purge erases after it has heard from every node, and then waits for them again, so that it also takes what only a paused node had.
