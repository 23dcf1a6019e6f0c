# D9: a log that cannot be read at a start is set aside

**Showed.** One segment gave EIO, and the store exited at every start.

**Cause.** A failed read at a start was fatal.

**Fix.** The store tries again each second. From the third try on it asks its peers, and once all of them show their logs, it moves its own to `set-aside` and is refilled.
Stores that all have the fault answer no call, so none gives up its log. After 60 tries without its peers it exits, and says which one it lacks.
An archive file that cannot be opened is skipped, and a shard's file that gives EIO counts as damaged.

**Test.** `TestALogThatCannotBeReadAtAStartIsGivenUpOnlyWhenAllPeersHaveTheirs`.
