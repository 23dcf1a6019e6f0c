package shard

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/changes"
	"github.com/fanoutdb/fanout/internal/store/shard/seal"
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

// A Status is the Raft group's, the seal, the time, the policy and the hashes.
type Status struct {
	replica.Status
	Seal      int64 // math.MinInt64 until the shard's first tick
	Hindsight int64 // see feed.Progress
	Settled   int64 // likewise
	Now       int64 // the shard's clock
	// CatchingUp says that it would be Serving, had it not gone back. While Unconfirmed, it takes writes and answers no read. See catchup.go.
	CatchingUp, Unconfirmed bool
	GoneBack                bool // it has not caught up since, which it need not without rows
	Policy
	Hashes
}

// Status takes no lock. Whatever it tells of is already visible in Samples.
func (r *Replica) Status() Status {
	s := r.machine.status(r.group.Status())
	s.Now = r.group.Now()
	s.Gap = s.Gap.byWallClocks(s.Now, r.machine.wallOffset.Load())
	if err := r.machine.flushErr.Load(); err != nil && *err != nil && s.Problem == "" {
		s.Problem = fmt.Sprintf("cannot write a checkpoint, so the store's log keeps growing (%v): free some space or replace the disk", *err)
	}
	if why := r.machine.whyPurgeFails(); why != "" && s.Problem != "" { // which is shown in place of a risk
		s.Problem += "; " + why
	} else if why != "" {
		s.Risk = strings.TrimPrefix(s.Risk+"; "+why, "; ")
	}
	return s
}

// AdvanceClock moves the shard's clock forward to the time that an operator has confirmed, if it is behind that.
// Until the replica serves, its settings may be of a history that was given up.
func (r *Replica) AdvanceClock() {
	if r.group.Status().Serving {
		r.group.AdvanceClock(r.machine.shownPolicy.Load().confirmed)
	}
}

// Settings returns those that the replica goes by. They may be of any history, unless it serves.
func (r *Replica) Settings() settings.Settings { return *r.machine.shownSettings.Load() }

// CheckLeader has a follower replace a leader that is gone: see replica.Group.CheckLeader.
func (r *Replica) CheckLeader(ctx context.Context) { r.group.CheckLeader(ctx) }

func (r *Replica) Samples() *samples.DB { return r.machine.db }

// SeriesUsage says how near the shard, and its largest job and metric, are to the limits on series.
func (r *Replica) SeriesUsage() []Usage {
	if usage := r.machine.limiter.usage.Load(); usage != nil {
		return *usage
	}
	return nil
}

// ReadIndex returns once this replica has every write acknowledged before the call.
// So has any other that has applied the index.
func (r *Replica) ReadIndex(ctx context.Context) (index uint64, err error) {
	bounded, cancel := context.WithTimeout(ctx, readIndexWait)
	defer cancel()
	if index, err = r.group.ReadIndex(bounded); err != nil && bounded.Err() != nil && ctx.Err() == nil {
		err = failure.New(failure.Unavailable, "shard %d: no quorum has confirmed a strong read in %s", r.ID, readIndexWait)
	}
	return index, err
}

// readIndexWait is a little longer than a group waits. A group counts ticks, which stop while its disk hangs.
const readIndexWait = 3500 * time.Millisecond

// WaitApplied returns once the entry of a Receipt is on this replica's disk, and visible.
func (r *Replica) WaitApplied(ctx context.Context, index uint64) error {
	return r.group.WaitApplied(ctx, index)
}

// ChangesSince covers every sample added by an entry stamped stamp or later, up
// to the safe time of any Status taken before the call. If the replica no longer
// remembers that far back, one change covers all of time.
func (r *Replica) ChangesSince(stamp int64) []changes.Change { return r.machine.changesSince(stamp) }

func (m *Machine) changesSince(stamp int64) []changes.Change {
	changes, reach := m.changes.Since(stamp), m.reachBack.Load()
	for i, c := range changes {
		changes[i] = reach.Widen(c)
	}
	return changes
}

