# NF3: The sweep of a sender that was only cut off left holes

- **Found by** a model that tested the newest fixes.
- **Showed.** A sender was cut off for 70 s, and then delivered everything. Its own alerts were absent for 4.9 to 49.9 s, and a series with timestamps of its own for 3.5 s.
- **Cause.** The sweep for [HY3](bug-HY3-a-dead-senders-alert-is-not-swept.md) placed its markers by the target's times. A marker hides a series until its next sample.
- **Fix.** The shard places each marker by the series' own last three samples, just before one that was due (`Sweep.MarkerTime`). It writes none if they are uneven or too few, if no sample was due, or if that time is sealed.
- **Cost.** Those series of a dead sender show for 5 minutes. A sweep has a new field, which only cluster version 3 sets.
- **Still open.** The marker stays, and hides an even series for 41 ms, since [VF3](bug-VF3-a-marker-takes-a-backlogs-time.md). A sample at the marker's very time is refused. If the backlog has another pace than the samples before, the hole lasts until its next sample. To withdraw a marker, a write would have to remove a stored sample, which was not tried. `TestKnownABacklogWithdrawsASweepsMarker` shows it.
- **Failed attempt.** Without those markers, that test passed and both of HY3's failed. A dead sender and one that is cut off send the same until the backlog comes, so only a withdrawal mends both.
  Storage can take out only whole series, and a pinned read undoes only additions.
- **Test.** `ingest.TestASweepLeavesNoHoleIfTheSenderWasOnlyCutOff` and `shard.TestAPacedSweepMarksOnlyJustBeforeASampleThatWasDue`.

This went with the design that caused it. Cluster version 4 stores every sender's samples, and merges them when reading: see [700](700-the-rule-for-ha-groups.md) and [710](710-every-shard-gets-every-pulse.md).
