# XZ8: A removed group's stale markers are dated back past its readers

- **Found by** a model that followed up suspicions from reading the code.
- **Showed.** After a group was removed, 15 values that another group had recorded from it were of times at which their query gave nothing.
- **Cause.** The markers are written two intervals after the removal, in case the group was renamed, but had the time of the removal.
- **Fix.** If any rule may read the metric, they get a time 5 s past the furthest that such a rule has read. Otherwise they are dated back as before, and as in Prometheus.
- **Costs.** Such series show for two intervals and about 10 s more. A reader in a file that the retiring node lacks is not known to it.
- **Test.** `TestTheEndOfARemovedGroupUndoesNothingThatItsReadersRecorded`.
