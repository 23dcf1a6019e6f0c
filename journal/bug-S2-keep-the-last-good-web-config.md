# S2: keep the last good web config

**Showed.** While `cp` rewrote the web config, or when it was left empty, any password passed.

**Cause.** The library read the file for each request, and checked nothing if it had no users.

**Fix.** Package `gate` checks passwords itself, and the library only builds TLS. A file that is empty, unreadable or invalid, or has lost its users, TLS or its check of client certificates, is logged and ignored. A node does not start with an empty file. A file that is cut between two whole sections before the start cannot be told from one that was meant so; `--admins` catches that.

**Test.** `TestAFileThatIsBeingRewrittenOpensNothing`, `TestClientCertificatesStayRequired`.

**Cost.** Turning a protection off needs a restart.
