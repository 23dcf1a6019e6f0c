package shard

import (
	"context"
	"errors"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Replica is a shard as a store uses it: the Raft group and its machine together.
type Replica struct {
	ID      int
	group   *replica.Group
	machine *Machine
}

// Of returns the replica of a group whose machine came from Open.
func Of(group *replica.Group) *Replica {
	return &Replica{ID: group.Shard(), group: group, machine: group.Machine().(*Machine)}
}

// A Status is the Raft group's, the seal, the time and the policy.
type Status struct {
	replica.Status
	Seal int64 // math.MinInt64 until the shard's first tick
	Now  int64 // the shard's clock
	Policy
}

// Status takes no lock. Whatever it tells of is already visible in Samples.
func (r *Replica) Status() Status {
	s := Status{Status: r.group.Status(), Seal: r.machine.shownSeal.Load(), Now: r.group.Now(), Policy: *r.machine.shownPolicy.Load()}
	s.Gap = s.Gap.byWallClocks(s.Now, r.machine.wallOffset.Load())
	return s
}

// AdvanceClock moves the shard's clock forward to the time that an operator has confirmed, if it is behind that.
func (r *Replica) AdvanceClock() { r.group.AdvanceClock(r.machine.shownPolicy.Load().confirmed) }

func (r *Replica) Samples() *samples.DB { return r.machine.db }

// SeriesUsage says how near the shard, and its largest job and metric, are to the limits on series.
func (r *Replica) SeriesUsage() []Usage {
	if usage := r.machine.limiter.usage.Load(); usage != nil {
		return *usage
	}
	return nil
}

// Barrier returns once this replica has every write acknowledged before the call.
// So has any other that has applied the index.
func (r *Replica) Barrier(ctx context.Context) (index uint64, err error) { return r.group.Barrier(ctx) }

// WaitApplied returns once the entry of a Receipt is on this replica's disk, and visible.
func (r *Replica) WaitApplied(ctx context.Context, index uint64) error {
	return r.group.WaitApplied(ctx, index)
}

// ChangesSince covers every sample added by an entry stamped stamp or later, up
// to the safe time of any Status taken before the call. If the replica no longer
// remembers that far back, one change covers all of time.
func (r *Replica) ChangesSince(stamp int64) []Change { return r.machine.changes.since(stamp) }

// Writable tells the replica that every shard of the cluster took writes through
// the given time, which lets the seal move on. Followers are told too, since they
// may lead next.
func (r *Replica) Writable(through int64) {
	for known := &r.machine.writable; ; {
		if old := known.Load(); through <= old || known.CompareAndSwap(old, through) {
			return
		}
	}
}

// Write commits a batch of records that name their series by labels. After an
// error, some or all of them may still be stored.
func (r *Replica) Write(ctx context.Context, batch []byte, origin Origin) (Receipt, error) {
	entry, err := r.machine.prepare(batch, origin)
	if err != nil {
		return Receipt{}, failure.New(failure.BadData, "batch for shard %d: %w", r.ID, err)
	}
	_, result, err := r.group.Propose(ctx, entry)
	if err != nil {
		return Receipt{}, err
	}
	return result.(outcome).receipt, nil
}

// ProposeSettings commits an entry that offers s, and returns the settings in force after it.
func (r *Replica) ProposeSettings(ctx context.Context, s settings.Settings) (settings.Settings, error) {
	_, result, err := r.group.Propose(ctx, r.machine.tickOffering(s))
	if err != nil {
		return settings.Settings{}, err
	}
	return result.(outcome).inForce, nil
}

// prepare turns a batch into a log entry, in which a series that the shard
// already has is an id of a few bytes. It lets nothing through that Apply would
// fail on, since every replica would then be stuck on the same entry.
func (m *Machine) prepare(batch []byte, origin Origin) ([]byte, error) {
	view := m.db.View()
	defer view.Close()
	var entry RecordWriter
	entry.B = make([]byte, 0, 64+len(batch)/12)
	m.header(origin).encode(&entry.Encoder)
	records, ahead := NewRecordReader(batch), NewRecordReader(batch)
	for i := 0; records.Next(); i++ {
		if i%prefetchRecords == 0 {
			prefetchKeys(view, ahead)
		}
		record := records.Record
		if record.ID != 0 || i == 0 && record.Labels == nil {
			return nil, errors.New("a record has no labels")
		}
		if record.Labels != nil {
			if id, known := view.Lookup(record.Labels); known {
				record.Labels, record.ID = nil, uint64(id)+1
			} else if !samples.ValidKey(record.Labels) {
				return nil, samples.ErrBadKey
			}
		}
		if record.Histogram != nil {
			if _, _, err := ParseHistogram(record.Histogram); err != nil {
				return nil, err
			}
		}
		entry.Write(&record)
	}
	return entry.B, records.Err()
}

func prefetchKeys(view *samples.View, ahead *RecordReader) {
	keys := make([][]byte, 0, prefetchRecords)
	for i := 0; i < prefetchRecords && ahead.Next(); i++ {
		if ahead.Labels != nil {
			keys = append(keys, ahead.Labels)
		}
	}
	view.Prefetch(keys)
}
