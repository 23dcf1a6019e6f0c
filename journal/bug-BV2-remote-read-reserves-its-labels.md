# BV2: a remote read of series with many short labels took four times what it reserved

**Showed.** One request of 30 reads, each of 300 series with 250 labels, took a query node of 128 MiB to 191 MiB.

**Cause.** The reply of the kind `SAMPLES` has a struct of 64 bytes for each label. Only points were reserved.

**Fix.** Each series of that reply reserves for itself and its labels.

**Test.** The remote reads of `TestRequestsHoldWhatTheyReserveAndStopWithTheirClients`.
