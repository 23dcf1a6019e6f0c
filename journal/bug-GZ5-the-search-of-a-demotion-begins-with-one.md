# GZ5: the search of a demotion had none

**Showed.** The search no longer refuted the planted flaw "the poll leaves out the outgoing voter". No store misbehaved.

**Cause.** A leader now keeps a voter that the third store hears. In the scenario only the leader gave that voter up, so it proposed nothing.

**Fix.** Both give it up, and the scenario fails unless the demotion is proposed.

**Test.** `replica.TestSearch/demotion`, and `planted.TestTheSearchRefutesFlawedProtocols` with `-plant`.
