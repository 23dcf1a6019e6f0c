# VV2: one store's false report was saved beside another history

**Showed.** In a test of the feed, as a result of [HR1](bug-HR1-a-memory-of-an-undone-rollback.md). One store claimed too long a log, and the node was then told of a rollback that had been undone. It saved that claim and told it to others, which refused the sound shard.

**Cause.** What the node had heard last became a rival, and rivals are now saved. The file is to have only the word of two stores (LY1).

**Fix.** The rival is what the file had of that history.

**Test.** `feed.TestOneFalseReportIsNotSavedBesideAnotherHistory`.
