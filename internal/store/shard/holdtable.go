package shard

import (
	"errors"
	"iter"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A holdTable has the holder of each changed series, until the seal has passed its life. That is long after the series has
// stopped counting against any limit, so it takes only four bytes. Nearly all series have had one origin, and their samples tell the
// rest of their hold. Only the others' holds are kept whole.
type holdTable struct {
	pages   []*holderPage // nil where there is none
	holders int
	whole   map[samples.ID]hold // each has a holder too
	tenures int                 // of those

	impatientUntil map[uint64]int64 // by a hash of a tenant, the stamp up to which none of its holders is awaited
}

func (t *holdTable) losePatience(tenant uint64, until int64) {
	if t.impatientUntil == nil {
		t.impatientUntil = map[uint64]int64{}
	}
	t.impatientUntil[tenant] = until
}

const pageIDs = 4096

type holderPage struct {
	has     [pageIDs / 64]uint64
	holders []origin // by rank
	lapses  int64    // none has ended before this time
}

// rank returns how many of the page's series come before one.
func (p *holderPage) rank(id samples.ID) int {
	word := id % pageIDs / 64
	n := bits.OnesCount64(p.has[word] & (1<<(id%64) - 1))
	for _, w := range p.has[:word] {
		n += bits.OnesCount64(w)
	}
	return n
}

// wholeBytes returns the most that the whole holds take: in the map, and in the copies that a checkpoint makes.
func (t *holdTable) wholeBytes() int64 { return 288*int64(len(t.whole)) + 192*int64(t.tenures) }

func (t *holdTable) bytes() int64 { return t.wholeBytes() + 24*int64(t.holders) }

func (t *holdTable) has(id samples.ID) bool {
	page := int(id / pageIDs)
	return page < len(t.pages) && t.pages[page] != nil && t.pages[page].has[id%pageIDs/64]>>(id%64)&1 != 0
}

func (t *holdTable) holderOf(id samples.ID) (_ origin, known bool) {
	if !t.has(id) {
		return asSent, false
	}
	p := t.pages[id/pageIDs]
	return p.holders[p.rank(id)], true
}

func (t *holdTable) page(number int) *holderPage {
	if number >= len(t.pages) {
		t.pages = append(t.pages, make([]*holderPage, number+1-len(t.pages))...)
	}
	if t.pages[number] == nil {
		t.pages[number] = &holderPage{lapses: math.MaxInt64}
	}
	return t.pages[number]
}

// setHolder takes a time at which the series is live.
func (t *holdTable) setHolder(id samples.ID, holder origin, live int64) {
	p := t.page(int(id / pageIDs))
	if t.has(id) {
		p.holders[p.rank(id)] = holder
		return
	}
	p.has[id%pageIDs/64] |= 1 << (id % 64)
	p.holders, p.lapses = slices.Insert(p.holders, p.rank(id), holder), min(p.lapses, live)
	t.holders++
}

func (t *holdTable) keepWhole(id samples.ID, h hold) {
	if t.whole == nil {
		t.whole = map[samples.ID]hold{}
	}
	t.tenures += len(h.tenures) - len(t.whole[id].tenures)
	t.whole[id] = h
}

// keepOnlyHolder forgets the rest of a series' hold.
func (t *holdTable) keepOnlyHolder(id samples.ID) {
	t.tenures -= len(t.whole[id].tenures)
	if delete(t.whole, id); len(t.whole) == 0 {
		t.whole = nil
	}
}

func (t *holdTable) idsIn(page int) iter.Seq[samples.ID] {
	has := t.pages[page].has
	return func(yield func(samples.ID) bool) {
		for i, word := range has {
			for ; word != 0; word &= word - 1 {
				if !yield(samples.ID(page*pageIDs + i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// dropIn forgets some of a page's series.
func (t *holdTable) dropIn(page int, unwanted func(samples.ID) bool) {
	p, rank := t.pages[page], 0
	var kept []origin
	for id := range t.idsIn(page) {
		if unwanted(id) {
			p.has[id%pageIDs/64] &^= 1 << (id % 64)
			t.keepOnlyHolder(id)
			t.holders--
		} else {
			kept = append(kept, p.holders[rank])
		}
		rank++
	}
	if p.holders = kept; len(kept) == 0 {
		t.pages[page] = nil
	}
	if t.holders == 0 {
		*t = holdTable{impatientUntil: t.impatientUntil}
	}
}

// forgetHolds drops what the seal has passed. It looks into a page only if that has a series which may have ended.
func (m *Machine) forgetHolds() {
	t, seal := &m.holds, m.seal.Through
	maps.DeleteFunc(t.impatientUntil, func(_ uint64, until int64) bool { return until <= m.stamp })
	if len(t.impatientUntil) == 0 {
		t.impatientUntil = nil
	}
	for id, h := range t.whole {
		if h.end() <= seal {
			t.keepOnlyHolder(id)
		} else if len(h.tenures) > 1 {
			h.closeBefore(seal)
			t.keepWhole(id, h)
		}
	}
	if t.holders == 0 {
		return
	}
	view := m.db.View()
	defer view.Close()
	for number, p := range t.pages {
		if p == nil || p.lapses > seal {
			continue
		}
		p.lapses = math.MaxInt64
		t.dropIn(number, func(id samples.ID) bool {
			_, last, exists := view.Span(id)
			_, isWhole := t.whole[id]
			if !isWhole && (!exists || last <= seal-lookback) {
				return true
			}
			p.lapses = min(p.lapses, last)
			return false
		})
	}
}

// holdsPart goes by ids, which both halves of a split keep. The holds of the other half's series lapse like any.
type holdsPart struct {
	sameInBothHalves
	outlivesBackups
}

func (holdsPart) reset(m *Machine) { m.holds, m.untold = holdTable{}, untold{} }

func (holdsPart) save(m *Machine, s *shardpb.State) {
	t := &m.holds
	if t.holders+len(t.impatientUntil) == 0 && m.untold.ids == 0 {
		return
	}
	p := &shardpb.Holds{UntoldIds: uint32(m.untold.ids), UntoldThrough: m.untold.through, Holders: make([]uint32, 0, t.holders)}
	for _, tenant := range slices.Sorted(maps.Keys(t.impatientUntil)) {
		p.Impatient, p.ImpatientUntil = append(p.Impatient, tenant), append(p.ImpatientUntil, t.impatientUntil[tenant])
	}
	for number, page := range t.pages {
		if page != nil {
			p.Pages, p.Has = append(p.Pages, uint32(number)), append(p.Has, page.has[:]...)
			for _, holder := range page.holders {
				p.Holders = append(p.Holders, uint32(holder))
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(t.whole)) {
		h := t.whole[id]
		p.Ids, p.Tenures = append(p.Ids, uint32(id)), append(p.Tenures, uint32(len(h.tenures)))
		p.Times = append(p.Times, h.since, h.refusedFrom, h.refusedTo, h.awaitedUntil, int64(h.awaited))
		for _, u := range h.tenures {
			p.SentAs = append(p.SentAs, uint32(u.sentAs), uint32(u.lastRival))
			p.Times = append(p.Times, u.first, int64(u.last), u.barred, int64(u.rivals), int64(u.otherRivals))
		}
	}
	s.Holds = p
}

func (holdsPart) load(m *Machine, s *shardpb.State) error {
	p, t, holders, tenures := s.Holds, &m.holds, 0, 0
	m.holds, m.untold = holdTable{}, untold{samples.ID(p.GetUntoldIds()), p.GetUntoldThrough()}
	for _, word := range p.GetHas() {
		holders += bits.OnesCount64(word)
	}
	for _, n := range p.GetTenures() {
		tenures += int(n)
	}
	hashes, times := p.GetSentAs(), p.GetTimes()
	if n := len(p.GetIds()); len(p.GetHas()) != len(p.GetPages())*pageIDs/64 || len(p.GetHolders()) != holders || len(p.GetImpatient()) != len(p.GetImpatientUntil()) ||
		len(p.GetTenures()) != n || slices.Contains(p.GetTenures(), 0) || len(hashes) != 2*tenures || len(times) != 5*(n+tenures) {
		return errors.New("the holds on relabelled series are malformed")
	}
	for i, tenant := range p.GetImpatient() {
		t.losePatience(tenant, p.ImpatientUntil[i])
	}
	for i, number := range p.GetPages() {
		page := t.page(int(number))
		page.has, page.lapses = [pageIDs / 64]uint64(p.Has[i*pageIDs/64:]), math.MinInt64
		for range t.idsIn(int(number)) {
			page.holders = append(page.holders, origin(p.Holders[t.holders]))
			t.holders++
		}
	}
	for i, id := range p.GetIds() {
		h := hold{make([]tenure, p.Tenures[i]), times[0], times[1], times[2], times[3], life(times[4])}
		times = times[5:]
		for j := range h.tenures {
			h.tenures[j] = tenure{origin(hashes[0]), times[0], life(times[1]), times[2], origin(hashes[1]), life(times[3]), life(times[4])}
			hashes, times = hashes[2:], times[5:]
		}
		t.keepWhole(samples.ID(id), h)
	}
	return nil
}

func (holdsPart) erase(a *entryWriter, ids *index.Set) {
	for id, more := ids.Next(0); more; {
		if page := id / pageIDs; a.holds.has(id) {
			a.holds.dropIn(int(page), ids.Has)
			id = page*pageIDs + pageIDs - 1
		}
		id, more = ids.Next(id + 1)
	}
}
