package placement

import "github.com/fanoutdb/fanout/internal/base/topology"

// A Need asks the deciding shard for room for new series of a key: for a first row, or for more than a row allows.
type Need struct {
	ID      ID
	Waiting int64 // the series that wait for the answer, on all shards

	// The rest is set once a shard has had no room.
	Row    *Row           // under which it had none
	Owned  topology.Range // the shard's
	Active int64          // the key's active series there
	Full   bool           // a limit on series is in the way, and not just the quota

	Size int64 // the key's active series on all shards, if the deciding shard has found that out
}

// IsMetBy reports whether a table has the answer.
func (n Need) IsMetBy(t *Table) bool {
	row, known := t.Row(n.ID)
	return known && (n.Row == nil || row.Follows(n.Row))
}

// Needs has one need for each key.
type Needs map[ID]Need

// Add merges needs with those of the same keys. Of the shards that have had no room, it keeps the one that is worst off under the latest row.
func (ns Needs) Add(needs ...Need) {
	for _, need := range needs {
		old := ns[need.ID]
		waiting := old.Waiting + need.Waiting
		switch {
		case old.Row.Follows(need.Row):
			need = old
		case need.Row.Follows(old.Row):
		case old.Full && !need.Full, old.Full == need.Full && old.Active > need.Active:
			need = old
		}
		need.Waiting = waiting
		ns[need.ID] = need
	}
}
