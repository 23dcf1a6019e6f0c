# K28: the seal passes a sender that is refused for its own fault

**Found by** the developers of 0.2.0, by reasoning. It stays open.

**How it shows.** A sender is over its tenant's rate, or has a wrong path, tenant or password, for longer than the late window. Its oldest samples then get 400.

**Cause.** Such refusals do not hold the seal.

**Why there is no fix.** A shard has one seal. If they held it, any client could stop it for everybody. A seal for each tenant could not cover a sender whose tenant is unknown. It would cover the rate, and was not tried.

**Failed attempt.** Refusals for a tenant's rate were made to hold the seal. In `e2e.TestATenantOverItsRateHoldsUpNobodysSeal`, another tenant's seal then stood still until the test gave up after 3 minutes. A bounded hold only puts the loss off, since a sender that stays over its rate falls behind without bound.

**Test.** `ingest.TestKnownTheSealWaitsForATenantOverItsRate`.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
