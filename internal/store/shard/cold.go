package shard

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A day is cold once it is sealed and older than the local retention. The state lists the objects that hold such days,
// period by period, and says as of which entry they had the shard's samples. A period is clean until it is written again.
//
// Package bucket does all the work, outside the log. Each replica swaps a clean period's blocks for stubs in its own time.
// So Apply must not depend on which it has, and reads no sample of a cold day: see coldwrite.go.
//
// The state is nil until the cluster has had a local retention. It is replaced and never changed, so any goroutine may read it.

// Cold returns the state as of the last entry, or nil.
func (r *Replica) Cold() *shardpb.Cold { return r.machine.cold.Load() }

// ColdIn returns the state in a checkpoint, or nil.
func ColdIn(c samples.Checkpoint) (*shardpb.Cold, error) {
	if len(c.Meta) == 0 {
		return nil, nil
	}
	s, err := decodeState(c.Meta)
	return s.Cold, err
}

// Save returns once a replica that has cold days has a checkpoint at some index or beyond.
func (r *Replica) Save(ctx context.Context, index uint64) error {
	for m := r.machine; m.Durable() < index; {
		if m.saveForCold.Store(index); !sleep.For(ctx, 50*time.Millisecond) {
			return fmt.Errorf("the replica has yet to write a checkpoint: %w", ctx.Err())
		}
	}
	return nil
}

// PeriodOf returns the one that begins at some time, or else an empty one.
func PeriodOf(c *shardpb.Cold, start int64) *shardpb.ColdPeriod {
	if i, found := findPeriod(c, start); found {
		return c.Periods[i]
	}
	return &shardpb.ColdPeriod{Start: start}
}

func findPeriod(c *shardpb.Cold, start int64) (int, bool) {
	return slices.BinarySearchFunc(c.GetPeriods(), start, func(p *shardpb.ColdPeriod, start int64) int { return cmp.Compare(p.Start, start) })
}

// IsClean reports whether a period's objects have just the shard's samples of their days.
func IsClean(p *shardpb.ColdPeriod) bool { return p.ListedAt != 0 && p.WrittenAt <= p.AsOf }

// ObjectsOf returns all that some periods list.
func ObjectsOf(periods ...*shardpb.ColdPeriod) (all []*shardpb.Object) {
	for _, p := range periods {
		for _, d := range p.Days {
			all = append(all, d.Block, d.Stub, d.Labels)
		}
		for _, c := range p.Cells {
			all = append(all, c.Cells, c.Stub)
		}
	}
	return all
}

// editCold replaces the state by a changed copy, which shares the periods. So those must be replaced in turn.
func (m *Machine) editCold(change func(*shardpb.Cold)) {
	c := copyOfCold(m.cold.Load())
	change(c)
	m.cold.Store(c)
}

func copyOfCold(c *shardpb.Cold) *shardpb.Cold {
	return &shardpb.Cold{
		Before: c.Before, MovedAt: c.MovedAt, Deleted: c.Deleted, Fence: c.Fence, SurveyedAt: c.SurveyedAt, Spared: c.Spared,
		ListedAt: c.ListedAt, PurgedAt: c.PurgedAt, Periods: slices.Clone(c.Periods),
	}
}

func setPeriod(c *shardpb.Cold, p *shardpb.ColdPeriod) {
	if i, found := findPeriod(c, p.Start); found {
		c.Periods[i] = p
	} else {
		c.Periods = slices.Insert(c.Periods, i, p)
	}
}

// advanceCold moves the boundary to an entry, and tells the DB what it may read during that.
func (a *entryWriter) advanceCold() {
	c := a.cold.Load()
	if local := a.settings.LocalRetention; local > 0 && a.version >= version.V4 && a.seal.Through != math.MinInt64 {
		aged := a.expiry.now() - local.Milliseconds()
		if c == nil {
			c = &shardpb.Cold{Before: math.MinInt64, Deleted: a.db.Deleted()}
		}
		if before := samples.FloorTo(min(aged, a.seal.Through), samples.DayMillis); before > c.Before {
			c = copyOfCold(c)
			c.Before, c.MovedAt = before, a.index
			a.cold.Store(c)
		}
	}
	if c == nil {
		return
	}
	if wanted := a.saveForCold.Load(); wanted <= a.index {
		a.saveThrough = max(a.saveThrough, wanted)
	}
	if a.absentAsOf != 0 && c.ListedAt <= a.absentAsOf {
		a.db.LeaveUnread(math.MinInt64)
	} else {
		a.db.LeaveUnread(c.Before)
	}
}

// noteColdChanges follows an entry's command, even one that has failed.
func (a *entryWriter) noteColdChanges() {
	c := a.cold.Load()
	if c == nil {
		return
	}
	for _, change := range a.changes.Pending() {
		first, last := max(change.MinT, a.expiry.hidden()), min(change.MaxT, c.Before-1)
		for start := samples.FloorTo(first, samples.PeriodMillis); first <= last && start <= last; start += samples.PeriodMillis {
			if p := PeriodOf(a.cold.Load(), start); p.WrittenAt != a.index {
				p = proto.CloneOf(p)
				p.WrittenAt, p.WrittenStamp = a.index, a.stamp
				a.editCold(func(c *shardpb.Cold) { setPeriod(c, p) })
			}
		}
	}
}

// deletedBefore is the bound for the DB. It deletes cold days only whole, since to reopen a part of one it would have to read it.
// That goes for local days too, since shards find a day cold at different times, and must all keep the same hours.
func (m *Machine) deletedBefore() int64 {
	if m.cold.Load() != nil {
		return samples.FloorTo(m.expiry.deleted, samples.DayMillis)
	}
	return m.expiry.deleted
}

