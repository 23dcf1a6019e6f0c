# PR1: A slow leader's stretch hid a standby's last samples

- **Found by** `TestStoresEqualTheModelOfHAGroups`, at seed 880007. It was never released.
- **Showed.** The leader's last samples were just under 5 minutes apart, and the standby went on. Its samples showed in the model, and not in a query.
- **Cause.** `Stretch.Alone` took a standby to wait for one and a half of the leader's intervals. But the leader keeps nobody waiting once its sample is stale, which is sooner at intervals of over 200 s.
- **Fix.** A stretch reaches at most one lookback beyond its last sample.
- **Test.** `TestASlowStretchIsNotAloneOnceItsLastSampleIsStale`.
