package shard

import "fmt"

func (m *Machine) Purged() (through uint64, done bool) {
	through = m.ErasedAt() // first, since it is set only after the DB has begun to purge
	return through, !m.db.Purging()
}

// HurryPurge is for a caller that waits for the purge. It ends the idle snapshots that hold that up, and reports whether it goes on.
func (r *Replica) HurryPurge() (purging bool) {
	r.group.EndUnpurgedOffers()
	return r.Purging()
}

func (m *Machine) whyPurgeFails() string {
	if err := m.db.PurgeErr(); err != nil {
		return fmt.Sprintf("its purge of deleted or split-off series keeps failing (%v): free some space or replace the disk", err)
	}
	if err := m.flushErr.Load(); err != nil && *err != nil && m.db.Purging() {
		return "its purge of deleted or split-off series waits for a checkpoint"
	}
	return ""
}
