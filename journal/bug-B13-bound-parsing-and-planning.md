# B13: parsing and planning are bounded before they begin

**Showed:** With `timeout=1s`, one query planned for 35 s, and another parsed for over 45 s.

**Cause:** For the first, see [E11](bug-E11-bound-what-planning-prints.md). In the second, the parser walks each range that ignores case, rune by rune.

**Fix:** `CheckPatterns` counts those runes from the text, before it parses anything, and refuses about a second's worth with 400.

**Test:** `plan`: `TestWhatIsTooCostlyToPlanOrToMatchIsRefused`.
