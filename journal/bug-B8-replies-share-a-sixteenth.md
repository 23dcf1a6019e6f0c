# B8: replies share a sixteenth of the pool

**Showed.** 60 unread replies held 377 of 512 MiB, and an idle node refused a query.

**Cause.** A reply stayed in memory while the pool was under three quarters full. A reused buffer was not reserved at its size.

**Fix.** All replies, long error messages too, share a sixteenth, and the rest go to disk. Those under 32 KiB have 1/64 more, so a full disk does not fail them.

**Test.** `TestUnreadRepliesLeaveThePoolToQueries`.

**Cost.** More replies pass through the disk.
