# E17: lists of labels travel apart from the text

**Showed:** `sum by ("inf") (x)` got a 503 which said that every shard was lost.

**Cause:** The printer does not quote `inf`, `nan` or `without`, and the store's parser refused them.

**Fix:** A fragment has the lists of `by`, `on` and `group_left` apart from the text.

**Test:** `query/root`: `testdata/odd`; `plan`: `FuzzNamesAndFillsReachAStore`.

**Cost:** The format of a fragment changes.
