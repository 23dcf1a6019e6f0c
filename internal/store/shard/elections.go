package shard

import (
	"iter"
	"maps"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	// A series may always have ownTenures, and up to mostTenures while the shard has sharedTenures to spare. Beyond
	// that it forgets its oldest, where a late sample is then stored, whoever sent it. So no limit loses a sample.
	ownTenures, mostTenures, sharedTenures = 4, 512, 1 << 18
	// forgetAfter is how far behind the seal, in milliseconds, the last trace of a series or a sender is forgotten.
	forgetAfter = 3 * 3_600_000

	pageSeries = 64
)

// elections are those of the shard's series that come from HA groups.
type elections struct {
	pages    []*[pageSeries]*election // by series id; a page with no election is nil
	count    int
	shared   int // of sharedTenures, those in use
	comeback comeback
	room     room // the leader's, as of the last entry

	// watched has every series with an ending, and none of those is due before nextDue. They are no part of the state.
	watched map[samples.ID]struct{}
	nextDue int64

	// undo has the elections that the current entry has opened, as they were before it. An entry that fails is
	// applied again, and must then decide as it does on a replica where it did not fail.
	undo        []savedElection
	undoTenures []tenure
}

// A room says whether a replica has memory for more elections.
type room byte

const (
	ample   room = iota
	cramped      // others hold it for now
	full         // elections have all that they may
)

type savedElection struct {
	id      samples.ID
	existed bool
	election
}

func newElections() elections {
	return elections{comeback: comeback{senders: map[write.Sender]presence{}}, watched: map[samples.ID]struct{}{}}
}

// of returns a series' election, or nil.
func (es *elections) of(id samples.ID) *election {
	if page := int(id / pageSeries); page < len(es.pages) && es.pages[page] != nil {
		return es.pages[page][id%pageSeries]
	}
	return nil
}

func (es *elections) add(id samples.ID, e *election) {
	page := int(id / pageSeries)
	if page >= len(es.pages) {
		es.pages = append(es.pages, make([]*[pageSeries]*election, page+1-len(es.pages))...)
	}
	if es.pages[page] == nil {
		es.pages[page] = new([pageSeries]*election)
	}
	es.pages[page][id%pageSeries] = e
	es.count++
}

func (es *elections) remove(id samples.ID) {
	page := es.pages[id/pageSeries]
	page[id%pageSeries] = nil
	es.count--
	if *page == [pageSeries]*election{} {
		es.pages[id/pageSeries] = nil
	}
}

// all yields the elections in the order of their series.
func (es *elections) all() iter.Seq2[samples.ID, *election] {
	return func(yield func(samples.ID, *election) bool) {
		for n, page := range es.pages {
			for i := 0; page != nil && i < pageSeries; i++ {
				if page[i] != nil && !yield(samples.ID(n*pageSeries+i), page[i]) {
					return
				}
			}
		}
	}
}

// bytes estimates their memory, with their copies in a checkpoint.
func (es *elections) bytes() int64 {
	const perSeries, perTenure, perSender, perEnding = 288, 64, 64, 96
	return int64(perSeries*es.count + perTenure*es.shared + perSender*len(es.comeback.senders) + perEnding*len(es.watched))
}

// open returns a series' election, for the entry with that index and stamp to change.
func (es *elections) open(id samples.ID, index uint64, stamp int64) *election {
	e := es.of(id)
	existed := e != nil
	if !existed {
		e = new(election)
		es.add(id, e)
	}
	if e.savedAt != index {
		saved, start := savedElection{id, existed, *e}, len(es.undoTenures)
		es.undoTenures = append(es.undoTenures, e.tenures...)
		saved.tenures = es.undoTenures[start:]
		es.undo = append(es.undo, saved)
		e.savedAt, e.written = index, stamp
	}
	return e
}

// commit ends an entry.
func (es *elections) commit() { es.undo, es.undoTenures = es.undo[:0], es.undoTenures[:0] }

// rollBack ends an entry that has failed.
func (es *elections) rollBack() {
	for _, saved := range es.undo {
		e := es.of(saved.id)
		es.shared += saved.borrowed() - e.borrowed()
		*e = saved.election
		e.tenures = slices.Clone(e.tenures)
		if !saved.existed {
			es.remove(saved.id)
		}
	}
	es.commit()
}

func (e *election) borrowed() int { return max(len(e.tenures)-ownTenures, 0) }

// keep notes a stored sample, within the limits on tenures.
func (es *elections) keep(e *election, sender write.Sender, t int64) {
	es.shared -= e.borrowed()
	e.keep(sender, t)
	for len(e.tenures) > mostTenures || e.borrowed() > max(sharedTenures-es.shared, 0) {
		e.tenures = slices.Delete(e.tenures, 0, 1)
	}
	es.shared += e.borrowed()
}

// forget drops the series and senders that have long been silent, and gives back the shared tenures that are sealed.
func (es *elections) forget(seal int64) {
	es.shared = 0
	for id, e := range es.all() {
		if max(e.written, e.end())+forgetAfter < seal {
			es.remove(id)
			continue
		}
		sealed := 0
		for sealed < e.borrowed() && e.tenures[sealed+1].from <= seal {
			sealed++
		}
		if sealed > 0 {
			e.tenures = slices.Clone(e.tenures[sealed:])
		}
		es.shared += e.borrowed()
	}
	maps.DeleteFunc(es.comeback.senders, func(_ write.Sender, p presence) bool { return p.heard+forgetAfter < seal })
}

func (es *elections) encode(out *wire.Encoder) {
	// A sender is spelled out after its number's first use.
	numbers := map[write.Sender]int{}
	sender := func(s write.Sender) {
		n, known := numbers[s]
		if !known {
			n = len(numbers)
			numbers[s] = n
		}
		if out.Int(n); !known {
			out.Uvarint(uint64(s))
		}
	}
	out.B = slices.Grow(out.B, 32*es.count)
	out.Count(es.count)
	var last samples.ID
	for id, e := range es.all() {
		out.Uvarint(uint64(id - last))
		e.encode(out, sender)
		last = id
	}
	out.Byte(byte(es.room))
	es.comeback.encode(out)
}

func decodeElections(d *wire.Decoder) elections {
	es := newElections()
	var senders []write.Sender
	sender := func() write.Sender {
		n := d.Int()
		if n == len(senders) {
			senders = append(senders, write.Sender(d.Uvarint()))
		}
		if n < 0 || n >= len(senders) {
			d.Fail(wire.ErrMalformed)
			return 0
		}
		return senders[n]
	}
	var id samples.ID
	for range d.Count() {
		id += samples.ID(d.Uvarint())
		e := decodeElection(d, sender)
		es.add(id, e)
		es.shared += e.borrowed()
		if e.ending != nil {
			es.watch(id, e.ending.due)
		}
	}
	es.room = room(d.Byte())
	es.comeback.decode(d)
	return es
}
