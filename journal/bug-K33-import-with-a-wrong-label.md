# K33: An import succeeds with a forgotten or mistyped label

**Found by:** a model that tested imports, on release 0.2.0.

**How it showed:** History did not join its live series, or joined another server's.

**Cause:** A Prometheus's blocks lack its external labels. Where the cluster could not show them, the import only warned.

**Fix:** A server's blocks now need `--label` or `--exact-labels`, unless they share a scrape with the cluster. That ends the forgotten label, and the second unlabelled server.
A mistyped label gives the same input as a second server with the same targets. So where the cluster has those targets only under other labels, the import refuses and names them, unless their samples show another server.

**What no check can do:** If the cluster has none of the server's targets, nothing that the import can read has the right label. `--label site=ue` is then the same input whether the server's label is `ue` or `eu`, and in the first case it must succeed.
The same holds for the labels of another server with the same targets and no time in common. Blocks without `scrape_duration_seconds` cannot be told from promtool's, which have no server, and get only a warning.

**Cost:** A first import into an empty cluster needs one more flag. So does a second server with the first one's targets, if it has no live series and is an HA replica or has its last hour to itself.

**Test:** `TestAForgottenLabelImportsNothing`, `TestALabelForgottenInAnEmptyClusterSpoilsNoLaterImport` and `TestAMistypedLabelIsRefused` show the fix. `TestKnownALabelMistypedInAnEmptyClusterIsRefused` shows the limit. All are in `test/e2e`.
