package elections

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// This file carries HA groups over from cluster version 1. From then on the elections no longer change hands,
// and only say whose samples version 1 stored, until those times are sealed.

// StoreUnlessCovered stores a sample that a ruling of a later version has kept, unless version 1 stored another sender's for that time.
func (a *Entry) StoreUnlessCovered(r *write.Record) (write.Reason, error) {
	if a.State.count == 0 {
		return a.Shard.Store(r)
	}
	if id, known := a.Shard.Resolve(); known && a.State.of(id) != nil {
		e := a.State.of(id)
		if e.covers(r.Sender, r.T) {
			return a.standBy(r, true)
		}
		if e.ending != nil && r.T >= e.ending.t {
			e.ending = nil
		}
	}
	return a.Shard.Store(r)
}

// covers reports whether t is among another sender's stored samples, or within a gap of them.
func (e *election) covers(sender write.Sender, t int64) bool {
	before, after := e.around(t)
	c := &e.cadence
	return before.rivals(sender) && t-before.through <= c.gap() ||
		after.rivals(sender) && after.from-t <= c.gap() ||
		before.rivals(sender) && after.sender != 0 && after.from-before.through <= c.takeover()
}

// Veterans returns the senders that the elections know, starting with the one that was elected for the most series.
func (es *State) Veterans() []ha.Veteran {
	type record struct {
		held, lost int
		newest     int64
		twins      map[uint64]bool
	}
	records := map[write.Sender]*record{}
	for _, e := range es.all() {
		if len(e.tenures) == 0 || e.marked > e.end() || e.written < es.idleBefore {
			continue
		}
		for _, s := range e.cadence.seen {
			r := records[s.sender]
			if r == nil {
				r = &record{twins: map[uint64]bool{}}
				records[s.sender] = r
			}
			r.newest = max(r.newest, e.end())
			if s.sender == e.tenures[len(e.tenures)-1].sender {
				r.held++
			} else {
				r.lost++
			}
			for _, other := range e.cadence.seen {
				if other.sender != s.sender && other.sender != 0 {
					r.twins[uint64(other.sender)] = true
				}
			}
		}
	}
	delete(records, 0)
	var veterans []ha.Veteran
	for _, sender := range slices.SortedFunc(maps.Keys(records), func(a, b write.Sender) int {
		return cmp.Or(cmp.Compare(records[b].held, records[a].held), cmp.Compare(a, b))
	}) {
		r := records[sender]
		veterans = append(veterans, ha.Veteran{Sender: uint64(sender), Twins: slices.Sorted(maps.Keys(r.twins)), Newest: r.newest, Incumbent: r.lost == 0})
	}
	return veterans
}

// Empty reports whether there is nothing to carry over.
func (es *State) Empty() bool {
	return es.count == 0 && len(es.targets) == 0 && len(es.comeback.senders) == 0
}
