# DX6: a log that fails its checksums is kept before it is cut off

**Showed.** In a test: three stores misread their logs at one start. Each deleted all that followed, with acknowledged samples that no checkpoint had.

**Cause.** `wal.Open` cut the log at the first bad frame, whether or not the bytes on the disk were bad, or any peer had them.

**Fix.** The log's own files first go to `set-aside/TIME-log`, by hard links, and the store cuts a copy. The fault checker harms no file in `set-aside`, so that its faults still hit the log in use.
A bad last batch cannot be told from a torn one, and is still dropped with no copy.

**Test.** `TestALogThatFailsItsChecksumsIsKeptWhole`.

**Cost.** The copy takes disk until an operator deletes it. A store whose log is damaged does not start while its disk has no room for one segment.
