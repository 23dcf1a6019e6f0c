# DZ5: a block without statistics is imported

**Showed.** In a test: `fanout import` sent nothing of a block whose `meta.json` had no `stats`, and reported success. Prometheus serves such a block.

**Cause.** A block counted as finished once as many series were done as its statistics said, which was 0.

**Fix.** The state file marks a block as finished when its last series has been read. The statistics serve only the progress bar.

**Test.** `TestABlockWithoutStatisticsIsImported`.