// expireCold drops the days that the DB has deleted, and keeps an upload that is under way from bringing them back.
func (m *Machine) expireCold() {
	deleted := m.db.Deleted()
	if c := m.cold.Load(); c == nil || c.Deleted == deleted {
		return
	}
	m.editCold(func(c *shardpb.Cold) {
		c.Deleted, c.Fence = deleted, m.applied+1
		c.Periods = slices.DeleteFunc(c.Periods, func(p *shardpb.ColdPeriod) bool { return p.Start+samples.PeriodMillis <= deleted })
		if len(c.Periods) == 0 || c.Periods[0].Start >= deleted {
			return
		}
		p := proto.CloneOf(c.Periods[0])
		p.Days = slices.DeleteFunc(p.Days, func(d *shardpb.ColdDay) bool { return d.MaxT < deleted })
		p.Cells = slices.DeleteFunc(p.Cells, func(f *shardpb.ColdCells) bool { return len(p.Days) == 0 || f.FirstDay < p.Days[0].Day })
		c.Periods[0] = p
	})
}

// purgeCold has every object written again that has a series which the shard no longer has.
func (a *entryWriter) purgeCold() {
	if a.cold.Load() != nil {
		a.editCold(func(c *shardpb.Cold) { c.PurgedAt = a.index })
	}
}

// purgingCold reports whether the shard lists such an object, or the replica still has the stub of one.
func (m *Machine) purgingCold() bool {
	c := m.cold.Load()
	if c.GetPurgedAt() == 0 {
		return false
	}
	listed := map[string]bool{}
	for _, p := range c.Periods {
		if len(p.Days) > 0 && p.AsOf < c.PurgedAt {
			return true
		}
		for _, o := range ObjectsOf(p) {
			listed[o.Key] = true
		}
	}
	return slices.ContainsFunc(m.db.Stubs(), func(o samples.Object) bool { return !listed[o.Key] })
}

// Offload lists some periods' objects, which were made from these contents, and which another replica has compared with its own.
// It passes over a period that has changed since its AsOf.
func (r *Replica) Offload(ctx context.Context, from *samples.Contents, upload uint64, periods []*shardpb.ColdPeriod) error {
	entry := r.machine.command(kindOffload, &shardpb.Offload{Periods: periods, Upload: upload})
	if r.machine.db.Contents() != from { // The indexes may be those of another log.
		return errReplaced
	}
	_, err := r.propose(ctx, entry)
	return err
}

// SurveyObjects returns those that the shard lists now, and those that the replica has stubs of. If it leads, it can first move the fence.
// That spares one upload, whose keys so far the caller adds.
func (r *Replica) SurveyObjects(ctx context.Context, fence bool, spared uint64) (_ *shardpb.Survey, err error) {
	s := &shardpb.Survey{Fenced: fence && r.Status().Leader}
	if _, err = r.ReadIndex(ctx); err == nil && s.Fenced && r.Cold() != nil {
		var result outcome
		if result, err = r.propose(ctx, r.machine.command(kindOffload, &shardpb.Offload{Fence: true, Upload: spared})); result.receipt.Moved {
			err = errSplit
		}
	}
	listed := map[string]bool{}
	for _, o := range ObjectsOf(r.Cold().GetPeriods()...) {
		s.Keys, listed[o.Key] = append(s.Keys, o.Key), true
	}
	for _, o := range r.Samples().Stubs() {
		if !listed[o.Key] {
			s.Keys = append(s.Keys, o.Key)
		}
	}
	hashes := r.Status().Range // afterwards, since a child that has split off by then may list what its parent no longer does
	s.FirstHash, s.LastHash = uint64(hashes.First), uint64(hashes.Last)
	return s, err
}

func (a *entryWriter) offload(body []byte) error {
	var proposed shardpb.Offload
	if err := wire.Unmarshal(body, &proposed); err != nil || a.cold.Load() == nil {
		return err
	}
	a.editCold(func(c *shardpb.Cold) {
		if proposed.Upload != c.Spared || c.Spared == 0 {
			c.Fence = max(c.Fence, c.SurveyedAt)
		}
		for _, p := range proposed.Periods {
			if old := PeriodOf(c, p.Start); max(old.WrittenAt, old.ListedAt, c.Fence) <= p.AsOf {
				p.WrittenAt, p.WrittenStamp, p.ListedAt, c.ListedAt = old.WrittenAt, old.WrittenStamp, a.index, a.index
				setPeriod(c, p)
			}
		}
		if proposed.Fence {
			c.SurveyedAt, c.Spared = a.index, proposed.Upload
		}
	})
	return nil
}

// coldPart names no label: the objects keep those of a deleted series until they are written again.
type coldPart struct {
	hasNoLabels
	outlivesBackups
}

func (coldPart) reset(m *Machine)                  { m.cold.Store(nil) }
func (coldPart) save(m *Machine, s *shardpb.State) { s.Cold = m.cold.Load() }

func (coldPart) load(m *Machine, s *shardpb.State) error {
	m.cold.Store(s.Cold)
	return nil
}

func (coldPart) bequeath(_ *Machine, s *shardpb.State, b topology.Birth) { s.Cold = halved(s.Cold, b) }
func (coldPart) shed(m *Machine, b topology.Birth)                       { m.cold.Store(halved(m.cold.Load(), b)) }

// halved returns the state of either half of a split. Both keep the objects, and neither takes the other's series for dead ones.
func halved(c *shardpb.Cold, b topology.Birth) *shardpb.Cold {
	if c == nil {
		return nil
	}
	c = proto.CloneOf(c)
	c.Fence = b.Index
	for _, p := range c.Periods {
		for _, d := range p.Days {
			d.Series = 0
		}
	}
	return c
}
