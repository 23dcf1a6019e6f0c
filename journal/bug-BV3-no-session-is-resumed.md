# BV3: a client that was struck from `client_allowed_sans` still got in

**Showed.** After the change to the web config, the client opened a new connection with its ticket of an earlier TLS session, and was served. Each connection gave it a new ticket.

**Cause.** Go does not call `VerifyPeerCertificate`, which checks those names, for a session that is resumed.

**Fix.** The HTTP port issues no tickets, as the RPC port never did.

**Test.** `gate.TestAClientThatIsNoLongerAllowedCannotResumeItsSession`.

**Cost.** Each new connection takes a full handshake.
