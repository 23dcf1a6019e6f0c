# Skip at least 16 terms after a full restart

**Showed.** `store.TestRunbookOnlyOneLatestFolderIsLeft` failed once under load. 240 more runs passed.

**Cause.** When no replica of a shard runs, the first to join skips a random number of terms, from 0 to 255. With a draw of 0, three old disks went on in a term that the latest disk had had.
When that disk was put back, the other two gave way to it, and the shard stopped with two disks gone. Both copies were kept. With the draw forced to 0, the test failed 12 times of 12; with 1, 2 or 4, never.

**Fix.** The shard skips 16 terms more. That passes a latest disk which has had fewer elections than that since the old ones were copied.

**Test.** `replica.TestOldDisksPassTheLatestTermWhateverTheyDraw`.

**What stays.** If the latest disk has been through a full restart of its own since, either may have the higher term.

**Wrong guess.** We first looked for a fault of timing. Load had nothing to do with it.
