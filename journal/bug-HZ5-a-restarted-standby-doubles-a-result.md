# HZ5: A restart of the standby doubled a rule's result (mended, but for an alert that fires in it alone)

- **Found by** a model that tested HA pairs with two real Prometheus servers.
- **Showed.** The standby was down for 3 s while a pod changed its phase. 190 s later `sum(phase:pods)` was 2, which 0.2.0 had right. `ALERTS` also had an alert that only the standby fired, as in 0.2.0.
- **Cause.** A restarted Prometheus has no stale markers for the series that ended meanwhile, so its rules read them for 5 minutes. Those results last, and so were stored: [HY4](bug-HY4-a-lasting-version-counts-twice.md) by a common trigger.
- **Fix.** Unlike the case in [451](451-what-no-design-of-ha-pairs-avoids.md), this one leaves evidence: the holder ended that very series, just when one of the standby's `up` series skipped a scrape. Such a result of a rule is dropped for the lookback, while the holder goes on with the rule.
- **Rejected by reading.** The holder's marker alone. A holder that cannot reach a target ends its results too, and the standby's must then be stored.
- **Cost.** If both happen at once, up to 5 minutes of those results are dropped. A sender has a new field, which only cluster version 3 sets.
- **Open.** An alert that fires from such a series is one that the holder never had, so no marker speaks against it. Dropping it could hide a true alert, and was not tried.
  By reading, a result also still shows if the restart skips no scrape, if the standby skips another within the 5 minutes, or if the holder ends the rule's last result or over 64 of them.
- **Test.** `TestARestartOfTheStandbyDoublesNoResultOfARule` and `TestAStandbysResultIsStoredUnlessARestartExplainsIt` in `internal/ingest`. `TestKnownARestartOfTheStandbyFiresNoAlert` shows the alert. With real senders, the sum was right in 3 runs of 3, and the alert fired in all.
