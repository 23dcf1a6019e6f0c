# BV8: a query node wrote its cache after it had stopped

**Showed.** `TestRequestsHoldWhatTheyReserveInTheCacheToo` once could not remove its folder, on a busy machine.

**Cause.** The node told the cache's writer to stop, but did not wait for it, and gave up the folder's lock. No answer was at risk, since a file that is cut short fails its checksum.

**Fix.** It waits.

**Test.** `TestAQueryNodeKeepsItsFolderUntilTheCachesWriterHasEnded` in `cmd/fanout`. See also BN1.
