# R1: a template's text is bounded, and a panic costs one evaluation

**Showed.** An annotation that listed 70,000 pods killed each query node in turn.

**Cause.** The library's labels panic at 16 MiB. Nothing bounded a template, and nothing recovered.

**Fix.** We expand each template ourselves, with the library's functions. One with a loop or variables is rewritten to pass all that it makes through a meter, which stops it at 1 MiB, at its deadline, or 200 calls deep. The text is reserved. An annotation that is cut keeps its last text or has the error, and its alert is sent. An evaluation changes no state until it has succeeded, and runs under a recover.

**Test.** `rules.TestATemplateThatRunsAwayCostsOnlyItsText`, `TestTheTextOfAllAlertsIsBounded`, `TestTheTextOfAllRulesIsBounded`, `TestAPanicCostsOneEvaluation`.

**Cost.** Prometheus allows 16 MiB. The error of a rewritten template has other column numbers.
