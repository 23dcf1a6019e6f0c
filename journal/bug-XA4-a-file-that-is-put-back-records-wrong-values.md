# XA4: A file that is put back records wrong values

- **Found by** a model that tested rules.
- **Showed.** A file was deleted, and put back a minute later. Its readers' values, and those of a reader in another file, were not what their queries then gave.
- **Cause.** A group that returned made up for the time in which it was gone, under readers that had run on time. And readers waited for a source that is over 30 s late only after an outage.
  The second also showed without any edit, when the only node with some files was down for minutes while another kept the cluster up.
- **Fix.** A group that returns begins at its return, as in Prometheus. A group that is taken over more than 15 s behind waits for its late sources until it is on time, for at most 5 minutes.
  At first that went by a node's own record too, in which a group from the API seems to return at each start. Seed 7212 of `TestRulesGoOnThroughTheFinishOfAnUpgrade` showed the evaluation that this lost.
- **Costs.** What a group owed when it was removed stays a hole. Under cluster version 3 there is no shared record, so a group that returns still makes up.
- **Tests.** `TestAFileThatIsPutBackChangesNoRecordedValue` and `TestGroupsWhoseOnlyNodeWasDownMakeUpInOrder`.
