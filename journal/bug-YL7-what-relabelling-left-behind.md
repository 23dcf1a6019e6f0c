# YL7: Exemplars, metadata and a third rival got past relabelling

This is also YL8 and YN4.

**Found by** a model that followed leads, and one that tested the shard's first rule.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| YL7 | A refused series' exemplar showed under the series that it would have merged with | Only samples carried their origin | Exemplars carry it too, and a rival's are dropped | `TestARivalsExemplarIsNotTheHolders` |
| YL8 | A renamed metric's metadata kept the old name | It was passed on as sent | A series' metadata takes its new name. That of remote write 1.0 belongs to no series, and stays as sent | `TestASeriesMetadataFollowsItsNewName` |
| YN4 | One of two rivals ended, and the contested holder was stored again | All rivals shared one life | The last rival has its own. Outside HA copies the holder is now always stored | The story "a copy with two rivals" |
