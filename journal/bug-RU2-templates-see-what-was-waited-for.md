# RU2: in catching up, a template missed what another group had only just recorded

**Showed.** With replicas that lag, a label that queries another group's result got an old value after an outage. So an alert ended, and one with other labels fired.

**Cause.** RV1 made the rule's own query strong, but not those of its templates.

**Fix.** They follow the same rule.

**Test.** `rules.TestATemplateSeesWhatItsGroupHasWaitedFor`.

**Cost.** As RV1. A group still waits only for the groups that its expressions read, since a template's query is known only once it runs.
