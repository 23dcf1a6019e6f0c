# RS5: a query node that was removed from the topology kept its rule groups

**Found** as a lead in the project's own notes. A model that tested rules reproduced it.

**Showed.** One of two query nodes was taken out of the topology, and left running. 20 s later it was still ready and ran 3 of 8 groups, while the other ran all 8. In the tester's runs the others then got an edited file, and 4 false ends were sent in 96 s.

**Cause.** It heard the others, but they no longer asked it. Nothing checked that a running node is still listed.

**Fix.** It is unready once a listed query node has answered that it can read, and until it is listed again. An unready node hands its groups over. On real nodes with credentials, it had none after 20 s.
It does not step down at once, since a topology may replace all query nodes before the new ones run.

**A bug of that fix.** It also stepped down, for good, for a listed node that was far behind and could answer only for the past. A model that read the fix suspected it, and a test showed it. That node must now be at most 5 s behind it.

**Cost.** A balancer drops the node, even if the listed ones fail later. A node that never gets the new topology does not know, and goes on as before.

**Tests.** `query.TestARemovedNodeIsReadyOnlyUntilAnotherServes` and `TestARemovedNodeDoesNotStepDownForOneThatIsBehind`.
