package shard

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A child begins with all of its parent's state, series ids included, but with only its own series and HA groups.
//
// The shard's writes wait while it splits. Most of that work is to flush the head and to hash the series, so an earlier
// entry has each replica do both in the background. The split then deals only with what has come since.

var _ replica.Splitter = (*Machine)(nil)

// Split makes the next split that the topology plans for a shard that this replica leads, and reports whether there was one.
func (r *Replica) Split(ctx context.Context) (bool, error) {
	next, planned, err := r.group.NextSplit(ctx)
	if !planned || err != nil {
		return false, err
	}
	m := r.machine
	if r.Status().Unconfirmed { // No other shard could tell a child that it has gone back.
		return false, errors.New(whyUnconfirmed)
	}
	warning, err := r.propose(ctx, m.command(kindSplitComing, &shardpb.SplitComing{From: uint64(next.From)}))
	if err != nil {
		return false, err
	}
	if warning.receipt.Moved { // The last split had yet to be applied.
		return true, nil
	}
	if err := r.await(ctx, func() bool { return m.Durable() >= warning.receipt.Index && !m.hashing.Load() }); err != nil {
		return false, err
	}
	if err := r.group.Split(ctx); err != nil {
		return false, err
	}
	return true, r.await(ctx, func() bool { return !r.Status().Range.Has(next.From) })
}

// await returns once a condition holds, unless the replica loses the lead first.
func (r *Replica) await(ctx context.Context, holds func() bool) error {
	for !holds() {
		if s := r.group.Status(); !s.Leader {
			return &replica.NotLeaderError{Shard: r.ID, Leader: s.LeaderName}
		}
		if !sleep.For(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

// expectSplit changes no state.
func (a *entryWriter) expectSplit(body []byte) error {
	var coming shardpb.SplitComing
	if err := wire.Unmarshal(body, &coming); err != nil {
		return err
	}
	m := a.Machine
	m.saveThrough = a.index
	m.db.Hurry()
	if m.hashing.CompareAndSwap(false, true) {
		owned := m.owned.Range
		m.flusher.Go(func() {
			defer m.hashing.Store(false)
			_, _ = m.findUpper(owned, topology.Hash(coming.From)) // or else the split does
		})
	}
	return nil
}

func (m *Machine) findUpper(owned topology.Range, from topology.Hash) (*samples.Upper, error) {
	upper, err := m.db.Upper(from, m.fence.placer(owned), m.upper.Load())
	if err == nil {
		m.upper.Store(upper)
	}
	return upper, err
}

// divide returns the birth that a split is, and the child's series.
func (m *Machine) divide(s replica.Split) (topology.Birth, *samples.Upper, error) {
	own := m.owned.Range
	if s.From <= own.First || s.From > own.Last {
		return topology.Birth{}, nil, fmt.Errorf("shard %d begins at hash %#x, which does not divide shard %d", s.Child, s.From, m.config.Shard)
	}
	m.awaitFlush()
	upper, err := m.findUpper(own, s.From)
	return topology.Birth{Parent: m.config.Shard, Child: s.Child, Range: topology.Range{First: s.From, Last: own.Last}, Index: s.Index, Stamp: m.stamp}, upper, err
}

func (m *Machine) Bear(s replica.Split, heir replica.Machine) error {
	child := heir.(*Machine)
	return m.guard(func() error {
		birth, upper, err := m.divide(s)
		if err != nil {
			return err
		}
		if err := m.flushAll(); err != nil {
			return err
		}
		state := m.state()
		for _, p := range parts {
			p.bequeath(m, state, birth)
		}
		first := samples.Checkpoint{Applied: s.Index, Meta: m.encode(state)}
		if err := child.replace(func() error { return child.db.Inherit(m.db, upper.Set, first) }); err != nil {
			return err
		}
		child.carryOnFrom(m)
		return nil
	})
}

// carryOnFrom gives a child what its parent knows beside its state. Without that, the split would look like an outage.
func (m *Machine) carryOnFrom(parent *Machine) {
	m.servedWithoutRows.Store(parent.servedWithoutRows.Load())
	m.confirmed.Store(parent.confirmed.Load())
	m.news.Add(parent.news.Get())
	m.uptime.Store(parent.uptime.Load())
	m.written.Store(parent.written.Load())
	m.wallOffset.Store(parent.wallOffset.Load())
	m.showEntry(parent.shown.Load().clockTrusted)
}

func (m *Machine) Shed(s replica.Split) error {
	return m.guard(func() error {
		birth, upper, err := m.divide(s)
		if err != nil {
			return err
		}
		m.applied = s.Index
		m.owned, _ = m.owned.Divide(birth)
		m.showEntryWith(func() { m.db.Forget(upper.Set) })
		m.upper.Store(nil)
		for _, p := range parts { // after the range, which a call checks again at its end
			p.shed(m, birth)
		}
		m.recount()
		m.startCheckpoint()
		m.config.Logger.Info("the shard has split", "child", s.Child, "seriesLeft", m.db.Count(samples.StoredSeries))
		return nil
	})
}
