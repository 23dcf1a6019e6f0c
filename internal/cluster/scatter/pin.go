package scatter

import "github.com/fanoutdb/fanout/internal/cluster/feed"

// A Shard is what a call asks of one shard. A call names no other shards than its own.
type Shard struct {
	ID int
	// History is the low half of the identity of the history that the query node goes by, or 0 if it knows of none.
	History uint32
	// Children says how many have split off it, and so which hashes are asked for.
	Children int
	Pin      feed.ShardPin
}

// Allows reports whether a replica of that history may answer. Its store may have changed to it since its last report.
func (s Shard) Allows(history uint64) bool { return s.History == 0 || s.History == uint32(history) }

// Reaches reports whether a replica has all the samples that the job can read at a pin, given its last entry.
func (j Job) Reaches(pin feed.ShardPin, applied uint64, safeTime int64) bool {
	return applied >= pin.Least || j.QuietSince != 0 && safeTime >= j.QuietSince
}

// A Miss says why a replica that meets a job's demand cannot serve its pin.
type Miss uint8

const (
	NoMiss     Miss = iota
	Forgotten       // the replica no longer knows which samples came after the pin
	NotReached      // it has not applied the log that far
	OtherRange      // it has other hashes than were asked for, because of a split, or is comparing its series with other shards
	misses
)

// PinMissed is the error of a job that a replica in reach could have run at another pin.
type PinMissed struct {
	error
	Miss Miss
}

func (e PinMissed) Unwrap() error { return e.error }

// miss returns the greatest Miss of the shard's attempts.
func (t *shardJob) miss() (m Miss) {
	for _, a := range t.attempts {
		m = max(m, a.miss)
	}
	return m
}
