# SE5: a query of the present needs the bucket (open)

**Found by** a model that read the seams between mechanisms, and shown on real processes by another.

**How it shows.** A pair's series ended on a day that is now cold, and returns with the standby's sample first. With the bucket away, an instant query of it gets 503, and so does a count of its job. Rules read the same way.

**Cause.** `Merger.isSlow` asks `Past.Last` for the standby's last earlier sample, without a bound.

**Proposed fix, not tried for lack of time.** Bound that look back to the days that are always local. A series that is slower than that would then show only from the leader.

**Test, expected to fail.** `store.TestKnownAPairsPresentIsReadWithoutTheBucket`.