// Written returns the index of an entry after which none has added a sample that was visible before the call.
func (r *Replica) Written() uint64 { return r.machine.written.Load() }

// Timeline covers the entries up to the safe time of any Status taken before the call.
func (r *Replica) Timeline() feed.Timeline { return r.machine.timeline.get() }

// Reached covers every entry whose samples were visible before the call.
func (r *Replica) Reached() feed.Era { return r.machine.timeline.reached() }

// Uptime says what the replica has seen of the cluster's outages. Only rules go by it, and it is in no checkpoint.
func (r *Replica) Uptime() feed.Uptime { return *r.machine.uptime.Load() }

// HearWrites takes in what a query node knows of senders, which lets the seal move on or holds
// it. Followers are told too, since they may lead next.
func (r *Replica) HearWrites(w feed.Writes) {
	serving, reading := r.group.Status().Serving, w.TrustedClocks[r.ID]
	if shown := r.machine.shown.Load(); shown.clockTrusted { // Its leader may be lost before any query node has heard of the trust.
		reading = max(reading, shown.stamp)
	}
	trusted := serving && r.group.Now() <= reading+feed.ClockSlack.Milliseconds()
	r.machine.news.Add(seal.News{Writable: w.Writable, TurnedAway: max(w.TurnedAway, w.Backlog), ClockTrusted: trusted})
}

// ClockTrusted is false while the seal waits for the first timely write after a restart of the whole cluster.
func (r *Replica) ClockTrusted() bool { return r.machine.news.Get().ClockTrusted }

// Write commits a batch of records that name their series by digest or by labels.
// After an error, some or all of them may still be stored.
func (r *Replica) Write(ctx context.Context, batch []byte, origin write.Origin) (write.Receipt, error) {
	if !r.machine.shown.Load().owned.Takes(origin.Range) { // Apply checks again
		return write.Receipt{Moved: true}, nil
	}
	if len(origin.Pulses) > 0 || origin.Exemplars != nil || origin.Placement != nil {
		if err := r.checkV4(); err != nil {
			return write.Receipt{}, err
		}
	}
	if r.machine.Version() < version.V5 {
		if len(origin.Relabelled.GetRecords())+len(origin.Relabelled.GetExemplars()) > 0 {
			return write.Receipt{}, failure.New(failure.Unavailable, "shard %d has yet to move to cluster version %d", r.ID, version.V5)
		}
		origin.Relabelled = nil
	}
	prepared := r.group.Preparing()
	entry, unknown, err := r.machine.prepare(batch, origin)
	var granted grants
	if entry != nil && origin.Placement != nil {
		entry, granted, err = r.machine.screen(entry, false)
	}
	if 2*len(entry) > len(batch) { // so it is not mostly ids
		entry = pack(entry)
	}
	prepared()
	if isCorrupt(err) || err == errReplaced {
		return write.Receipt{}, failure.New(failure.Unavailable, "shard %d: %w", r.ID, err)
	}
	if err != nil {
		return write.Receipt{}, failure.New(failure.BadData, "batch for shard %d: %w", r.ID, err)
	}
	if len(unknown) > 0 {
		receipt := write.Receipt{Unknown: unknown}
		if at := r.DeletedAt(); at != 0 && origin.After <= at {
			receipt.Stamp = max(at, r.Status().SafeTime)
		}
		return receipt, nil
	}
	propose := r.group.Propose
	if origin.InRound {
		propose = r.group.ProposeInRound
	}
	result, err := outcomeOf(propose(ctx, entry))
	r.machine.counts.conclude(r.machine, granted, result.receipt.Fence)
	if len(result.unread) > 0 {
		result, err = r.decideUnread(ctx, origin, result)
	}
	if err == nil && !result.receipt.Again {
		result.receipt.Again, err = r.stretchFor(ctx, result.limited, result.receipt.Stamp)
	}
	if at := r.DeletedAt(); len(batch) == 0 && at != 0 && origin.After <= at { // It stands for exemplars, which may be of a deleted series.
		result.receipt.Again = true
	}
	return result.receipt, err
}

