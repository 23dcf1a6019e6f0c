# RG3: one sender's series is dropped if its twin has a gap

- **Found by** a model that checked a record of requests.
- **Showed.** A series of 6 to 8 scrapes was lost whole if the twin missed two scrapes near its end, or a handback touched it. 0.2.0 loses it too.
- **Cause.** `lasts` in `ha/appeal.go` went only by the holder's present run, and gave up if any of the holder's dropped scrapes touched the stint.
- **Fix.** A member remembers its last four lapses, the gaps between runs of good scrapes. The overlap reaches from the first to the last time within the stint at which another sender delivered in turn.
  It must be over a scrape and over 10 s. A lapse that is forgotten counts as delivered, so it drops nothing.
- **Not chosen.** The longest unbroken overlap loses a series of six scrapes whose twin misses the middle two. To ignore lapses would store a state that the standby saw while the holder restarted, beside the holder's version.
- **What failed.** An overlap that reached across the holder's dropped scrapes mixed senders in 2 of 120 stories of failing scrapes: the holder's good scrapes had been dropped, and they had the series. Such a scrape now cuts the overlap.
- **Numbers.** In 1,200 random stories of a pair with one fault and a series of one sender, those that lost the whole series fell from 76 to 49, and those that lost its tail from 14 to 2.
  Of the rest that were read, all are brief, are cut into brief pieces by failed scrapes, or lie mostly in a takeover's gap ([PA1](bug-PA1-a-pair-without-up.md)).
- **Test.** `TestOneSendersLastingSeriesIsStoredWhateverFollows` and `TestAStateInTheHoldersLapseIsNoLastingSeries` in `internal/ingest`.
- **Cost.** `Past.lapses` is a new field of cluster version 3, with up to four spans for each sender of a target that has failed or been silent.
