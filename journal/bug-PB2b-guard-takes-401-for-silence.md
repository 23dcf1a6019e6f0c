# PB2b: The chart's guard takes a 401 for silence

**Found by:** a model that reran the earlier releases' scripts, on 8d057ec8.

**How it showed:** A cluster got passwords, and then grew. The guard of a rollback to before both had no password, got 401, and let the rollback through.

**Cause:** Without the running pods' topology, the guard passed on any error, so that a change could mend a cluster that is down.

**Fix:** It then passes only if it reaches nobody. A refusal is a failure. One exception stays: a change that turns TLS on finds no node that speaks it, and passes as before (PB3).

**Cost:** None while the running topology can be read, which it can unless its ConfigMap is gone or bad.

**Test:** `TestTheGuardOfARollbackTakesNoRefusalForSilence` in `cmd/fanout`.
