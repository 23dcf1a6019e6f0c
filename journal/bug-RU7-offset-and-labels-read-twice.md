# RU7: An edit of both offset and labels read times twice

Found by a model that tested the fixes of rules, on `0eb8c8c2`.

- **How it showed:** An outage that had ended was paged again.
- **Cause:** The last sample time was known only to rules that stayed.
- **Fix:** The group keeps that of the rules that have left.
- **Cost:** None known.
- **Test:** `TestAnEditOfOffsetAndLabelsReadsNoTimeTwice`.
