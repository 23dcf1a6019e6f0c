# AL20: A removed rule's series got no stale marker after a restart

Found by a model, in 1 of 80 stories of the comparison with Prometheus's rule manager, on `624db6d4`.

- **How it showed:** Two rules of one metric were removed just before an evaluation, and a node restarted before the next. The series of one lasted for the lookback.
- **Cause:** The evaluation ran the old rules, but asked the new files whether they share a metric. So it stored no list of their series, and the next owner could not tell them apart.
- **Fix:** A rule goes on listing its series until its group has taken the change.
- **Test:** `TestEditedRulesAreThoseOfPrometheussManager/77`.
