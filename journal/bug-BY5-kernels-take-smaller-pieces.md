# BY5: a kernel ran for over a second, and sorted before it reserved

**Showed.** `stddev_over_time` over one dense series went on for over a second of CPU after its client had left. `mad_over_time` held 9 MiB with nothing reserved.

**Cause.** A kernel that cannot slide was given 500 million reads of a sample at once. Its scratch was reserved afterwards, unless the series was over 4 MiB.

**Fix.** It gets 33 million, or 4 million if it reads each window whole. The scratch of one window is reserved first. An ordinary series is told by its size, and so needs no pass over its runs.

**Test.** `TestRequestsHoldWhatTheyReserveAndStopWithTheirClients` in `cmd/fanout`.

**Cost.** A quantile whose steps times the samples of a window pass 4 million sorts a window anew twice as often.
