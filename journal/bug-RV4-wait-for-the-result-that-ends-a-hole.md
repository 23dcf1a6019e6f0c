# RV4: readers recorded wrong values at the ends of a hole

**Showed.** In most random stories of a chain of three groups, the last recorded 0 for `y or vector(0)` where the hole of the second ended, and an alert on absence could fire.

**Cause.** A reader went on at the present if its source was not due again yet, though that had no result within the lookback. And a gap of 5 minutes counted as bridged, though the result before it is an interval and an offset older.

**Fix.** A reader leaves out the whole hole, and waits for the result that ends it. A gap is bridged only if that last result is within the lookback. What a reader leaves out for its source is always a hole.

**Test.** `rules.TestAReaderWaitsForTheResultThatEndsAHole`, `TestALookbackBridgesAnIntervalLessThanItsLength`, `TestHolesAreFilledWithWhatWasLeftOut`.

**Cost.** The reader's alerts are late by up to one more interval of each group before it. It does not wait for a source whose interval is 5 minutes or more, which no lookback bridges anyway.
