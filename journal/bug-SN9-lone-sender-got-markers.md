# SN9: A sender with no twin got stale markers

- **Found by** a model that tested senders.
- **How it showed.** A target that answered once and then failed was ended 10 s after its scrape.
- **Cause.** `review` took the holder's own failure for a standby's word.
- **Fix.** There is no doubt while the holder's later scrapes are kept. PA2 is what remains.
- **Cost.** It needs cluster version 3.
- **Test.** `TestALoneSendersFailedTargetIsNotEnded` in `internal/ingest`.
