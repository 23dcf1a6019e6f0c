# BU2: a read of a snapshot at a negative offset was an internal error

**Showed.** The call failed as the store's own fault, and not as a bad request.

**Cause.** The offset went to the file unchecked.

**Fix.** It is refused as bad data.

**Test.** `transfer.TestAnOfferKeepsItsFilesUntilItsLastReadHasEnded`.
