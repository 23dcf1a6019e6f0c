# S9: `--skip-refused` skipped series over a limit

**Showed.** With the limit raised, a new run sent nothing: 750 of 3,000 samples were stored.

**Cause.** Every 400 was skipped, and its series were recorded as done.

**Fix.** A reply lists its reasons in `Fanout-Refused`. The import skips only samples that are too old, in conflict or invalid, and counts them. It records no progress in a block once it has skipped one.

**Test.** `importer.TestWhatWasRefusedIsNoProgress`.

**Cost.** A later run sends such a block again, from its first skipped sample.
