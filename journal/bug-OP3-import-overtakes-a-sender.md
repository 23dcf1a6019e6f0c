# OP3: An import overtakes the elected sender

**Found by:** a model that tested the operator's tools, on release 0.2.0.

**How it showed:** A window that had 1,000 samples in either server had 1,014 in Fanout.

**Cause:** The time after the cluster's newest sample passed for a hole, although the elected sender's scrapes were on their way.

**Fix:** If that sample is recent and is not the source's, nothing is sent after it, for the series or for its target. Recent is within the late window while any HA sender writes, and otherwise within five minutes. Series and targets that the cluster has yet to see are left alone for that sender's last minute.

**What failed, or was rejected:** Sending the newest samples through the HA rulings was not tried: an import would then stand for election.

**Cost:** The tail of a sender that has just died is imported only by a later run. The command says so.

**Test:** `TestAnImportLeavesALiveSendersTimeAlone` in `test/e2e/import_replicas_test.go`.
