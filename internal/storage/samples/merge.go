package samples

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"
	promvalue "github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/native"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// A merger is the part of a Reader that reads the copies of a series as one. This file has the plain way, which
// decodes them all and asks package pairs about each sample. stretches.go finds where there is no need for that.
type merger struct {
	stored View   // the Reader's, but as stored
	any    Reader // of any copy, around the window
	leader Reader // of the copies that lead, in the order in which they were prefetched
	tabled Reader // has only a merged table

	leadership     leadership   // the view's, if that is for the Reader's window
	newest         int64        // see View.newest
	triedStretches bool         // the caller has asked for them, or for Ends
	terms          []sourceLead // see termsOf
	termsFor       fileGroup
	nearLed        int
	sourceOf       func(ID) pairs.Source  // if the Reader fills
	validities     map[fileGroup]validity // of merged tables, in the Reader's view

	// These are of the series being read.
	place       int // in the view's kin
	kind        pairs.Kind
	led         *sourceLead // its leader, if it is led
	relatives   []relative  // if it is led, only the leader, and with no span
	leads       []lead
	stretches   []stretch
	evenness    chunk.Evenness
	tabledTimes []timeRange // that merged tables have served
	ownTimes    []timeRange // in which it is just the copy that has been read

	rule    pairs.Merger
	past    past
	copies  []pairs.Copy
	decoded []decodedCopy // beside copies, and perhaps more
	picks   []pairs.Pick
	cursor  native.Cursor

	// These are of a batch.
	plainIDs, leaderIDs []ID
	hopefuls            []hopeful
	changing            []int32 // see changesHandsSoon

	mostSamples, mostRunBytes int // that one series has needed, and are reserved for
	runBytes                  int // of this series
}

// A decodedCopy has the samples of a copy in some times. A histogram has the value 1, or for the rule its count.
type decodedCopy struct {
	ts      []int64
	vs      []float64
	isFloat []bool // beside ts, or empty if all are
	runs    []native.Run
}

// mergedSampleBytes is the memory for a sample in a decodedCopy, in the rule and in the result, with room for their lists to grow.
const mergedSampleBytes = 2 * (17 + 24 + 16 + 16)

func (m *merger) reservedBytes() int64 {
	if m == nil {
		return 0
	}
	return int64(mergedSampleBytes*m.mostSamples + m.mostRunBytes)
}

// aimMerger is the part of Reset for a view that is Joined, or whose holes are filled.
func (r *Reader) aimMerger(v *View) {
	if r.merger == nil {
		r.merger = &merger{any: Reader{account: r.account, wantsRuns: true}, leader: Reader{account: r.account, wantsRuns: true, readsTerms: true}}
		r.merger.past.reader = Reader{account: r.account, wantsRuns: true}
		r.merger.validities = map[fileGroup]validity{}
	}
	m := r.merger
	if m.past.of, m.rule.Past = r, &m.past; r.fills {
		m.sourceOf = v.sources()
	}
	m.stored, m.place = View{viewState: v.viewState}, 0
	m.any.view, m.leader.view = nil, nil
	if m.leadership, m.nearLed = v.led, 0; r.whole.clip(v.led.window) != r.whole {
		m.leadership = leadership{}
	}
	m.newest, m.triedStretches, m.terms = v.newest(), false, m.terms[:0]
	m.rule.Open = v.settling.open.Load()
	clear(m.validities)
}

// readerOf returns one of the merger's two, with its window narrowed to some times. Most reads need only one, so each is aimed on demand.
func (r *Reader) readerOf(which *Reader, times timeRange) *Reader {
	if which.view == nil {
		around := r.whole.widened(pairs.Foresight, pairs.Hindsight)
		if which == &r.merger.leader {
			around = r.whole.widened(evenBefore, evenAfter)
		} else if r.fills {
			around = r.whole.widened(dayMillis, dayMillis)
		}
		which.Reset(&r.merger.stored, around.from, around.to)
	}
	times = times.clip(which.whole)
	which.MinT, which.MaxT = times.from, times.to
	return which
}

// isMerged reports whether a series of a Joined view must be merged, and if so makes it the one that the merger reads.
func (r *Reader) isMerged(id ID) bool {
	m := r.merger
	if own := m.leadership.find(id, &m.nearLed); own != nil {
		m.place, m.kind, m.led = int(own.place), own.kind, &m.leadership.sources[own.source]
		m.relatives = append(m.relatives[:0], relative{id: id, Source: m.led.Source})
		if own.hasRelatives || !r.Evaluates {
			return true
		} else if m.led.allAround {
			return false
		}
	}
	at := r.view.kin.place(id, m.place)
	if at < 0 {
		return false
	}
	m.place, m.kind = at, r.view.kin.members[at].kind
	around := r.findRelatives()
	isCopied := slices.ContainsFunc(m.relatives, func(one relative) bool { return one.id != id || one.Sender != "" })
	return isCopied && !(r.Evaluates && r.isLoneLeader(id, around))
}

