# Successors wait for the sweep

After a handover, the old holder's series showed beside their successors for the 10 s until the sweep (K30).

| Option | Why not |
| --- | --- |
| Sweep at the ruling | The new holder's other queues have yet to deliver, so most of the target's series would get a marker and vanish for seconds |
| Set the whole first scrape aside, as [400](400-turns-for-targets-proof-for-series.md) planned | Every takeover would show 10 s later, and all its samples would pass through one shard's log |

Neither was built. Instead the *set* of series stays as it was until the sweep. A sample of a series that shows is stored at once. One that begins or ends a series goes into a released parcel, which is ordered straight after its target's sweep.
Markers wait too, or a pod that is replaced in the second scrape would be missing.

**Cost.** For about 10 s after a handover, the new holder's writes probe their shards, as a standby's do. Its new series show that much later, get 202, and lose the exemplars of those samples. Throughput was not measured.

**Left.** The sweep and the parcel are two writes, and a query between them sees neither version. Without room, or within a minute of the seal, successors are stored at once.
Series with timestamps of their own, and targets that move between shards, were not looked at.

## Rare stories

With 15 seeds, 5 of 900 stories of a pair failed.

- In three, the holder died between two requests of a scrape, and some series had a gap of over a takeover. A sample that bridges such a gap is now stored. Its series shows anyway, so nothing counts twice.
- In two, a state passed for lasting although the holder brought it within two scrapes. Its stint had counted samples that only *arrived* before the holder's.

`TestAPairReadsAsOneSenderInRareStories` has all five.

A sender that returned and died again left a gap of 35 s at an interval of 5 s. It does so only by 0.2.0's rules, as `TestAFailedHandbackLeavesNoLongerGapThanATakeover` shows with `-ha.version=2`.
