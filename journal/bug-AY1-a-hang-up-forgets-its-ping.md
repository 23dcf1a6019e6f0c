# AY1: a store that hung up on a peer could take it for lost

**Showed.** By reading, and then in a test. A store closes its link to one that it met only at a founding. If a ping was on its way, the peer was `Lost` from then on, and the next caller gave up on it before it had been asked.

**Cause.** The ping stayed owed, although its answer could no longer arrive.

**Fix.** `HangUp` forgets the ping.

**Test.** `transport.TestAPeerIsNotBlamedForAPingThatAHangUpCutOff`.
