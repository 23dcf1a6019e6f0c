# YH8: an export fails beside a broken link

**Found by** a model that tested the fixes of the import and of retention.

**How it showed.** An export exited with 1 because its folder had an unrelated link whose target was gone.

**Cause.** The fix of YL6 made the listing of a folder fail at such a link, and return no names. That also hid the deletion marks in `markers/` from the import of one block, which was found by reading.

**Fix.** The listing returns all names with that error. Callers that look for one name go on, and the import's search for blocks still stops.

**Cost.** None.

**Test.** `TestARecordIsFoundBesideABrokenLink`.
