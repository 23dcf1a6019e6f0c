# YL2: a plain export writes both senders of an HA pair

**Found by** a model that tested leads.

**How it showed.** A large metric also had series with the replica label as a plain one. The export had 192,002 samples where queries saw 96,002.

**Cause.** The read was divided by that label, and a matcher that needs it selects the senders' copies.

**Fix.** Remote read names the replica labels in a header, and neither the export nor `import --from` divides by one.

**Cost.** It covers the query node's present replica labels, and not one that an earlier `--ha-replica-label` named.

**Test.** `TestAnExportLacksNothing`.
