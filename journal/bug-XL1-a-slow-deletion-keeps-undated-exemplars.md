# XL1: a slow deletion kept the exemplars from before an upgrade's finish

- **Found by** a model that tested the fix of [WH7](bug-WH7-a-held-deletion-drops-newer-exemplars.md), which caused it. It was never released.
- **Showed.** A store was paused for 15 s during a deletion, which got 204. Once the series was written again, its deleted exemplar showed, also after a purge.
- **Cause.** Such a deletion left all exemplars to the nodes' own sweep, which can judge only those with a date. They get one from cluster version 3 on.
- **Fix.** It drops all under version 2, and those without a date under version 3, by the call `exemplars.drop-undated`.
- **Test.** `exemplars.TestDropCanTakeJustTheUndated`. Only the finder's script shows the whole case, before and after an upgrade's finish.
