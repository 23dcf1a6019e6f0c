# K33: An import succeeds with a forgotten or mistyped label (open)

**Found by:** a model that tested imports, on release 0.2.0.

**How it showed:** History did not join its live series, or joined another server's.

**Cause:** A Prometheus's blocks lack its external labels. Where the cluster could not show them, the import only warned.

**Fix:** In part. A server's blocks now need `--label` or `--exact-labels`, unless they share a scrape with the cluster. That ends the forgotten label, and the second unlabelled server.

**What failed, or was rejected:** A mistyped label on a snapshot that shares no scrape with the cluster gives the same input as a second server with the same targets, which the manual tells people to import in just that way. Blocks without `scrape_duration_seconds` still get only a warning.

**Cost:** A first import into an empty cluster needs one more flag.

**Test:** `TestAForgottenLabelImportsNothing` and `TestALabelForgottenInAnEmptyClusterSpoilsNoLaterImport` show the fix. `TestKnownAMistypedLabelIsRefused` shows what is left. All are in `test/e2e`.
