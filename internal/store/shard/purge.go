package shard

import (
	"context"
	"fmt"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// Purge has each replica begin one, by a deletion without ids. No selector finds
// a series that has expired or was refused, yet the index or the log may have its labels.
func (r *Replica) Purge(ctx context.Context, hashes topology.Range) (*deletion.Reply, error) {
	result, err := r.propose(ctx, r.machine.commandFor(hashes, kindDeletion, &shardpb.Deletion{MaxT: -1})) // An empty body would be taken for any hashes.
	return &deletion.Reply{Moved: result.receipt.Moved, Index: result.receipt.Index}, err
}

// beginPurge leaves the last deletion's stamp, since no write or answer is affected.
func (a *entryWriter) beginPurge() {
	a.awaitFlush()
	a.changes.ForgetLabels()
	exemplarsPart{}.erase(a, setOf(nil, 0))
	a.purgeCold()
	a.db.Erase(setOf(nil, 0))
	a.lastDeletion.Store(&lastDeletion{a.index, a.lastDeletion.Load().stamp})
}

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
