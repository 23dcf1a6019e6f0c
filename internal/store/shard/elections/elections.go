package elections

import (
	"iter"
	"maps"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	// A series may always have ownTenures, and up to mostTenures while the shard has memory and sharedTenures to spare.
	ownTenures, mostTenures, sharedTenures = 4, 512, 1 << 18
	// maxWaits is how many new series a shard's standbys can wait to start. Beyond that they start them at once.
	maxWaits = 1 << 16
	// forgetAfter is how far behind the seal, in milliseconds, the last trace of a series or a sender is forgotten.
	forgetAfter = 3 * 3_600_000

	pageSeries = 64
)

// A State has the elections of the shard's series that come from HA groups.
type State struct {
	pages    map[samples.ID]*[pageSeries]*election // by series id over pageSeries; only those with an election
	count    int
	shared   int // of sharedTenures, those in use
	crowded  int // how many elections follow more than ownSenders
	targets  map[uint64]*target
	waits    map[uint64]*datedWait // for series that have no election, by the hash of their labels
	comeback comeback

	room       int64 // in bytes; see Resize
	idleBefore int64 // a series is idle if no entry has had it since this stamp
	lean       bool  // idle series have lost their elections in this period
	// sizes counts the elections of each job, each metric and each pair of them. It follows from the rest.
	sizes [write.ShardScope]map[uint64]int32

	// watched has every series with an ending, and none of those is due before nextDue. They are no part of the state.
	watched map[samples.ID]struct{}
	nextDue int64

	// undo has what the current entry has changed, as it was before it. An entry that fails is
	// applied again, and must then decide as it does on a replica where it did not fail.
	undo        []saved[samples.ID, election]
	undoTenures []tenure
	undoSeen    []sighting
	undoTargets []saved[uint64, target]
	undoWaits   []saved[uint64, *datedWait]
}

type saved[K, V any] struct {
	key     K
	existed bool
	value   V
}

// A datedWait has the stamp of the last entry that changed it. A change replaces it. A map has over twice the slots that it fills, so it holds pointers.
type datedWait struct {
	wait
	written int64
}

func New() State {
	es := State{
		targets: map[uint64]*target{}, waits: map[uint64]*datedWait{},
		comeback: comeback{senders: map[write.Sender]presence{}}, watched: map[samples.ID]struct{}{},
	}
	for scope := range es.sizes {
		es.sizes[scope] = map[uint64]int32{}
	}
	return es
}

// of returns a series' election, or nil.
func (es *State) of(id samples.ID) *election {
	if page := es.pages[id/pageSeries]; page != nil {
		return page[id%pageSeries]
	}
	return nil
}

func (es *State) add(id samples.ID, e *election) {
	page := id / pageSeries
	if es.pages == nil {
		es.pages = map[samples.ID]*[pageSeries]*election{}
	}
	if es.pages[page] == nil {
		es.pages[page] = new([pageSeries]*election)
	}
	es.pages[page][id%pageSeries] = e
	es.tally(e, 1)
}

func (es *State) remove(id samples.ID) {
	page := es.pages[id/pageSeries]
	es.tally(page[id%pageSeries], -1)
	page[id%pageSeries] = nil
	if *page == [pageSeries]*election{} {
		delete(es.pages, id/pageSeries)
	}
}

// tally counts an election in or out.
func (es *State) tally(e *election, sign int) {
	es.count += sign
	es.shared += sign * e.borrowed()
	if len(e.cadence.seen) > ownSenders {
		es.crowded += sign
	}
	for scope, hash := range e.home.scopes() {
		if es.sizes[scope][hash] += int32(sign); es.sizes[scope][hash] == 0 {
			delete(es.sizes[scope], hash)
		}
	}
}

// all yields the elections in the order of their series.
func (es *State) all() iter.Seq2[samples.ID, *election] {
	return func(yield func(samples.ID, *election) bool) {
		for _, n := range slices.Sorted(maps.Keys(es.pages)) {
			page := es.pages[n]
			for i := 0; page != nil && i < pageSeries; i++ {
				if page[i] != nil && !yield(n*pageSeries+samples.ID(i), page[i]) {
					return
				}
			}
		}
	}
}

