# R20: a template's query sees the rules before it

**Showed.** An annotation quoted 0 where the rule before it had just recorded 100.

**Cause.** Only expressions were searched for what a rule reads, so the two ran at once.

**Fix.** A rule with a `query` in a template runs by itself, in its turn, and that query is strong if it may read the group's results.

**Test.** `rules.TestATemplateSeesTheRulesBeforeIt`.

**Cost.** Such rules do not run beside others of their group.
