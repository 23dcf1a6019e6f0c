# XL4: a raise of retention while the restored stores are stopped goes unchecked

Fixed since, by [770](770-read-as-far-back-as-every-shard-is-whole.md).

- **Found by** a model that tested the fix of [WT1](bug-WT1-a-raise-in-an-unfinished-upgrade.md). 0.2.0 does not have it.
- **Showed.** Three of six stores were restored with hours that the others had deleted. Retention was raised before they were started. A query then got 308 of 600 series.
- **Cause,** by reading. The check leaves out a shard that is silent for 2 s. On its return it keeps what the raised retention covers, as the fix of UW1 means it to.
- **Why it is open.** No fix was tried. To refuse a raise while any shard is away would let the others delete what an operator is trying to save. It ends in the open state of [UW4](bug-UW4-a-restored-first-shard-shows-deleted-hours.md), whose test shows that state. It has no test of its own.
