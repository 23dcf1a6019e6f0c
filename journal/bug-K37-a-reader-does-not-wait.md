# K37: A rule may record from another group's previous result

Listed by a model that read the project's own documents, on 0.2.0. It is open.

- **How it showed:** If the source has a greater query offset, or is over 30 s late, the same query gives another value later.
- **Cause:** A reader waits for no evaluation that is due after its own, and for a late one only 30 s.
- **What is left:** The result does not exist when the reader is due, so only a wait can mend that, and the reader's alerts would be late by as much. Waiting rule by rule ([186](186-stagger-groups-that-record-from-each-other.md)) has not been tried.
- **Test:** `TestKnownAReaderWaitsForASourceWithAGreaterOffset` is expected to fail.
