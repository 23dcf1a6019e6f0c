package shard

import (
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A timeline names the shard's log, so that a query node can tell whether it continues what that node has heard.
//
// A machine draws a random number whenever it loads its state, and puts that in the entries that it proposes.
// An era begins where that number changes. So two logs that part after some entry never share an era beyond it.
type timeline struct {
	proposer uint64 // of the last entry

	mu   sync.Mutex
	eras feed.Timeline
	end  feed.Era // that of eras, or one further while an entry is being applied
}

// begin is called before an entry's samples can be seen.
func (l *timeline) begin(proposer uint64, breaks bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.end = l.next(proposer, breaks)
}

// next returns the end after one more entry. The caller holds mu.
func (l *timeline) next(proposer uint64, breaks bool) feed.Era {
	if end := l.eras.End(); proposer == l.proposer && !breaks && len(l.eras) > 0 {
		return feed.Era{ID: end.ID, Entries: end.Entries + 1}
	}
	var e wire.Encoder
	e.Uint64(proposer)
	l.eras.Encode(&e) // since one process may have several eras
	return l.eras.End().Next(xxhash.Sum64(e.B))
}

// advance counts an entry. One that breaks with the past also drops the earlier eras.
func (l *timeline) advance(proposer uint64, breaks bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.end, l.proposer = l.next(proposer, breaks), proposer
	switch {
	case breaks:
		l.eras = feed.Timeline{l.end}
	case l.end.Entries == 1:
		l.eras = append(l.eras[max(len(l.eras)+1-feed.MostEras, 0):], l.end)
	default:
		l.eras[len(l.eras)-1] = l.end
	}
}

func (l *timeline) reached() feed.Era {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.end
}

func (l *timeline) get() feed.Timeline {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.eras)
}

func (l *timeline) reset(proposer uint64, eras feed.Timeline) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.proposer, l.eras, l.end = proposer, eras, eras.End()
}

// partsFrom reports whether the machine and a snapshot of the same history each have entries that the other lacks.
func (m *Machine) partsFrom(snapshot string) bool {
	other := pastOf(snapshot)
	if other == nil {
		return false // Restore reports the damage
	}
	own, theirs := m.timeline.get(), other.timeline.get()
	return other.recovery == m.recovery && own.Lacks(theirs) && theirs.Lacks(own)
}

// pastOf returns a machine that has only what setPast takes from a snapshot, or nil if that is damaged.
func pastOf(snapshot string) *Machine {
	checkpoint, err := samples.CheckpointIn(snapshot)
	state := &shardpb.State{}
	if err == nil && len(checkpoint.Meta) > 0 {
		state, err = decodeState(checkpoint.Meta)
	}
	if err != nil {
		return nil
	}
	m := &Machine{}
	m.setPast(state)
	return m
}

// setPast takes the part of a checkpoint's state that says what entries led to it.
func (m *Machine) setPast(s *shardpb.State) {
	var eras feed.Timeline
	for _, era := range s.Eras {
		eras = append(eras, feed.Era{ID: era.Id, Entries: era.Entries})
	}
	var last []lead
	for _, each := range s.Leads {
		last = append(last, lead{each.Id, each.Through})
	}
	m.recovery = s.Recovery
	m.timeline.reset(s.Proposer, eras)
	m.leads.reset(last)
}

// Trace returns the timeline and the leads.
func (m *Machine) Trace() []byte {
	var e wire.Encoder
	m.timeline.get().Encode(&e)
	m.leads.encode(&e)
	return e.B
}

func (*Machine) TraceOf(snapshot string) []byte {
	if m := pastOf(snapshot); m != nil {
		return m.Trace()
	}
	return nil
}

func decodeTrace(trace []byte) (feed.Timeline, []lead, error) {
	d := wire.NewDecoder(trace)
	return feed.DecodeTimeline(d), decodeLeads(d), d.Finish()
}

// LeadsTo is also false if the other timeline has dropped the era in which this one ends.
func (m *Machine) LeadsTo(trace []byte) bool {
	other, _, err := decodeTrace(trace)
	return err == nil && other.Reaches(m.timeline.get().End())
}

func (l *timeline) proto() (p []*shardpb.Era) {
	for _, era := range l.get() {
		p = append(p, &shardpb.Era{Id: era.ID, Entries: era.Entries})
	}
	return p
}
