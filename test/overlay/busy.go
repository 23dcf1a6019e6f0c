package overlay

// Busy has every query node count as busy. No read then catches up, and caches serve stale steps.
var Busy = []Edit{{"internal/query/catchup.go", "500 * time.Microsecond", "time.Second"}}
