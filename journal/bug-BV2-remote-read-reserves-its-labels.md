# BV2: a remote read of series with many short labels took four times what it reserved

**Showed.** 120 reads in one request, of 40 series with 250 labels each: the heap grew by 111 MiB, and the pools by 27.

**Cause.** The reply of the kind `SAMPLES` has a struct of 64 bytes for each label. Only points were reserved.

**Fix.** Each series of that reply reserves for itself and its labels.

**Test.** The remote reads of `TestRequestsHoldWhatTheyReserveAndStopWithTheirClients`.
