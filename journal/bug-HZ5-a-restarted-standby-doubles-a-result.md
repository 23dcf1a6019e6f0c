# HZ5: A restart of the standby doubles a rule's result (open)

- **Found by** a model that tested HA pairs with two real Prometheus servers.
- **Showed.** The standby was down for 3 s while a pod changed its phase. 190 s later `sum(phase:pods)` was 2, which 0.2.0 had right. `ALERTS` also had an alert that only the standby fired, as in 0.2.0.
- **Cause.** A restarted Prometheus has no stale markers for the series that ended meanwhile, so its rules read them for 5 minutes. Those results last, and so were stored: [HY4](bug-HY4-a-lasting-version-counts-twice.md) by a common trigger.
- **Failed attempt.** A standby's result was dropped for the lookback if the holder had ended that series just when one of the standby's `up` series skipped a scrape. With real senders, the sum was then right in 3 runs of 3, and the alert still fired in all.
  It was undone, since it drops on a guess. A holder that stops reaching a target ends its results too. If the standby restarts just then, 5 minutes of true results would be lost.
- **Test.** `TestKnownARestartOfTheStandbyDoublesNoResultOfARule` and `TestKnownARestartOfTheStandbyFiresNoAlert` in `internal/ingest`.

**Since [700](700-the-rule-for-ha-groups.md).** Mended if the standby skips an evaluation: the result is then hidden, and not dropped. It remains after a quicker restart, and for alerts that the leader never had firing. See `TestKnownAQuickRestartOfTheStandbyDoublesNoResultOfARule` in `internal/storage/pairs/pairstest`.
