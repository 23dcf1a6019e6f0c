package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed/feedpb"
)

// A poll is what a query node sends to a store.
type poll struct {
	epoch uint64 // of the last report that the query node has taken in
	Writes
	clocks      Clocks
	settings    settings.Settings // the newest that the query node knows of; they arrive brief
	since       map[int]int64     // for each shard, the stamp from which changes are wanted
	splitsKnown map[int]int       // for each of those that its layout has, 1 + its children there
	pinAge      time.Duration     // of the oldest pin that the query node reads at
	quiet       int64             // see Watcher.SetQuiet
}

func (p poll) encode() []byte {
	m := &feedpb.Poll{
		Epoch: p.epoch, Writable: p.Writable, TurnedAway: p.TurnedAway, Backlog: p.Backlog, Quiet: p.quiet,
		WallClock: p.clocks.Wall, ShardsClock: p.clocks.Shards, Settings: p.settings.Brief().Proto(), PinAgeMillis: p.pinAge.Milliseconds(),
	}
	for shard, stamp := range p.since {
		m.Shards = append(m.Shards, &feedpb.ShardPoll{Shard: uint32(shard), Since: stamp, TrustedClock: p.TrustedClocks[shard], SplitsKnown: uint32(p.splitsKnown[shard])})
	}
	return wire.Marshal(m)
}

func decodePoll(b []byte) (p poll, err error) {
	var m feedpb.Poll
	if err := wire.Unmarshal(b, &m); err != nil {
		return poll{}, err
	}
	p = poll{epoch: m.Epoch, Writes: Writes{m.Writable, m.TurnedAway, m.Backlog, map[int]int64{}}, clocks: Clocks{m.WallClock, m.ShardsClock}, since: map[int]int64{}, splitsKnown: map[int]int{}}
	for _, s := range m.Shards {
		p.since[int(s.Shard)], p.TrustedClocks[int(s.Shard)] = s.Since, s.TrustedClock
		p.splitsKnown[int(s.Shard)] = int(s.SplitsKnown)
	}
	p.pinAge, p.quiet = time.Duration(m.PinAgeMillis)*time.Millisecond, m.Quiet
	p.settings, err = settings.FromProto(m.Settings)
	return p, err
}

// A report is a store's answer to a poll.
type report struct {
	epoch      uint64
	clock      int64
	turnedAway int64 // the latest Writes.TurnedAway of the pollers
	backlog    int64 // and their latest Writes.Backlog
	replicas   []Replica
	pollers    map[string]int64 // the query nodes that hold a lease, each with its poll's Writes.Writable
	quiet      map[string]int64 // by those, their polls' unless that is 0

	settings     settings.Settings // the newest that the store knows of
	ignoredFlags []string
	setAside     []string
}

func (r report) encode() []byte {
	m := &feedpb.Report{
		Epoch: r.epoch, Clock: r.clock, TurnedAway: r.turnedAway, Backlog: r.backlog, Pollers: r.pollers, Quiet: r.quiet, Settings: r.settings.Proto(),
		IgnoredFlags: convertTexts[[]byte](r.ignoredFlags), SetAside: convertTexts[[]byte](r.setAside),
	}
	for i := range r.replicas {
		m.Replicas = append(m.Replicas, r.replicas[i].proto())
	}
	return wire.Marshal(m)
}

func decodeReport(b []byte) (r report, err error) {
	var m feedpb.Report
	if err := wire.Unmarshal(b, &m); err != nil {
		return report{}, err
	}
	r = report{
		epoch: m.Epoch, clock: m.Clock, turnedAway: m.TurnedAway, backlog: m.Backlog, pollers: m.Pollers, quiet: m.Quiet, replicas: make([]Replica, len(m.Replicas)),
		ignoredFlags: convertTexts[string](m.IgnoredFlags), setAside: convertTexts[string](m.SetAside),
	}
	r.settings, err = settings.FromProto(m.Settings)
	for i, replica := range m.Replicas {
		err = cmp.Or(err, r.replicas[i].set(replica))
	}
	return r, err
}

func convertTexts[To, From string | []byte](texts []From) (converted []To) {
	for _, text := range texts {
		converted = append(converted, To(text))
	}
	return converted
}

