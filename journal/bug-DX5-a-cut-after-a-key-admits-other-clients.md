# DX5: a web config that was cut after `client_allowed_sans:` admitted other clients

**Found by** a model that tried to break the fix of [K55](bug-K55-a-cut-web-config-passes-for-whole.md).

**Showed.** After a restart, a certificate whose name was not on the list got 200.

**Cause.** A bare key parses as null, which passed for "off".

**Fix.** A key counts only if a value is written after it.

**Test.** `gate.TestANodeDoesNotRestartWithAFileThatWasCutShort` now also cuts after each key.
