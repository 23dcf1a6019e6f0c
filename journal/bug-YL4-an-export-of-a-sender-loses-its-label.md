# YL4: an export of one sender loses its label

**Found by** a model that tested leads.

**How it showed.** `--match '{__replica__="b"}'` wrote series without that label, and others that did not match. Two such selectors failed.

**Cause.** Remote read took each such selector for a Prometheus that reads its own series back.

**Fix.** Fanout's own commands say in a header that they are no sender. Selectors then mean what they do in a query.

**Cost.** None.

**Test.** `TestAnExportLacksNothing`.
