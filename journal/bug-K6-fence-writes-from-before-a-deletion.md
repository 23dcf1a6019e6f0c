# K6: a paused query node brought deleted series back

**Found** by a model that tested rules.

**Showed.** A node was paused with a write in its socket. The sender gave up, another node took the resend, and the series were deleted. All 12 were back once the node went on.

**Cause.** The shard turned the old batch back, and the node sent it again, whatever its age.

**Fix.** Each request has an earliest time of sending: when it was read; the start of a stall of the process, if one has just ended; or two minutes before that, if its sender has left. A batch claims to be no newer. When the shard turns it back, the node asks the feed for the last deletion. A request is clear if it came after the node heard of that, or after its stamp by the shard's clock. Any other gets 503 if it would start a series, or is a second old. No message or format changes. A request that a proxy holds, and still waits for, looks new, and nothing in remote write can show otherwise.

**Not chosen.** Tombstones by sample time would drop writes that are sent after the deletion. Going only by the sender's leaving misses one whose close was lost.

**Cost.** One poll when a batch is turned back, as each shard's first is. A write of new series that overlaps a deletion must be sent again. A sender that shuts its half of the connection may get 503 for two minutes after a deletion.

**Test.** `ingest.TestAWriteFromBeforeADeletionDoesNotUndoIt`.
