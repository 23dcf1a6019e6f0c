package scan

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/evidence"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	// mostBatchSeries bounds a batch of short rows.
	mostBatchSeries = 128
	// floatBatches is how many times as many points a batch of floats may have.
	floatBatches = 9
	// fetchSeries is how many series' samples are fetched together, from the disk or into the processor's cache.
	fetchSeries = 32
)

// program is what a scan knows of a fragment that evaluates something.
type program struct {
	readings    []reading
	leaves      []leaf
	unlabelled  bool // an operator has a row of its own, in the unit without labels
	batchSeries int
	floatSeries int  // in its place, once it seems that no series has native histograms, which are far larger
	projects    bool // series that agree on the needed labels are one class
	guesses     bool // see guessIsBad
	mostClasses int  // of any selection, if it projects
}

// A reading is one selector, and the times of the samples that all its leaves read.
type reading struct {
	selector
	mint, maxt int64
	mostSeries int             // see Scan.mostSeries
	classes    []labels.Labels // of its series that are alive, in all shards
}

// A leaf is a Scan node. Leaves with equal matchers have one reading.
type leaf struct {
	*plan.Node
	grid    steps.Grid
	reading int
}

// A part is a scan's series in one shard.
type part struct {
	view        *samples.View
	first, size int  // of its units, in the scan's numbering
	paired      bool // a unit may have several series
	// all has, for each reading, the series that are alive in its window. Units count from the part's first.
	all operator.Batch
}

func (s *Scan) findLeaves() {
	f := s.fragment
	needed, projects := f.NeededLabels()
	widest := 1
	s.readings, s.leaves = s.space.readings.take(2)[:0], s.space.leaves.take(2)[:0]
	f.Source().Walk(f.Grid, func(n *plan.Node, g steps.Grid) {
		if widest = max(widest, g.Len); n.Kind == plan.Scan && g.Len > 0 {
			s.addLeaf(n, g, newSelector(&s.space.text, f.Matchers(n), needed, f.Partition.Key))
		}
		s.unlabelled, s.guesses = s.unlabelled || n.Calls("vector"), s.guesses || n.MatchesOnSome()
	})
	s.projects = projects
	points := s.account.Limits().BatchPoints
	s.batchSeries, s.floatSeries = min(max(points/widest, 1), mostBatchSeries), min(max(floatBatches*points/widest, 1), mostBatchSeries)
}

// selectAll finds the series of every shard.
func (s *Scan) selectAll() error {
	for i, shard := range s.shards {
		p := &s.parts[i]
		p.first = s.units
		if err := s.selectPart(p, shard); err != nil {
			return err
		}
		s.units += p.size
	}
	if s.guesses && s.guessIsBad() {
		s.fail(evidence.ErrUnsafe)
	}
	return nil
}

// guessIsBad is for a fragment that matches series on only some of their hashed labels, on the guess
// that they agree on the others too. It reports, before any sample is read, whether the root should do
// the matching instead. That is so if a shard has series of both selectors but no unit has both, or if
// the evidence would be too large.
func (s *Scan) guessIsBad() bool {
	var series int64
	for _, p := range s.parts {
		for _, l := range s.leaves {
			first, other := p.all.Selected[0].Units, p.all.Selected[l.reading]
			meets := func(unit int32) bool { _, ok := slices.BinarySearch(first, unit); return ok }
			if series += int64(len(other.IDs)); len(first) > 0 && len(other.Units) > 0 && !slices.ContainsFunc(other.Units, meets) {
				return true
			}
		}
	}
	most := s.fragment.Cap.Bytes * int64(len(s.shards))
	return most > 0 && series*evidence.BytesEach > most
}

func (s *Scan) addLeaf(n *plan.Node, g steps.Grid, sel selector) {
	i := slices.IndexFunc(s.readings, func(r reading) bool { return r.key == sel.key })
	if i < 0 {
		i, s.readings = len(s.readings), append(s.readings, reading{sel, math.MaxInt64, math.MinInt64, s.mostSeries(), s.space.labels.take(fewClasses)[:0]})
	}
	r := &s.readings[i]
	mint, maxt := n.Window(g, s.fragment.Lookback)
	r.mint, r.maxt = min(r.mint, mint), max(r.maxt, maxt)
	s.leaves = append(s.leaves, leaf{n, g, i})
}