func (r *Replica) proto() *feedpb.Replica {
	m := &feedpb.Replica{
		Shard: uint32(r.Shard), Leader: r.Leader, History: r.History, Root: r.Root, Ancestors: []byte(r.Ancestors),
		Problem: []byte(r.Problem), Risk: []byte(r.Risk), SyncMillis: r.SyncTime.Milliseconds(), Stalls: r.Stalls, Stuck: r.Stuck,
		HaPending: r.HAPending, ClockTrusted: r.ClockTrusted, SettingsVersion: r.SettingsVersion, Gap: r.Gap, GapEnd: r.GapEnd, Children: uint32(r.Children), Summary: r.Summary,
		HasRows: r.HasRows, GoneBack: r.GoneBack, Unconfirmed: r.Unconfirmed,
		Progress: &feedpb.Progress{
			Serving: r.Serving, SafeTime: r.SafeTime, Seal: r.Seal, Hindsight: r.Hindsight, Settled: r.Settled, Lag: r.Lag, Ahead: r.Ahead,
			HiddenBefore: r.HiddenBefore, LacksBefore: r.LacksBefore, Past: uint32(r.Past), Applied: r.Applied, Written: r.Written, DeletedAt: r.DeletedAt,
		},
		Uptime: &feedpb.Uptime{Through: r.Uptime.Through, Began: r.Uptime.Began, Ended: r.Uptime.Ended, Since: r.Uptime.Since},
	}
	m.EraIds, m.EraEntries = make([]uint64, 0, len(r.Timeline)), make([]uint64, 0, len(r.Timeline))
	for _, era := range r.Timeline {
		m.EraIds, m.EraEntries = append(m.EraIds, era.ID), append(m.EraEntries, era.Entries)
	}
	for _, b := range r.Births {
		m.Births = append(m.Births, &feedpb.Birth{
			Parent: uint32(b.Parent), Child: uint32(b.Child), First: uint64(b.Range.First), Last: uint64(b.Range.Last), Index: b.Index, Stamp: b.Stamp,
		})
	}
	m.Changes, m.ReplicaLabels = Changes(r.Changes).proto(), convertTexts[[]byte](r.ReplicaLabels)
	return m
}

func (cs Changes) proto() (all []*feedpb.Change) {
	for _, c := range cs {
		var shared wire.Encoder
		shared.Labels(c.Shared)
		all = append(all, &feedpb.Change{MinT: c.MinT, MaxT: c.MaxT, Stamp: c.Stamp, Backfill: c.Backfill, Lateness: uint32(c.Lateness), Shared: shared.B, Kinds: []byte(c.Kinds), First: c.First, Last: c.Last})
	}
	return all
}

// set is the inverse of proto.
func (r *Replica) set(m *feedpb.Replica) (err error) {
	p, u := m.Progress, m.Uptime
	if p == nil || u == nil || p.Lag < 0 || p.Ahead < 0 || len(m.EraIds) > MostEras || len(m.EraIds) != len(m.EraEntries) {
		return wire.ErrMalformed
	}
	*r = Replica{
		Shard: int(m.Shard), Leader: m.Leader, History: m.History, Root: m.Root, Ancestors: string(m.Ancestors),
		Problem: string(m.Problem), Risk: string(m.Risk), SyncTime: time.Duration(m.SyncMillis) * time.Millisecond, Stalls: m.Stalls, Stuck: m.Stuck,
		HAPending: m.HaPending, ClockTrusted: m.ClockTrusted, SettingsVersion: m.SettingsVersion, Gap: m.Gap, GapEnd: m.GapEnd, Children: int(m.Children), Summary: m.Summary,
		HasRows: m.HasRows, GoneBack: m.GoneBack, Unconfirmed: m.Unconfirmed,
		Progress: Progress{
			Serving: p.Serving, SafeTime: p.SafeTime, Seal: p.Seal, Hindsight: p.Hindsight, Settled: p.Settled, Lag: p.Lag, Ahead: p.Ahead,
			HiddenBefore: p.HiddenBefore, LacksBefore: p.LacksBefore, Past: Past(p.Past), Applied: p.Applied, Written: p.Written, DeletedAt: p.DeletedAt,
		},
		Uptime: Uptime{Through: u.Through, Began: u.Began, Ended: u.Ended, Since: u.Since},
	}
	r.Timeline = slices.Grow(r.Timeline, len(m.EraIds))
	for i, id := range m.EraIds {
		r.Timeline = append(r.Timeline, Era{id, m.EraEntries[i]})
	}
	for _, b := range m.Births {
		hashes := topology.Range{First: topology.Hash(b.First), Last: topology.Hash(b.Last)}
		r.Births = append(r.Births, topology.Birth{Parent: int(b.Parent), Child: int(b.Child), Range: hashes, Index: b.Index, Stamp: b.Stamp})
	}
	r.ReplicaLabels = convertTexts[string](m.ReplicaLabels)
	r.Changes, err = changesOf(m.Changes)
	return err
}

func changesOf(all []*feedpb.Change) (cs []Change, err error) {
	for _, c := range all {
		shared := wire.NewDecoder(c.Shared)
		cs = append(cs, Change{MinT: c.MinT, MaxT: c.MaxT, Stamp: c.Stamp, Backfill: c.Backfill, Lateness: uint8(c.Lateness), Shared: shared.Labels(), Kinds: Kinds(c.Kinds), First: c.First, Last: c.Last})
		if err := shared.Finish(); err != nil || !cs[len(cs)-1].Kinds.Valid() {
			return nil, cmp.Or(err, wire.ErrMalformed)
		}
	}
	return cs, nil
}
