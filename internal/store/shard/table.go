package shard

import (
	"context"
	"errors"
	"math"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/placement/placementpb"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// The deciding shard keeps the table of placement. Its leader plans, and the log has only the rows that came of that.
// Each such entry names the position of the table that it was planned for, and does nothing to another.

// Table returns the table of placement, which is empty but in the deciding shard.
func (r *Replica) Table() *placement.Table { return r.machine.table.Load() }

// ChangeTable commits the decision that has made next of the table t. It fails if the shard's table is no longer t.
func (r *Replica) ChangeTable(ctx context.Context, t, next *placement.Table) error {
	if r.machine.Version() < version.V4 {
		return failure.New(failure.Unavailable, "shard %d places series only from cluster version %d", r.ID, version.V4)
	}
	result, err := r.propose(ctx, r.machine.command(kindTable, next.Since(t.Position(), math.MaxInt64)))
	if err == nil && !result.changedTable {
		return failure.New(failure.Unavailable, "shard %d: %w", r.ID, placement.ErrOtherPosition)
	}
	return err
}

func (a *entryWriter) changeTable(body []byte) error {
	var change placementpb.Change
	if err := wire.Unmarshal(body, &change); err != nil {
		return err
	}
	next, err := a.table.Load().Apply(&change)
	if errors.Is(err, placement.ErrOtherPosition) {
		return nil
	}
	if err == nil {
		a.table.Store(next)
		a.changedTable = true
	}
	return err
}

// tablePart stays with the deciding shard. It names keys only by their hashes.
type tablePart struct {
	hasNoLabels
	outlivesBackups
}

func (tablePart) reset(m *Machine) { m.table.Store(new(placement.Table)) }

func (tablePart) save(m *Machine, s *shardpb.State) {
	if t := m.table.Load(); t.Position() > 0 {
		s.Table = t.Since(0, math.MaxInt64)
	}
}

func (tablePart) load(m *Machine, s *shardpb.State) error {
	t, err := new(placement.Table).Apply(s.Table)
	if err == nil {
		m.table.Store(t)
	}
	return err
}

func (tablePart) bequeath(_ *Machine, s *shardpb.State, _ topology.Birth) { s.Table = nil }
func (tablePart) shed(*Machine, topology.Birth)                           {}