// ProposeSettings commits an entry that offers s, and returns the settings in force after it.
func (r *Replica) ProposeSettings(ctx context.Context, s settings.Settings) (settings.Settings, error) {
	result, err := r.propose(ctx, r.machine.tickOffering(s))
	return result.inForce, err
}

var errReplaced = errors.New("the replica's samples were replaced during the write")

// prepare turns a batch into a log entry, in which a series that the shard
// already has is an id of a few bytes. It lets nothing through that Apply would
// fail on, since every replica would then be stuck on the same entry.
//
// If the shard lacks some of the batch's digests, prepare returns the numbers of those records, and no entry.
func (m *Machine) prepare(batch []byte, origin write.Origin) (entry []byte, unknown []int, err error) {
	if err := errors.Join(exemplars.Check(origin.Exemplars, isDigest), origin.Relabelled.Check()); err != nil {
		return nil, nil, err
	}
	h := m.header(origin)
	view := m.db.View()
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	if view.Generation().Next < h.ids.next { // or the entry would pass off old series as new
		return nil, nil, errReplaced
	}
	var out write.RecordWriter
	out.B = make([]byte, 0, 64+len(batch)/3)
	h.encode(&out.Encoder)
	reader, number := write.NewRecordReader(batch), 0
	defer reader.Release()
	var histograms write.HistogramParser
	room := make([]uint64, 0, write.RecordsAtOnce)
	for {
		if digests := reader.PeekPlain(); len(digests) > 0 {
			found := view.AppendFound(room, digests)
			for i, id := range found {
				if id == 0 || samples.ID(id-1) >= h.ids.next {
					unknown = append(unknown, number+reader.NumberOf(i))
				}
			}
			number += out.WriteWithIDs(reader, found)
			continue
		}
		if number > 0 && h.version >= version.V4 {
			if n := out.CopySequence(reader); n > 0 {
				number += n
				continue
			}
		}
		records := reader.Next()
		if len(records) == 0 {
			break
		}
		reader.Digest(records)
		found := view.AppendFound(room, appendDigests(make([]*samples.Digest, 0, write.RecordsAtOnce), records))
		for i := range records {
			r := &records[i]
			if err := checkRecord(r, number, &histograms); err != nil {
				return nil, nil, err
			}
			if r.Digest != nil {
				id, known := samples.ID(found[0]-1), found[0] != 0
				found = found[1:]
				if !known && r.Labels != nil { // Without labels, a wrong miss only has them sent.
					id, known = view.LookupMissed(r.Digest)
				}
				if known && id < h.ids.next { // or the entry would not vouch for it
					r.Labels, r.ID = nil, uint64(id)+1
				} else if r.Labels == nil {
					unknown = append(unknown, number)
				}
			}
			if r.Labels != nil && cap(out.B) < len(batch) {
				out.B = slices.Grow(out.B, len(batch))
			}
			r.Digest = nil
			out.Write(r)
			number++
		}
	}
	if reader.Err() != nil || len(unknown) > 0 {
		return nil, unknown, reader.Err()
	}
	if err := view.Verify(); err != nil { // an Apply that met damage may have numbered series as no other replica does
		return nil, nil, err
	}
	return out.B, nil, nil
}

func appendDigests(digests []*samples.Digest, records []write.Record) []*samples.Digest {
	for i := range records {
		if r := &records[i]; r.Digest != nil {
			digests = append(digests, r.Digest)
		}
	}
	return digests
}

func checkRecord(r *write.Record, number int, histograms *write.HistogramParser) (err error) {
	switch {
	case r.ID != 0 || number == 0 && r.Digest == nil:
		return errors.New("a record has neither labels nor a digest")
	case r.Labels != nil && !samples.ValidKey(r.Labels):
		return samples.ErrBadKey
	case r.Histogram != nil:
		_, _, err = histograms.Parse(r.Histogram)
	}
	return err
}
