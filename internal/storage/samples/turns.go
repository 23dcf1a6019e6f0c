package samples

import "github.com/fanoutdb/fanout/internal/storage/pairs"

// Turns says which sender leads each HA group, and when. The writer derives it, and it is never modified.
//
// It is no part of the DB's files, so the writer sets it again after each load. The undo list keeps
// the Turns from before each of its entries, so that a pinned view has those of its pin.
type Turns struct {
	Groups map[pairs.Group]pairs.Turns
	// ReplicaLabels are the names by which the groups' senders have named themselves, in order.
	ReplicaLabels []string
}

// Of returns one group's turns. t may be nil.
func (t *Turns) Of(group pairs.Group) pairs.Turns {
	if t == nil {
		return nil
	}
	return t.Groups[group]
}

// SetTurns replaces the Turns as part of the current log entry, or of the loaded checkpoint if no entry has begun.
func (db *DB) SetTurns(t *Turns) {
	u := db.writer.undo
	if u.entry.index != 0 {
		u.list()
	}
	u.turns.Store(t)
}

// Turns returns those at the view's pin, or else those of when it was taken. They are nil until the shard has had a copy.
func (v *View) Turns() *Turns { return v.turns }