// selectPart finds a shard's series, and numbers their units.
func (s *Scan) selectPart(p *part, shard Shard) (err error) {
	selections, mixed, series := make([]finding, 0, 2), false, 0
	for i := range s.readings {
		found, err := shard.Selections.findShown(p.view, &s.readings[i], &s.space.numbers, s.selected)
		if err == errTooManySeries {
			s.price.Series = float64(len(found.live) * len(s.shards)) // The other shards have about as many.
		}
		if err != nil {
			return err
		}
		selections = append(selections, found)
		mixed, p.size, series = mixed || found.mixed, len(found.ids), series+len(found.ids)
	}
	p.all = operator.Batch{Selected: s.space.selected.take(len(selections)), Unlabelled: -1}
	for i := range selections {
		p.all.Selected[i].View = selections[i].view
	}
	if series == 0 && shard.ID != s.fragment.First {
		return nil
	}
	var pairs pairing
	if p.paired = len(selections) != 1 || s.fragment.Source().Combines(mixed); p.paired {
		if pairs, err = shard.Selections.pair(p.view, s.readings, selections, s.selected); err != nil {
			return err
		}
		// Series without hashed labels are in the first shard and the first partition, however many there are.
		if p.size = len(pairs.identities); s.unlabelled && shard.ID == s.fragment.First && s.fragment.Partition.Holds(0) {
			p.all.Unlabelled = unlabelledUnit
		}
	}
	for i := 0; i < len(selections) && err == nil; i++ {
		_, unitOf := pairs.of(i)
		p.all.Selected[i], err = s.alive(&s.readings[i], &selections[i], unitOf)
	}
	return err
}

// alive returns those of a finding's live series that are in the fragment's partition, in the finding's own
// lists. Without unitOf, a series' unit is its place in the selection.
func (s *Scan) alive(r *reading, sel *finding, unitOf []int32) (out operator.Selected, err error) {
	out.View, out.IDs, out.Units = sel.view, sel.live, sel.places
	if partition := &s.fragment.Partition; partition.Count > 0 {
		out.IDs, out.Units = out.IDs[:0], out.Units[:0]
		for i, place := range sel.places {
			if partition.Holds(sel.hashes[place]) {
				out.IDs, out.Units = append(out.IDs, sel.live[i]), append(out.Units, place)
			}
		}
	}
	ids := out.IDs
	if len(ids) == 0 {
		return operator.Selected{View: sel.view}, nil
	}
	if err := s.selected.Reserve(12 * int64(len(ids))); err != nil { // with room to sort them
		return out, err
	}
	out.Classes = s.space.numbers.take(len(ids))
	for i, place := range out.Units {
		out.Classes[i] = sel.classOf[place]
	}
	if unitOf != nil {
		order := make([]uint64, len(ids))
		for i, place := range out.Units {
			order[i] = uint64(unitOf[place])<<32 | uint64(place)
		}
		slices.Sort(order)
		for i, o := range order {
			out.IDs[i], out.Units[i], out.Classes[i] = sel.ids[uint32(o)], int32(o>>32), sel.classOf[uint32(o)]
		}
	}
	if s.projects {
		err = s.renumber(out.Classes, &sel.selection, r)
		out.Labels, s.mostClasses = r.classes, max(s.mostClasses, len(sel.ends))
	}
	return out, err
}

// fewClasses is the most that a shard shares with the scan's other shards. A few, such as regions, are much
// the same in all, and operators then work on their labels once. Many, such as instances, mostly differ.
const fewClasses = 32

// renumber replaces some of a selection's classes by their places among the reading's, which it adds to.
func (s *Scan) renumber(some []int32, sel *selection, r *reading) error {
	most := min(len(sel.ends), len(some))
	if err := s.selected.Reserve(int64(4*len(sel.ends) + 16*(len(r.classes)+most))); err != nil {
		return err
	}
	var shared []labels.Labels
	if len(sel.ends) <= fewClasses {
		shared = r.classes[:min(len(r.classes), fewClasses)]
	}
	r.classes = slices.Grow(r.classes, most)
	places := s.space.numbers.take(len(sel.ends)) // counted from 1
	for i, class := range some {
		if places[class] == 0 {
			l := sel.class(int(class))
			place := slices.Index(shared, l)
			if place < 0 {
				place, r.classes = len(r.classes), append(r.classes, l)
			}
			places[class] = int32(1 + place)
		}
		some[i] = places[class] - 1
	}
	return nil
}

func (s *Scan) leafOf(n *plan.Node) int {
	return slices.IndexFunc(s.leaves, func(l leaf) bool { return l.Node == n })
}

