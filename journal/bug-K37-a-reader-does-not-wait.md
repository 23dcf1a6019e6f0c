# K37: A rule may record from another group's previous result

Listed by a model that read the project's own documents, on 0.2.0. It is open.

- **How it showed:** If the source has a greater query offset, or is over 30 s late, the same query gives another value later.
- **Cause:** A reader waits for no evaluation that is due after its own, and for a late one only 30 s.
- **What failed:** Readers that feed no alerts waited for up to the lookback. Beside a source that is always slow, the reader's results were then late for good: by 87 s in `TestAReaderStopsWaitingForAGroupThatIsAlwaysSlow`, which allows 15. Beside an offset of a minute, the reader had no result for the last minute.
- **Why it stays:** The source's result does not exist when the reader is due. So the reader is either late, or reads the previous one, as Prometheus does. Waiting rule by rule ([186](186-stagger-groups-that-record-from-each-other.md)) would leave the same choice for the rule that reads.
- **Test:** `TestKnownAReaderWaitsForASourceWithAGreaterOffset` is expected to fail.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
