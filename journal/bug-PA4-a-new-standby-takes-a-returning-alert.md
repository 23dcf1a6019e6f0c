# PA4: A new standby took an alert that fired again

- **Found by** the judge of worlds, in world 50099 of the alerts.
- **Showed.** A standby that had just started brought a flapping alert first. The handback then left 13 s without a sample.
- **Cause.** A standby waited only for a preferred sender that had proved its twin, and this one had not yet.
- **Fix.** It also waits for a preferred sender that had the target until it ended, is still scraping, and may be its twin (`hearing.expectsBack`).
- **Failed attempt.** Holding its request, as for a new target, changed nothing in that world.
- **Cost.** If the two are unrelated after all, its first scrapes there are set aside.
- **Test.** `ingest.TestANewStandbyDoesNotTakeATargetThatReturns`.
