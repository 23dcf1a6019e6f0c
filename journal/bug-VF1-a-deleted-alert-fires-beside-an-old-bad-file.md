# VF1: a deleted alert went on firing beside a file that was bad already

**Found by** a model that tested the fix of [FA1](bug-FA1-a-namesake-silences-an-unloaded-alert.md). 0.2.0 does not have it.

**Showed.** One file had been bad for 100 s, and the nodes kept its old rules. A restart removed another file, whose alerts had the same name. They still fired after 360 s.

**Cause.** A copy of alerts listed only the bad files of which nothing was loaded. After the restart the file seemed new, and so might have the rule.

**Fix.** A copy lists all refused files but the rule's own, which may yet be renamed.

**Limit.** A copy is renewed once a minute. A file that went bad since then counts as changed, as it does if it went bad during the restart.

**Test.** `rules.TestARestartBesideAFileThatWasBadAlready`.