// start gives a series its election, which the entry with that index and stamp may change.
func (es *State) start(id samples.ID, h home, hash, index uint64, stamp int64) *election {
	e := &election{home: h, written: stamp, savedAt: index}
	es.add(id, e)
	es.undo = append(es.undo, saved[samples.ID, election]{key: id})
	if w, ok := es.waits[hash]; ok {
		es.undoWaits = append(es.undoWaits, saved[uint64, *datedWait]{hash, true, w})
		delete(es.waits, hash)
		e.wait = w.wait
	}
	return e
}

// open returns a series' election, for the entry with that index and stamp to change.
func (es *State) open(id samples.ID, index uint64, stamp int64) *election {
	e := es.of(id)
	if e.savedAt != index {
		old, start := *e, len(es.undoTenures)
		es.undoTenures = append(es.undoTenures, e.tenures...)
		old.tenures = es.undoTenures[start:]
		es.undoSeen = append(es.undoSeen, e.cadence.seen...)
		old.cadence.seen = es.undoSeen[len(es.undoSeen)-len(e.cadence.seen):]
		es.undo = append(es.undo, saved[samples.ID, election]{id, true, old})
		e.savedAt, e.written = index, stamp
	}
	return e
}

// openGround is open for a series' target, pool and group, which need not exist. One that is unscraped only reads its group.
func (es *State) openGround(h home, index uint64, stamp int64) ground {
	g := ground{target: es.openTarget(h.target, index, stamp)}
	if h.pool == 0 {
		g.group = es.targets[h.group]
	} else {
		g.pool, g.group = es.openTarget(h.pool, index, stamp), es.openTarget(h.group, index, stamp)
	}
	return g
}

func (es *State) openTarget(key, index uint64, stamp int64) *target {
	tg, existed := es.targets[key]
	if !existed {
		tg = new(target)
		es.targets[key] = tg
	}
	if tg.savedAt != index {
		es.undoTargets = append(es.undoTargets, saved[uint64, target]{key, existed, *tg})
		tg.savedAt, tg.written = index, stamp
	}
	return tg
}

// defers is election.defers for a series that has no election, and whose labels have that hash.
func (es *State) defers(h home, hash uint64, o offer, stamp int64) bool {
	patience := ground{es.targets[h.target], es.targets[h.pool], es.targets[h.group]}.patience(o)
	if patience == 0 {
		return false
	}
	old, existed := es.waits[hash]
	if !existed && len(es.waits) >= es.spare(perWait, maxWaits) {
		return false
	}
	var w wait
	if existed {
		w = old.wait
	}
	before := w
	lasts := w.extend(o, patience)
	if w != before {
		es.undoWaits = append(es.undoWaits, saved[uint64, *datedWait]{hash, existed, old})
		es.waits[hash] = &datedWait{w, stamp}
	}
	return lasts
}

// Commit ends an entry.
func (es *State) Commit() {
	es.undo, es.undoTenures, es.undoSeen = es.undo[:0], es.undoTenures[:0], es.undoSeen[:0]
	es.undoTargets, es.undoWaits = es.undoTargets[:0], es.undoWaits[:0]
}

// RollBack ends an entry that has failed.
func (es *State) RollBack() {
	for _, old := range es.undo {
		if es.remove(old.key); old.existed {
			old.value.tenures, old.value.cadence.seen = slices.Clone(old.value.tenures), slices.Clone(old.value.cadence.seen)
			es.add(old.key, &old.value)
		}
	}
	for _, old := range es.undoTargets {
		if delete(es.targets, old.key); old.existed {
			es.targets[old.key] = &old.value
		}
	}
	for _, old := range slices.Backward(es.undoWaits) {
		if delete(es.waits, old.key); old.existed {
			es.waits[old.key] = old.value
		}
	}
	es.Commit()
}

func (e *election) borrowed() int { return max(len(e.tenures)-ownTenures, 0) }

// keep notes an offer that is stored, within the limits on tenures.
func (es *State) keep(e *election, g ground, o offer) {
	es.shared -= e.borrowed()
	e.keep(g, o)
	es.shared += e.borrowed()
	es.trim(e)
}

// seat gives a sender that a series is about to hear an empty sighting beyond its own, if the shard can spare that.
func (es *State) seat(e *election, sender write.Sender) {
	c := &e.cadence
	if len(c.seen) < ownSenders || len(c.seen) == mostSenders || c.of(sender) != &unseen {
		return
	}
	if len(c.seen) == ownSenders {
		if es.crowded >= es.spare(perCrowd, es.count) {
			return
		}
		es.crowded++
	}
	c.widen()
}

