# PA5: A shorter late window sealed HA samples that were set aside

- **Found by** a model that read the code, as a lead. A test on three stores in one process then showed it.
- **Showed.** A standby's own series had five samples of the last minute set aside, each with a 202. The late window went from 2 hours to 30 s, and the older ones were never stored.
- **Cause.** A parcel stops waiting when the seal comes near. A shorter window moves the seal in one step.
- **Fix.** The query node first tells each deciding shard of the coming window, and waits until the parcels that it would seal are decided (`ha/window.go`). It does so from cluster version 3 on.
- **Failed attempt.** The book was given a forecast of the seal for the next 10 s. That presumed that the seal moves up gradually, which it does only after a hold.
- **Cost.** Shortening the window takes a call to each shard, and up to 3 s longer while one is down.
- **Left,** by reading. A shard that does not answer that query node for 3 s is not waited for. If it takes other nodes' writes meanwhile, the seal does not hold for it.
- **Test.** `ingest.TestAShorterLateWindowSealsNoSampleThatIsSetAside`.