// passKey is equal for scans that make the same rows of the same series, in the same order. It is nil
// for one that shares with none. Scans with other windows or grids could share morsels too, but they would
// save a twentieth, and all end late.
func (s *Scan) passKey() any {
	if s.units == 0 || len(s.readings) == 0 || s.fragment.Partition.Count > 0 {
		return nil
	}
	e := &s.space.text
	e.B = e.B[:0]
	e.Count(len(s.readings))
	for _, r := range s.readings {
		e.Uint64(r.matchKey[0])
		e.Uint64(r.matchKey[1])
	}
	for _, l := range s.leaves {
		if call, ok := l.Expr.(*parser.Call); ok {
			e.String(call.Func.Name)
		}
		mint, maxt := l.Window(l.grid, s.fragment.Lookback)
		e.Varint(mint)
		e.Varint(maxt)
		e.Varint(l.grid.Step)
	}
	for _, p := range s.parts {
		e.Uint64(p.view.Generation().Epoch)
		e.Int(p.size)
		e.Bool(p.paired)
	}
	return identify(e.B)
}

// A worker is the job of a program: it feeds batches to a pipeline.
type worker struct {
	*Scan
	*operator.Pipeline
	batch   operator.Batch
	cursors []cursor // one for each reading
	part    *part
	next    int // the unit at which the cursors are, in the scan's numbering
}

// A cursor has places in the series of one reading of one part.
type cursor struct {
	at      int // the first that has not been run
	fetched int // the first that has not been fetched
	end     int // of the morsel
}

func (s *Scan) newWorker() (job, error) {
	readingOf := func(n *plan.Node) int { return s.leaves[s.leafOf(n)].reading }
	pipeline, err := operator.NewPipeline(s.ctx, s.fragment, readingOf, s.account, s.room())
	if err != nil {
		return nil, err
	}
	n := len(s.readings)
	return &worker{Scan: s, Pipeline: pipeline, batch: operator.Batch{Selected: make([]operator.Selected, n)}, cursors: make([]cursor, n)}, nil
}

func (w *worker) run(from, to, end int) error {
	for i := range w.parts {
		p := &w.parts[i]
		first, last := max(from, p.first)-p.first, min(to, p.first+p.size)-p.first
		if first >= last {
			continue
		}
		w.seek(p, first, min(end-p.first, p.size))
		for first < last {
			first = w.cut(int32(first), int32(last))
			if err := w.Pipeline.Run(&w.batch); err != nil {
				return err
			}
		}
		w.next = p.first + last
	}
	return nil
}

// seek moves the cursors to a unit of a part.
func (w *worker) seek(p *part, unit, end int) {
	continues := w.part == p && w.next == p.first+unit
	w.part = p
	for i := range w.cursors {
		c, units := &w.cursors[i], p.all.Selected[i].Units
		if !continues {
			c.at, _ = slices.BinarySearch(units, int32(unit))
			c.fetched = c.at
		}
		if !continues || c.end < len(units) && units[c.end] < int32(end) {
			c.end, _ = slices.BinarySearch(units, int32(end))
		}
	}
}

// cut makes the batch of the next few units from first on, and returns the unit at which it ends.
func (w *worker) cut(first, last int32) int {
	all, most := &w.part.all, w.batchSeries
	if w.HasOnlyFloats() {
		most = w.floatSeries
	}
	for i, c := range w.cursors {
		if units := all.Selected[i].Units; c.at+most < len(units) {
			last = min(last, max(units[c.at+most], units[c.at]+1))
		}
	}
	for i := range w.cursors {
		c, selected := &w.cursors[i], &all.Selected[i]
		from := c.at
		for c.at < len(selected.Units) && selected.Units[c.at] < last {
			c.at++
		}
		if c.at > c.fetched {
			// A fetch replaces the last, so it must have all of this batch. It is best used up by whole batches.
			upTo := max(c.at, min(from+(fetchSeries+most-1)/most*most, c.end))
			w.Prefetch(selected.View, i, selected.IDs[from:upTo])
			c.fetched = upTo
		}
		b := &w.batch.Selected[i]
		*b = *selected
		b.IDs, b.Units, b.Classes = b.IDs[from:c.at], b.Units[from:c.at], b.Classes[from:c.at]
	}
	if w.batch.Unlabelled = all.Unlabelled; all.Unlabelled < first {
		w.batch.Unlabelled = -1
	}
	return int(last)
}

// idle is the job of a program that finds no series. Most stores have none of a small query's.
type idle struct{ out *partial.Partial }

func (s *Scan) newIdle() (job, error) {
	out, err := operator.NewPartial(s.fragment, s.room())
	return &idle{out}, err
}

func (*idle) run(_, _, _ int) error { return nil }

func (j *idle) Finish(error) (out *partial.Partial, _ error) {
	out, j.out = j.out, nil
	return out, nil
}

func (j *idle) Close() {
	if j.out != nil {
		j.out.Release()
	}
}
