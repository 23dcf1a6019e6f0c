package shard

import (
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
)

// elections are those of the shard's series that come from HA groups.
type elections struct {
	bySeries map[samples.ID]*election
	shared   int // of sharedTenures, those in use
	comeback comeback

	// undo has the elections that the current entry has opened, as they were before it. An entry that fails is
	// applied again, and must then decide as it does on a replica where it did not fail.
	undo        []savedElection
	undoTenures []tenure
}

type savedElection struct {
	id      samples.ID
	existed bool
	election
}

func newElections() elections {
	return elections{bySeries: map[samples.ID]*election{}, comeback: comeback{senders: map[write.Sender]presence{}}}
}

// bytes estimates their memory, with their copies in a checkpoint.
func (es *elections) bytes() int64 {
	const perSeries, perTenure, perSender = 256, 64, 64
	return int64(perSeries*len(es.bySeries) + perTenure*es.shared + perSender*len(es.comeback.senders))
}

// open returns a series' election, for the entry with that index and stamp to change.
func (es *elections) open(id samples.ID, index uint64, stamp int64) *election {
	e, existed := es.bySeries[id]
	if !existed {
		e = new(election)
		es.bySeries[id] = e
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
		e := es.bySeries[saved.id]
		es.shared += saved.borrowed() - e.borrowed()
		*e = saved.election
		e.tenures = slices.Clone(e.tenures)
		if !saved.existed {
			delete(es.bySeries, saved.id)
		}
	}
	es.commit()
}

func (e *election) borrowed() int { return max(len(e.tenures)-ownTenures, 0) }

// keep notes a stored sample, within the limits on tenures.
func (es *elections) keep(e *election, sender write.Sender, t int64) {
	es.shared -= e.borrowed()
	e.keep(sender, t)
	if len(e.tenures) > mostTenures || es.shared+e.borrowed() > sharedTenures {
		e.tenures = slices.Delete(e.tenures, 0, 1)
	}
	es.shared += e.borrowed()
}

// forget drops the series and senders that have long been silent, and gives back the shared tenures that are sealed.
func (es *elections) forget(seal int64) {
	es.shared = 0
	for id, e := range es.bySeries {
		if max(e.written, e.end())+forgetAfter < seal {
			delete(es.bySeries, id)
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
	out.Count(len(es.bySeries))
	var last samples.ID
	for _, id := range slices.Sorted(maps.Keys(es.bySeries)) {
		out.Uvarint(uint64(id - last))
		es.bySeries[id].encode(out, sender)
		last = id
	}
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
		es.bySeries[id] = e
		es.shared += e.borrowed()
	}
	es.comeback.decode(d)
	return es
}
