# RF1: reads of metadata stalled writes

**Found** by a model that checked clients' records against the promises.

**Showed.** Two clients read `/api/v1/metadata` in a loop, with 10,000 to 16,000 families. A request of remote write 2.0 with 2,000 entries that the table lacked took from 8 s to over 30 s, also if it was another tenant's (P34).

**Cause.** A read reserved, copied and sorted under the table's read lock. A write takes the write lock once for each unknown entry, and the lock lets the waiting readers in between any two. So each entry waited for a sort. Encoding the table for a peer or the file held the lock too.

**Fix.** The entries are in a list that is only appended to or replaced. A reader holds the lock to take the list, and to copy the marks if it encodes. The same writes took 0.03 to 0.07 s. To sort outside the lock alone would have left a copy of the table between any two entries.

**Elsewhere.** The index of recent series already hands out such lists. The roster of HA senders and the table of exemplars are copied under a plain mutex, which does not change hands at each release. Adding 2,000 exemplars took at most 0.6 s beside eight readers in a loop, and 0.09 s without, on four busy cores.

**Cost.** One more hash for each entry reported. Entries are told apart by a seeded hash of 64 bits, as exemplars are.

**Test.** `metadata.TestAReadHoldsUpNoWrite`.
