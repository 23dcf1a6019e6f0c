# IX13: `ha-pairs` failed now and then on a right answer

**Showed.** In 1 of 8 runs: "sender 1 got 202, and all are stored". The cluster's files had that sample for 13 of the request's 24 series, so 202 was right.

**Cause.** The check compared the status of a whole request with each series alone. That held while all series changed hands at one time. Since I2 a better sender claims
its series when its own samples arrive, and two requests may reach two shards in either order (I15).

**Fix.** The test was wrong. It now demands 204 if the request's samples are stored for all of its series, and 202 if not.
Since I2 the fault's second cut-off forces no takeover, so a leader is now also killed or paused as the first sender takes its series back.

**Test.** The fault `ha-pairs`.