// trim takes from an election the tenures and sightings that the shard cannot spare.
func (es *State) trim(e *election) {
	if c := &e.cadence; len(c.seen) > ownSenders && es.crowded > es.spare(perCrowd, es.count) {
		c.seen, c.forgot = slices.Clone(c.seen[:ownSenders]), true
		es.crowded--
	}
	for e.borrowed() > 0 && (len(e.tenures) > mostTenures || es.shared > es.spare(perTenure, sharedTenures)) {
		e.shrink()
		es.shared--
	}
	if cap(e.tenures) > 2*max(len(e.tenures), ownTenures) {
		e.tenures = slices.Clone(e.tenures)
	}
}

// EndPeriod ends the period that began at a stamp. It forgets the series and senders that have long been
// silent, and gives back the shared tenures that are sealed.
func (es *State) EndPeriod(began, seal int64) {
	es.idleBefore, es.lean = began, false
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
			es.shared -= sealed
		}
	}
	maps.DeleteFunc(es.comeback.senders, func(_ write.Sender, p presence) bool { return p.heard+forgetAfter < seal })
	es.forget(func(written int64) bool { return written+forgetAfter < seal })
	if len(es.waits) > maxWaits/2 {
		maps.DeleteFunc(es.waits, func(_ uint64, w *datedWait) bool { return w.written < began })
	}
}

// forget drops the targets and waits that were last written too long ago. It copies the maps, since a map keeps the memory of its largest size.
func (es *State) forget(old func(written int64) bool) {
	maps.DeleteFunc(es.targets, func(_ uint64, tg *target) bool { return old(tg.written) })
	maps.DeleteFunc(es.waits, func(_ uint64, w *datedWait) bool { return old(w.written) })
	es.targets, es.waits = maps.Collect(maps.All(es.targets)), maps.Collect(maps.All(es.waits))
	for scope := range es.sizes {
		es.sizes[scope] = maps.Collect(maps.All(es.sizes[scope]))
	}
}

func (es *State) Encode(out *wire.Encoder) {
	// A hash is spelled out after its number's first use.
	numbers := map[uint64]int{}
	hash := func(h uint64) {
		n, known := numbers[h]
		if !known {
			n = len(numbers)
			numbers[h] = n
		}
		if out.Int(n); !known {
			out.Uvarint(h)
		}
	}
	out.B = slices.Grow(out.B, 56*es.count)
	out.Count(es.count)
	var last samples.ID
	for id, e := range es.all() {
		out.Uvarint(uint64(id - last))
		e.encode(out, hash)
		last = id
	}
	out.Count(len(es.targets))
	for _, key := range slices.Sorted(maps.Keys(es.targets)) {
		hash(key)
		es.targets[key].encode(out, hash)
	}
	out.Count(len(es.waits))
	for _, key := range slices.Sorted(maps.Keys(es.waits)) {
		out.Uvarint(key)
		es.waits[key].encode(out)
		out.Varint(es.waits[key].written)
	}
	out.Varint(es.room)
	out.Varint(es.idleBefore)
	out.Bool(es.lean)
	es.comeback.encode(out)
}

func Decode(d *wire.Decoder) State {
	es := New()
	var hashes []uint64
	hash := func() uint64 {
		n := d.Int()
		if n == len(hashes) {
			hashes = append(hashes, d.Uvarint())
		}
		if n < 0 || n >= len(hashes) {
			d.Fail(wire.ErrMalformed)
			return 0
		}
		return hashes[n]
	}
	var id samples.ID
	for range d.Count() {
		id += samples.ID(d.Uvarint())
		e := decodeElection(d, hash)
		es.add(id, e)
		if e.ending != nil {
			es.watch(id, e.ending.due)
		}
	}
	for range d.Count() {
		key := hash()
		es.targets[key] = decodeTarget(d, hash)
	}
	for range d.CountUpTo(maxWaits) {
		key := d.Uvarint()
		es.waits[key] = &datedWait{decodeWait(d), d.Varint()}
	}
	es.room, es.idleBefore, es.lean = d.Varint(), d.Varint(), d.Bool()
	es.comeback.decode(d)
	return es
}
