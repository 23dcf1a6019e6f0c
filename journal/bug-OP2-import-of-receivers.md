# OP2: The import of Thanos Receive's blocks mixes replicas within a histogram

**Found by:** a model that tested the operator's tools, on release 0.2.0.

**How it showed:** 20 of 80 buckets were the second replica's, and a p99 of 0.099 s read 3.97 s.

**Cause:** The receiver's name came before the sender's in the order of replicas.

**Fix:** A series' own replica label names its sender. The receivers' copies of one sender are united first.

**Cost:** None.

**Test:** `TestAnImportUnitesReceiversBeforeItChoosesASender` in `test/e2e/import_replicas_test.go`.
