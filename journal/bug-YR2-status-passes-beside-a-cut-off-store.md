# YR2: `fanout status` passed for 5 s beside a store that had lost both peers

**Found by** a model that checked a record of requests, on real processes.

**How it showed.** Query nodes still reached the store. An operator who stopped another zone on the status's word stopped all writes.

**Cause.** A replica reported a broken link only if the third store heard both ends.

**Fix.** It also reports being out of touch with all other holders, after 1.2 s.

**Cost.** None.

**Test.** `TestAStoreThatLosesBothPeersSaysSo`.
