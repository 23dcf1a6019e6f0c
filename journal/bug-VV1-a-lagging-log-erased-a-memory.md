# VV1: a log that merely lagged erased what was saved of its history

**Showed.** In a test of the feed, with the memories of [HR1](bug-HR1-a-memory-of-an-undone-rollback.md). The node heard old disks serve before they had a leader, and its file then had their log, without the lost writes. A restart just then forgot those.
Real stores had a leader too soon, in four tries.

**Cause.** Rivals are saved only while something is recalled. The recalled history was dropped, and the rival was recalled only once the log had parted from it.

**Fix.** A node that goes by a log recalls a rival that continues it, as it would if another node told it of that.

**Test.** `feed.TestALogThatLagsErasesNoMemoryOfItsHistory`.
