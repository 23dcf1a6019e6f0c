# UP6: A sender with both pairs of labels lost scrapes at `--finish`

- **Found by** a model that tested upgrades.
- **Cause.** Version 3 gives it another name, so it passed for its own standby.
- **Fix.** A report has the former id too. The first sender to name it keeps it, with its turns. No cost was measured.
- **Test.** `TestASenderWithBothPairsOfLabelsKeepsItsTurnsAtTheUpgrade` in `internal/ingest`.