// findRelatives lists all of the merger's series that have a sample in the times that it returns.
func (r *Reader) findRelatives() (around timeRange) {
	m := r.merger
	m.led, m.relatives, around = nil, m.relatives[:0], r.whole.widened(pairs.Foresight, pairs.Hindsight)
	for one := range r.view.relatives(m.place) {
		if one.span.overlaps(around) {
			m.relatives = append(m.relatives, one)
		}
	}
	return around
}

// isLoneLeader reports whether a copy is the merger's only relative, and leads for all its life in some times. Then
// the merged series has just what it has. Many groups have just one sender.
func (r *Reader) isLoneLeader(id ID, around timeRange) bool {
	relatives := r.merger.relatives
	if len(relatives) != 1 || relatives[0].id != id || relatives[0].StandIn {
		return false
	}
	one := &relatives[0]
	life := around.clip(one.span.widened(0, madeWithin))
	sender, _, until := r.view.turns.Of(one.Group).Leader(life.from)
	return sender == one.Sender && until > life.to
}

// readMerged is read for the merger's series. It looks for stretches if that is worth while, or it is told to.
func (r *Reader) readMerged(byStretches bool) error {
	m := r.merger
	m.stretches, m.runBytes = m.stretches[:0], 0
	window := timeRange{r.MinT, r.MaxT}.clip(r.view.lifeOf(m.place))
	if byStretches || r.worthStretches(window) {
		if whole, err := r.listStretches(window); whole || err != nil {
			return err
		}
	}
	for _, s := range m.stretches {
		if err := r.mergeByRule(timeRange{window.from, s.from - 1}); err != nil {
			return err
		}
		if err := r.takeStretch(s); err != nil {
			return err
		}
		window.from = s.to + 1
	}
	if err := r.mergeByRule(window); err != nil || len(r.runs) == 0 {
		return err
	}
	return r.sortRuns()
}

// mergeByRule appends the samples that the merger's series has in some times.
func (r *Reader) mergeByRule(times timeRange) error {
	const atOnce = 12 * hourMillis // which bounds the memory
	m := r.merger
	if m.led != nil && !times.isEmpty() {
		r.findRelatives()
	}
	for ; !times.isEmpty() && len(m.relatives) > 0; times.from += atOnce {
		part := timeRange{times.from, times.from}.widened(0, atOnce-1).clip(times)
		if err := r.pick(part); err != nil {
			return err
		}
		if m.rule.Reach(m.rule.Open) <= part.to {
			r.view.settling.note(m.rule.Settled)
		}
		if r.takePicks(); part.to == times.to {
			break
		}
	}
	return r.account.Err()
}

// pick sets the merger's picks in some times. It first tries with few samples before those.
func (r *Reader) pick(times timeRange) (err error) {
	m := r.merger
	around, near := times.widened(pairs.Foresight, pairs.Hindsight), times.widened(evenBefore, pairs.Hindsight)
	if first := &m.relatives[0]; !slices.ContainsFunc(m.relatives, func(one relative) bool {
		return one.span.overlaps(around) && (one.Sender == "" || one.StandIn || one.Group != first.Group)
	}) {
		if err := r.decodeCopies(around, near); err != nil {
			return err
		}
		var ok bool
		if m.picks, ok = m.rule.Quick(m.picks[:0], m.copies, m.kind, near.from, times.from, times.to); ok {
			return nil
		}
	}
	if err := r.decodeCopies(around, around); err != nil {
		return err
	}
	m.picks = m.rule.Merge(m.picks[:0], m.copies, m.kind, times.from, times.to)
	err, m.past.err = m.past.err, nil
	return err
}

// decodeCopies sets the merger's copies to some times of the relatives that have a sample around those.
func (r *Reader) decodeCopies(around, times timeRange) error {
	m, samples := r.merger, len(r.T)
	m.copies = m.copies[:0]
	for i := range m.relatives {
		one := &m.relatives[i]
		if !one.span.overlaps(around) {
			continue
		}
		d, err := r.decodeCopy(one.id, times, len(m.copies), samples)
		if err != nil {
			return err
		}
		m.readCounts(d)
		m.copies, samples = append(m.copies, pairs.Copy{Source: one.Source, Turns: r.view.turns.Of(one.Group), T: d.ts, V: d.vs}), samples+len(d.ts)
	}
	return nil
}

// readCounts gives the histograms of the copy that has just been decoded their counts, by which the rule tells whether they fall.
func (m *merger) readCounts(d *decodedCopy) {
	var h histogram.FloatHistogram
	m.cursor.Reset(&m.any.series)
	for i, n := 0, 0; i < len(d.isFloat); i++ {
		if !d.isFloat[i] {
			m.cursor.Seek(n)
			m.cursor.ReadTotals(&h)
			d.vs[i], n = h.Count, n+1
		}
	}
}

