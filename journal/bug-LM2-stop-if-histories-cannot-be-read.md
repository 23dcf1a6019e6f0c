# LM2: one failed read made a query node forget the shards' logs

**Showed.** In a test: a node that could not read `histories` started as new, and replaced the file once it had heard of a log. So it would have taken old disks for sound, as in H3 and H19.

**Cause.** A failed read counted as a failed checksum.

**Fix.** The node leaves the file alone and does not start. It names the file and the next step. A file that is missing, damaged, or of another format or cluster still leaves the node as new.

**Test.** `feed.TestAFileThatCannotBeReadIsNotReplaced`, `TestAMissingOrDamagedFileIsNoError`, `e2e.TestAQueryNodeDoesNotStartWhileItCannotReadItsHistories`.

**Cost.** Availability: a node whose file stays unreadable is down until an operator moves the file away.
