# HY1: A healthy pair's stale markers were both dropped

- **Found by** a model that tested HA pairs.
- **Showed.** A series lasted in the standby, the elected sender got it too, and both ended it 5 to 15 s later. Fanout still showed it after 100 s. It was a regression from 0.2.0.
- **Cause.** The standby's stint was ended to let the holder have the series. The holder's marker fell in the gap after that turn, and the standby's last samples and marker began a new stint, which passed for brief.
- **Fix.** A stint that goes straight on from one that has yielded is lasting too. Only samples without proof are pleaded, so the holder still gets the series if it goes on with it.
- **Test.** `TestASeriesEndsThoughTheElectedSenderGotItLate` and `TestASeriesThatChangesHandsByItselfEnds` in `internal/ingest`.