// decodeCopy reads some times of a stored series into number n of the merger's decoded. So many samples are in use beside them.
func (r *Reader) decodeCopy(id ID, times timeRange, n, beside int) (*decodedCopy, error) {
	m := r.merger
	from := r.readerOf(&m.any, times)
	if err := from.Read(id); err != nil {
		return nil, err
	}
	if n == len(m.decoded) {
		m.decoded = append(m.decoded, decodedCopy{})
	}
	d := &m.decoded[n]
	if err := r.decode(d, from, beside); err != nil {
		return nil, err
	}
	// The next read overwrites the runs.
	for _, run := range from.runs {
		m.runBytes += len(run.Data) + chunk.Slack + native.RunBytes
	}
	m.mostRunBytes = max(m.mostRunBytes, m.runBytes)
	if err := r.reserve(0); err != nil {
		return nil, err
	}
	for _, run := range from.runs {
		run.Data = append(make([]byte, 0, len(run.Data)+chunk.Slack), run.Data...)
		d.runs = append(d.runs, run)
	}
	return d, nil
}

// decode gives d the times and the values that a reader has just read, and no runs.
func (r *Reader) decode(d *decodedCopy, from *Reader, beside int) error {
	from.decodeFrom(0)
	var histograms []int64
	if len(from.runs) > 0 {
		histograms = from.histograms().T
	}
	r.merger.mostSamples = max(r.merger.mostSamples, beside+len(from.T)+len(histograms))
	if err := r.reserve(0); err != nil {
		return err
	}
	clear(d.runs)
	d.ts, d.vs, d.isFloat, d.runs = d.ts[:0], d.vs[:0], d.isFloat[:0], d.runs[:0]
	if len(histograms) == 0 {
		d.ts, d.vs = append(d.ts, from.T...), append(d.vs, from.V...)
		return nil
	}
	for i := 0; i < len(from.T) || len(histograms) > 0; {
		if len(histograms) == 0 || i < len(from.T) && from.T[i] < histograms[0] {
			d.ts, d.vs, d.isFloat = append(d.ts, from.T[i]), append(d.vs, from.V[i]), append(d.isFloat, true)
			i++
		} else {
			d.ts, d.vs, d.isFloat = append(d.ts, histograms[0]), append(d.vs, 1), append(d.isFloat, false)
			histograms = histograms[1:]
		}
	}
	return nil
}

// takePicks appends the samples that the rule has picked.
func (r *Reader) takePicks() {
	m := r.merger
	for picks := m.picks; len(picks) > 0; {
		first, n := picks[0], 1
		if first.Copy == pairs.Made {
			r.T, r.V, picks = append(r.T, first.T), append(r.V, math.Float64frombits(promvalue.StaleNaN)), picks[1:]
			continue
		}
		for n < len(picks) && picks[n].Copy == first.Copy && picks[n].Index == first.Index+int32(n) {
			n++
		}
		r.take(&m.decoded[first.Copy], int(first.Index), int(first.Index)+n)
		picks = picks[n:]
	}
}

// take appends the samples of a copy from one up to another.
func (r *Reader) take(d *decodedCopy, from, to int) {
	switch {
	case from == to:
		return
	case len(d.isFloat) == 0:
		r.T, r.V = append(r.T, d.ts[from:to]...), append(r.V, d.vs[from:to]...)
		return
	}
	for i := from; i < to; i++ {
		if d.isFloat[i] {
			r.T, r.V = append(r.T, d.ts[i]), append(r.V, d.vs[i])
		}
	}
	mint, maxt, start := d.ts[from], d.ts[to-1], len(r.runs)
	first, _ := slices.BinarySearchFunc(d.runs, mint, func(run native.Run, t int64) int { return cmp.Compare(run.MaxT, t) })
	for _, run := range d.runs[first:] {
		if run.MinT > maxt {
			break
		}
		if run = run.Clip(mint, maxt); run.Len() > 0 {
			r.runs = append(r.runs, run)
		}
	}
	if start < len(r.runs) {
		r.runs[start].Detach()
	}
}

// size returns roughly the bytes that m keeps from one series to the next, besides those that it has reserved.
func (m *merger) size() int {
	if m == nil {
		return 0
	}
	return int(unsafe.Sizeof(*m)) + m.any.Size() + m.leader.Size() + m.past.reader.Size() + m.evenness.Size() + 64*(cap(m.relatives)+cap(m.terms)+cap(m.leads)+cap(m.stretches)+cap(m.hopefuls)+cap(m.changing)+cap(m.tabledTimes)+cap(m.ownTimes)+2*len(m.validities))
}
