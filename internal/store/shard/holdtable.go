package shard

import (
	"errors"
	"math/bits"

	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A holdTable has a bit for each series with a hold, so that the others' samples need no look-up.
type holdTable struct {
	byID    map[samples.ID]hold
	pages   []*[pageIDs / 64]uint64 // nil where there has been none
	tenures int                     // of all holds
}

const pageIDs = 4096

// bytes returns the most that the holds take: in the map, and in two checkpoints' state.
func (t *holdTable) bytes() int64 { return 176*int64(len(t.byID)) + 128*int64(t.tenures) }

func (t *holdTable) has(id samples.ID) bool {
	page := int(id / pageIDs)
	return page < len(t.pages) && t.pages[page] != nil && t.pages[page][id%pageIDs/64]>>(id%64)&1 != 0
}

func (t *holdTable) put(id samples.ID, h hold) {
	page := int(id / pageIDs)
	if t.byID == nil {
		t.byID = map[samples.ID]hold{}
	}
	if page >= len(t.pages) {
		t.pages = append(t.pages, make([]*[pageIDs / 64]uint64, page+1-len(t.pages))...)
	}
	if t.pages[page] == nil {
		t.pages[page] = new([pageIDs / 64]uint64)
	}
	t.tenures += len(h.tenures) - len(t.byID[id].tenures)
	t.byID[id] = h
	t.pages[page][id%pageIDs/64] |= 1 << (id % 64)
}

// all yields the holds by ascending id.
func (t *holdTable) all(yield func(samples.ID, hold) bool) {
	for page, words := range t.pages {
		for i := 0; words != nil && i < len(words); i++ {
			for word := words[i]; word != 0; word &= word - 1 {
				if id := samples.ID(page*pageIDs + i*64 + bits.TrailingZeros64(word)); !yield(id, t.byID[id]) {
					return
				}
			}
		}
	}
}

func (t *holdTable) drop(unwanted func(samples.ID, hold) bool) {
	for id, h := range t.byID {
		if unwanted(id, h) {
			delete(t.byID, id)
			t.tenures -= len(h.tenures)
			t.pages[id/pageIDs][id%pageIDs/64] &^= 1 << (id % 64)
		}
	}
	if len(t.byID) == 0 {
		*t = holdTable{}
	}
}

// forgetHolds drops what the seal has passed.
func (m *Machine) forgetHolds() {
	m.holds.drop(func(_ samples.ID, h hold) bool { return h.end() <= m.seal.Through })
	for id, h := range m.holds.byID {
		if len(h.tenures) > 1 {
			h.closeBefore(m.seal.Through)
			m.holds.put(id, h)
		}
	}
}

// holdsPart goes by ids, which both halves of a split keep. The holds of the other half's series lapse like any.
type holdsPart struct {
	sameInBothHalves
	outlivesBackups
}

func (holdsPart) reset(m *Machine) { m.holds, m.untold = holdTable{}, untold{} }

func (holdsPart) save(m *Machine, s *shardpb.State) {
	if len(m.holds.byID) == 0 && m.untold.ids == 0 {
		return
	}
	p := &shardpb.Holds{UntoldIds: uint32(m.untold.ids), UntoldThrough: m.untold.through}
	for id, h := range m.holds.all {
		p.Ids, p.Tenures = append(p.Ids, uint32(id)), append(p.Tenures, uint32(len(h.tenures)))
		p.Times = append(p.Times, h.since, h.refusedFrom, h.refusedTo)
		for _, t := range h.tenures {
			p.SentAs = append(p.SentAs, t.sentAs)
			p.Times = append(p.Times, t.first, int64(t.last), int64(t.rivals), t.barred)
		}
	}
	s.Holds = p
}

func (holdsPart) load(m *Machine, s *shardpb.State) error {
	p, tenures := s.Holds, 0
	m.holds, m.untold = holdTable{}, untold{samples.ID(p.GetUntoldIds()), p.GetUntoldThrough()}
	for _, n := range p.GetTenures() {
		tenures += int(n)
	}
	hashes, times := p.GetSentAs(), p.GetTimes()
	if n := len(p.GetIds()); len(p.GetTenures()) != n || len(hashes) != tenures || len(times) != 3*n+4*tenures {
		return errors.New("the holds on relabelled series are malformed")
	}
	for i, id := range p.GetIds() {
		h := hold{make([]tenure, p.Tenures[i]), times[0], times[1], times[2]}
		times = times[3:]
		for j := range h.tenures {
			h.tenures[j] = tenure{hashes[0], times[0], life(times[1]), life(times[2]), times[3]}
			hashes, times = hashes[1:], times[4:]
		}
		m.holds.put(samples.ID(id), h)
	}
	return nil
}

func (holdsPart) erase(a *entryWriter, ids *index.Set) {
	a.holds.drop(func(id samples.ID, _ hold) bool { return ids.Has(id) })
}
