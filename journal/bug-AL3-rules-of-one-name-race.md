# AL3: Rules of one name in a group raced, so the wrong value could be recorded

Found by a model that tested rules, on 0.2.0.

- **How it showed:** Rules of one name in a group raced, so the wrong value could be recorded.
- **Cause:** They ran at once, and the first write stayed.
- **Fix:** They claim their series in order, and wait for the write of any earlier claim. Queries still run together, so they can be fused.
- **Cost:** A rule's write waits for the queries of its earlier namesakes.
- **Test:** `TestRulesOfOneNameWriteInTheirOrder`.
