# K55: a web config that was cut short before a start passed for a whole one

**Found by** the model that mended [S2](essay-hostile-input.md), which left it open.

**Showed.** Cut between two lines, the file is valid. A running node ignored it, but after a restart the node served without passwords, TLS or client certificates.

**Cause.** A node knew its protections only while it ran.

**Fix.** It notes their keys in its data folder, and does not start with a file that is silent about one. No cut leaves `basic_auth_users: {}`, so that says that it is meant.

**Open.** A node with a new folder has only the file, whose bytes are those of a config that Prometheus takes and that somebody may mean. To ask for an end mark would refuse every existing file. `--admins` catches a lack of passwords.

**What failed.** A new folder was taken to have had passwords, TLS and client certificates, so that the file had to name each. That caught the cut file, but also refused the manual's own example, which has no client certificates.

**Tests.** `gate.TestANodeDoesNotRestartWithAFileThatWasCutShort`, and `TestKnownANewNodeDoesNotStartWithAFileThatWasCutShort`, which is expected to fail.

**Cost.** To turn a protection off, an operator must now say so in the file. The refusal gives the line.
