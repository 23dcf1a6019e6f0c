# E8: Prometheus's engine stops between two windows

**Showed:** A query of 65 bytes that is left to the engine ignored its timeout.

**Cause:** The engine looks at its context once for each series, and one series can have millions of windows.

**Fix:** `upstream/stop.go` wraps each function over a range, so that every window looks at the context. `label_replace` and `sort_by_label` run as hooks that can be stopped, and `info` refuses names that it could take too long to match. Nothing is refused for its price.

**Test:** `query/root`: `TestWorkStopsWithItsContext`.
