# BY6: the engine could not be stopped in empty windows

**Showed.** `rate` over a dense series that had ended, left to Prometheus's engine, ran on without its client. The time grows by the samples of one step times the steps.

**Cause.** The engine walks its last buffer again for each empty window, and calls no function, which is where [E8](bug-E8-the-engine-stops-between-windows.md) looks at the context.

**Fix.** It does ask the series' iterator for its error each time, and now gets the context's.

**Test.** `TestRequestsHoldWhatTheyReserveAndStopWithTheirClients` in `cmd/fanout`.
