# K6: a paused query node brought deleted series back

**Found** by the developers of 0.2.0, and reproduced by a model that checked a record of requests under faults.

**Showed.** A node was paused with a write in its socket. The sender gave up, another node took the resend, and the series were deleted. All 12 were back once the node went on.

**Cause.** The shard turned the old batch back, and the node sent it again, whatever its age.

**Fix.** Each request has an earliest time of sending: when it reached the socket, by the kernel's count on Linux; the start of a stall of the process, if one has just ended; or two minutes before that, if its sender has left. A batch claims to be no newer. When the shard turns it back, the node asks the feed for the last deletion. A request is clear if it came after the node heard of that, or after its stamp by the shard's clock. So is one that has none of the deleted series, of which each replica keeps the last 32,768 hashes in memory. Any other gets 503 if it would start a series, or is a second old. A hand-off carries that time, on the helper's clock, which comes with each report of its strain.

**A first version missed** a request that lay unread through a pause of under 600 ms or for over a second after one, and a hand-off that the network had held. It also learned of a sender's leaving only in a race with the write. And it refused any overlapping write that started a series: the fault `deletions` counted two such 503s from a whole cluster, in 121 deletions.

**Still open.** A proxy holds a request until after the deletion, then passes it on and waits for the answer. No fix is possible. Take two runs: in one the proxy does that, and in the other a client writes the deleted series again through the same proxy, as the manual allows. Fanout gets the same bytes at the same times, and must store them in the second. Refusing the first copy only moves the case, since a proxy may hold or make two, and it would fail every client that writes again without retries.

**Beside 0.2.0.** Its stores lack `deletion.recent`, so while a shard has no other, any old write that would start a series gets 503. They also put no stamp into a request for labels, so a fenced write's labels reach their logs. `upgrade.TestASeriesIsDeletedAndWrittenAgainAtEachStepOfAnUpgrade` deletes and writes again beside that release, and after going back to it.

**Not chosen.** Tombstones by sample time would drop writes that are sent after the deletion. Going only by the sender's leaving misses one whose close was lost.

**Cost.** One `getsockopt` for each write request. Query nodes of 0.2.0 and later ones hand nothing off to each other. One poll when a batch is turned back, as each shard's first is. A write that overlaps a deletion waits for one more call. Applying a deletion reads the labels of up to 32,768 series. A sender that shuts its half of the connection may get 503 for two minutes after a deletion of its series.

**Test.** `ingest.TestAWriteFromBeforeADeletionDoesNotUndoIt`, `TestADeletionFailsNoWriteOfOtherSeries`, `TestARequestIsAsOldAsItsSocketSays`, `TestAHandOffThatTheNetworkHasHeldUndoesNoDeletion`, and for what is open `TestKnownAWriteThatAProxyHasHeldUndoesNoDeletion`.

The write that a proxy holds has since been fixed, by [771](771-tombstones-go-by-sample-time.md).
