# SE4, UL8: A change of the HA rule, or an undeclared one of the evaluator, leaves old answers in use

**Found by:** a model that reviewed the code of 8d057ec8. Journal 950 had admitted UL8.

**How it showed:** With another `Spacing` and a higher `pairs.RuleVersion`, every test of the evaluator's version passed. An upgraded query node would have kept the old rule's answers, and stores of both rules would have answered one query.

**Cause:** `RuleVersion` stamped only tables of merged series. The only check of the evaluator's version was a list of 4,000 questions.

**Fix:** A new rule is a new evaluator, listed as `mergedSeries` in `changedOnly`. Where any shard has heard from an HA sender, a query node drops the files of an older rule, and its fragments ask for stores of its own. A store with copies declines to evaluate for an older query node. The way out is the usual one: the query node evaluates raw samples, and caches nothing. Clusters without HA senders keep their cache.
A test holds a digest of the code of the evaluator and of package pairs. Each change needs a higher version, or `-rewrite -same-answers`.

**Cost:** A cluster with pairs loses its cache once, and during that upgrade each query node uses only stores of its own build, while it has any. Look-ups, remote reads and that way out still take each series from either build. An old query node can cache what a new store gives it as raw samples, until it is upgraded.

**Test:** `TestAnotherRuleForHAGroupsKeepsTheFilesOnlyWithoutCopies` in `internal/query/cache`, `TestNodesWithOtherRulesForHAGroupsEvaluateTogetherOnlyWithoutCopies` in `internal/promql/plan`, and `TestAChangeOfTheEvaluatorIsDeclared` in `internal/query/root`.
