# XO3: Copied relabelling rules dropped everything

This is also UX7 and XO4.

**Found by** a model that tried other programs' files, and one that moved in from Mimir.

**How it showed.** A `keep` rule on `__meta_tenant_id`, or a `drop` rule with a bare `regex:`, dropped every sample with 204.

**Cause.** Nothing set that label. And version 3 of the YAML library leaves a default in place of a null, where Prometheus's version 2 empties it.

**Fix.** The label is set while the rules run. A bare `regex`, `separator` or `replacement` is empty, and a bare `action` is refused. Refusing all nulls would have stopped nodes whose files had been accepted.

**Tests:** `TestRulesSeeTheTenantsName` and `TestABareKeyOfARuleIsEmptyAsInPrometheus`.
