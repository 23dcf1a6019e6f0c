# Proof from the series' own shard

Turns rest on guesses about targets and twins, and each wrong guess lost samples (SN1, SN2, SN6, K1, K21). [400](400-turns-for-targets-proof-for-series.md) planned to have each drop need proof.

## The choice

400 had the deciding leader remember each series that it had kept. That shows a verdict and not a stored sample, takes memory, and needs the probe anyway after each change of leader. So only the probe was built.
The query node asks each series' shard for the times of its samples, and the ruling says which of those are the sender's own.

A parcel is a delayed request. When it is due, a query node probes again and pleads for what is left, so the log need not hear of the holder's series.

**Cost.** Each write of a standby makes one more round, to every shard that has one of its series, with a read of recent samples for each sample. Each series that a standby brings first takes a log entry, and so does a scrape that is dropped at a handback.
The elected sender's writes make no more calls. Throughput was not measured. If it matters, 400's memory fits in front of the probe as a cache.

## What failed

| Attempt | What happened |
| --- | --- |
| Store each parcel as soon as it is decided | It passed for another sender's sample near the next parcel: 15 to 20 of 1,500 samples lost. All parcels of a round are now probed for first |
| Take only the target's own turns for the sender's | After a target was divided, 13 of 15 stories of strangers failed. After a merge, 7 of 40 small pairs had flaws. Hence `Terms.moved` and `Member.merged` |
| Join all of a series' pleas within 5 minutes | A state that flapped three times passed for lasting, since its other samples had proof and were never pleaded |
| Store a series that lives only in a takeover's gap, each sample with a marker behind it (PA1) | The judge passed. `ha-handover` then counted 56 series for 48; a query at such a sample's very time sees it beside the old version |

The last has no way out while turns are 10 s apart: at an interval of 2 s, three scrapes fit into that gap, in which the old holder's version must show.

A stuck queue and another site's series look alike. The stories demand that a backlog makes a target one sender's again, so parcels wait six takeovers where the target is beyond doubt, and one elsewhere.

## Left

- Stores do not record who wrote a sample. One of the sender's own that is stored between a ruling and its probe can pass for proof. The dropped sample is then still near a stored one.
- `strangers.go` and `watch.go` stay in force. They keep strangers' brief series, and cause K7.
- K30 and K31 were not tried.
- With `-ha.stories=5`, the story `30s,failed_scrapes,seed=2` of `TestAPairReadsAsOneSender` counts twice, which it did not before. Its standby has a state in three scrapes in a row that the holder misses. That is the price of storing what lasts.

## Tests that changed

- `TestASteadyPairWaitsForNoLogEntry` allows a standby to wait with a series that has nothing stored in the last 10 s.
- `scrapeVLLM` had each sender send its own version for 15 minutes, and both are now stored. Its versions now last for two scrapes.
