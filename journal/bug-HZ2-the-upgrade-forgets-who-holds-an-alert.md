# HZ2: `upgrade --finish` forgot who held a pair's alerts

- **Found by** a model that tested HA pairs with two real Prometheus servers.
- **Showed.** The elected sender died 3 s before `--finish`. 100 s later a resolved alert was still `firing` in `ALERTS`, and another was both `pending` and `firing`.
- **Cause.** From cluster version 3 on, each `alertname` has a family of its own. It starts without turns, so its first is no handover, and nothing swept.
- **Fix.** An alert's first turn sweeps if a twin held it in version 2. An alert that has ended gets no turn, so the upgrade also gives each of a pair's old alert targets one paced sweep, which ends only series whose next sample was due and never came.
- **Not tried.** Copying the turns into the new families. The book has only hashes of the old family's series, so it cannot name those families.
- **Cost.** One sweep for each such target, once. By reading, an alert that resolves just then with under three evenly spaced samples shows for 5 minutes, as in [HY3](bug-HY3-a-dead-senders-alert-is-not-swept.md). So may one that is much slower than its job's other alerts.
- **Test.** `TestAlertsEndThoughTheirHolderDiesAtTheUpgrade` and `TestAnAlertThatReturnsToThePreferredSenderAtTheUpgradeCountsOnce` in `internal/ingest`. `TestTheUpgradeEndsNoAlertOfAHealthyPair` guards against sweeping too much.
