// Package planner chooses the windows of keys, so that a small job is on few stores and no store is much fuller than the mean.
//
// It knows no size in advance. A key begins with a narrow window and a small quota. Each time that its writers fill the quota,
// the planner raises it, and moves the window off any triple that has become too full. Once the key would take too much of
// one triple, it gets a wider window. A review, now and then, goes by the keys' real sizes.
//
// All of this is guesswork, and any answer is safe: only its decisions are logged. It does no I/O and reads no clock, and
// the same calls lead to the same decisions.
package planner

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Its caller reports the loads before a decision, if the last are older than ReportPeriod, and calls for a review every ReviewPeriod.
const ReportPeriod, ReviewPeriod = 250 * time.Millisecond, time.Hour

// Journal 811 has the search for these.
const (
	firstWidth = 2.0  // triples
	spread     = 6    // a key may take this part, one in so many, of a triple's mean load
	leastLevel = 256  // and this many series of a triple, however empty the cluster is
	step       = 2    // a quota that is filled rises by this factor
	growth     = 3    // a window is widened by nearly this factor: to 4 triples, 10, 28 and 82
	over       = 0.15 // a triple that would be this much fuller than the mean is swapped for another
)

const (
	// A key may take this part, one in so many, of a shard's limits on series while it has a narrow window. So little has been
	// stored unevenly by the time that it has the whole ring, and the cluster admits about as many series as by the plain hash.
	limitSpread = 16
	// From so many generations on, a key gets another only to grow.
	settledAfter = placement.MostGenerations - 8

	// mostKeysOfTenant and mostTableBytes bound the table. Later keys keep the plain hash.
	mostKeysOfTenant = 25_000
	mostTableBytes   = 32 << 20
)

// A Planner makes decisions for one topology and one version of the settings. It is not safe for concurrent use.
type Planner struct {
	ring
	narrow    bool    // or else every new window is the whole ring
	ringFirst bool    // see placement.Terms
	limit     float64 // the most that the limits on series let a key have on a triple of mean width

	seen []float64 // the series of each triple: as last reported, and those expected since
	// shunned has the triples that a key has left for a limit on series, until the next review.
	shunned map[placement.ID]set

	// These are derived from one table.
	indexed *placement.Table
	keys    map[uint64]int       // by tenant
	groups  map[placement.ID]set // the triples of a tenant's namespace, under an ID without a job, and of its job, under one without a namespace
}

// Narrows reports whether a cluster gives its keys windows.
func Narrows(t *topology.Topology, mode placement.Mode) bool {
	// In a smaller cluster a query has few stores to ask anyway, and the plain hash is the more even.
	const leastStores = 8 * topology.Replicas
	stores := 0
	for _, n := range t.Nodes {
		if n.Role == topology.Store && !n.Retired {
			stores++
		}
	}
	return mode == placement.Windows || mode == placement.Auto && stores >= leastStores
}

// New returns a planner that takes the cluster to be empty until Report.
func New(t *topology.Topology, s settings.Settings) *Planner {
	p := &Planner{ring: ringOf(t), narrow: Narrows(t, s.Mode()), ringFirst: !s.BornWithRows, limit: math.Inf(1), shunned: map[placement.ID]set{}}
	p.seen = make([]float64, len(p.triples))
	for _, limit := range []int64{s.MaxSeries, s.MaxSeriesPerJob, s.MaxSeriesPerMetric} {
		if limit > 0 {
			p.limit = min(p.limit, float64(limit)*float64(len(t.Shards))/float64(len(p.triples))/limitSpread)
		}
	}
	return p
}

// Day returns the day of a time in Unix milliseconds, as a placement.Row has it.
func Day(millis int64) int32 { return int32(millis / (24 * time.Hour).Milliseconds()) }

// A Load is so many series, all over a range of hashes.
type Load struct {
	Owned  topology.Range
	Series int64
}

// Report tells the planner the load of each shard. It forgets what it has expected so far.
func (p *Planner) Report(loads []Load) {
	clear(p.seen)
	for _, l := range loads {
		p.spreadOver(p.seen, placement.Window{l.Owned}, float64(l.Series))
	}
}

// Decide returns the table in which some needs are met, or t itself if they are already.
func (p *Planner) Decide(t *placement.Table, needs []placement.Need, day int32) *placement.Table {
	p.index(t)
	terms, bytes := t.Terms, t.Bytes()
	var rows []*placement.Row
	for _, need := range urgentFirst(needs) {
		row, known := t.Row(need.ID)
		switch {
		case row != nil && need.Row != nil && !row.Follows(need.Row) && row.Narrow():
			row = p.enlarge(row, need, bytes, day)
		case known || terms.Closed:
			continue
		case bytes >= mostTableBytes:
			terms.Closed = true
			continue
		case p.keys[need.ID.Tenant] >= mostKeysOfTenant:
			if i, found := slices.BinarySearch(terms.ClosedTenants, need.ID.Tenant); !found {
				terms.ClosedTenants = slices.Insert(slices.Clone(terms.ClosedTenants), i, need.ID.Tenant)
			}
			continue
		default:
			row = p.open(need, p.ringFirst || t.RingFirst, day)
			p.keys[need.ID.Tenant]++
			bytes += row.Bytes()
		}
		p.join(row)
		rows = append(rows, row)
	}
	if len(rows) > 0 || terms.Closed != t.Closed || len(terms.ClosedTenants) != len(t.ClosedTenants) {
		p.indexed = t.With(rows, terms)
	}
	return p.indexed
}

// urgentFirst returns one need for each key, and those with the most series first, since they are the hardest to fit in.
func urgentFirst(needs []placement.Need) []placement.Need {
	merged := placement.Needs{}
	merged.Add(needs...)
	return slices.SortedFunc(maps.Values(merged), func(a, b placement.Need) int { return cmp.Or(cmp.Compare(b.Waiting, a.Waiting), a.ID.Compare(b.ID)) })
}

// most returns how many series one key should have on a triple of mean width.
func (p *Planner) most() float64 { return min(max(mean(p.seen)/spread, leastLevel), p.limit) }

// full returns the load beyond which a triple of mean width has no room for so many more series. It is never
// below the mean, since no other triple would then do much better.
func (p *Planner) full(adding float64) float64 {
	usual := mean(p.seen)
	return max(usual*(1+over)+leastLevel/4-adding, usual)
}

// open returns the first row of a key.
func (p *Planner) open(need placement.Need, ringFirst bool, day int32) *placement.Row {
	row := &placement.Row{ID: need.ID}
	if !p.narrow {
		return with(row, nil, 0, 0)
	}
	if ringFirst {
		row.Windows = []placement.Window{nil}
	}
	waiting := float64(need.Waiting)
	width := max(p.firstWidth(), waiting/p.most())
	level := max(step*waiting/width, min(leastLevel, p.limit))
	window := p.choose(wish{width: width, adding: level, near: p.near(need.ID)})
	p.spreadOver(p.seen, window, (level*width+waiting)/2)
	return with(row, window, level*p.width(window), day)
}

func (p *Planner) firstWidth() float64 { return min(firstWidth, float64(len(p.triples)/2)) }

// enlarge returns the row of a key that has had no room on some shard.
func (p *Planner) enlarge(row *placement.Row, need placement.Need, tableBytes int64, day int32) *placement.Row {
	old := row.Newest()
	if !p.narrow {
		return with(row, nil, 0, 0)
	}
	// The level is what the key would have on a triple whose shards were all like the one that has asked. That one is likely to have
	// the most, by far if many of the key's series are kin. So the level stands in for the key's size only if that is not known.
	width, most, waiting := p.width(old), p.most(), float64(need.Waiting)
	level := float64(row.Quota) / width
	if part := old.PartIn(need.Owned); part > 0 {
		level = max(level, float64(need.Active)/part/width)
	}
	size := cmp.Or(float64(need.Size), level*width) + waiting
	w := wish{width: width, own: p.touched(old), near: p.near(row.ID)}
	more := min(size/width*(step-1), most/2)
	switch {
	case need.Full:
		w.width, w.shunned, w.mustShun = width*growth*growth, union(p.shunned[row.ID], w.own), true
		p.shunned[row.ID], more = w.shunned, most/2
	case level+waiting/width > p.limit: // Its triples have all that they should.
		w.width, w.shunned, more = max(width*growth-p.firstWidth(), size/most), w.own, most
	case size/width > most:
		w.width, more = max(width*growth-p.firstWidth(), size/most), most/2
	}
	more = max(more, 1.25*waiting/w.width, most/64)
	w.adding = more
	window := old
	switch {
	case w.width == width && (row.Generations() >= settledAfter || tableBytes >= mostTableBytes):
	case row.Generations() >= placement.MostGenerations-1 || tableBytes >= 2*mostTableBytes:
		window = nil
	case w.width > width || p.overfills(old, more/4): // One that is a little fuller is not worth a generation.
		window = p.choose(w)
		if window.PartIn(need.Owned) == 0 { // The others may have far less, and must not take more than they have room for.
			level = min(level, size/w.width)
		}
	}
	p.spreadOver(p.seen, window, more*w.width)
	return with(row, window, (level+more)*p.width(window), day)
}

// with returns the next version of a row.
func with(row *placement.Row, window placement.Window, quota float64, day int32) *placement.Row {
	next := *row
	next.Quota = int64(min(quota, 1<<50)) + 1
	if len(row.Windows) > 0 && slices.Equal(window, row.Newest()) {
		next.Quota = max(next.Quota, row.Quota+1)
	} else {
		next.Windows, next.Day = append(slices.Clip(row.Windows), window), day
	}
	if !next.Narrow() {
		next.Quota = 0
	}
	return &next
}

// index derives what the planner needs of a table, unless that is the one that it has made last.
func (p *Planner) index(t *placement.Table) {
	if p.indexed == nil || p.indexed.Position() != t.Position() || p.indexed.Sum() != t.Sum() {
		p.keys, p.groups = map[uint64]int{}, map[placement.ID]set{}
		for row := range t.All() {
			p.keys[row.ID.Tenant]++
			p.join(row)
		}
	}
	p.indexed = t
}

func namespaceOf(id placement.ID) placement.ID {
	return placement.ID{Tenant: id.Tenant, Namespace: id.Namespace}
}

// join adds the triples of a row's window to those of its namespace and its job.
func (p *Planner) join(row *placement.Row) {
	if row.Narrow() {
		triples := p.touched(row.Newest())
		for _, group := range []placement.ID{namespaceOf(row.ID), row.ID.WholeJob()} {
			p.groups[group] = union(p.groups[group], triples)
		}
	}
}

var noNamespace = placement.Key{}.ID().Namespace

// near returns the triples that queries are likely to ask together with a key's: those of its namespace.
// A key without one may have the results of rules over its job.
func (p *Planner) near(id placement.ID) set {
	if triples := p.groups[id.WholeJob()]; triples.Len() > 0 && (id.Namespace == noNamespace || p.groups[namespaceOf(id)].Len() == 0) {
		return triples
	}
	return p.groups[namespaceOf(id)]
}

// overfills reports whether some triple of a window has no room for so many more series.
func (p *Planner) overfills(w placement.Window, adding float64) bool {
	full := p.full(adding)
	for triple := range p.parts(w) {
		if p.level(p.seen, triple) > full {
			return true
		}
	}
	return false
}

// A wish describes a window.
type wish struct {
	width     float64 // in triples of mean width
	adding    float64 // the series that each may get
	own, near set     // are preferred in this order, as far as they have room
	shunned   set
	mustShun  bool // even if the window then has nearly the whole ring
}

// choose returns a window of the emptiest triples, or the whole ring if that is not much wider.
func (p *Planner) choose(w wish) placement.Window {
	if w.width > float64(len(p.triples))/2 && !w.mustShun {
		return nil
	}
	full := p.full(w.adding)
	rank := func(triple int) int {
		switch {
		case p.level(p.seen, triple) > full:
		case w.own.Has(triple):
			return 0
		case w.near.Has(triple):
			return 1
		}
		return 2
	}
	type candidate struct {
		triple, rank int
		level        float64
	}
	candidates := make([]candidate, 0, len(p.triples))
	for triple := range p.triples {
		if !w.shunned.Has(triple) {
			candidates = append(candidates, candidate{triple, rank(triple), p.level(p.seen, triple)})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(a.rank-b.rank, cmp.Compare(a.level, b.level), a.triple-b.triple)
	})
	var chosen set
	for _, c := range candidates {
		if w.width < 0.01 { // Widths that are meant to be equal differ by rounding.
			break
		}
		chosen.Add(c.triple)
		w.width -= p.triples[c.triple]
	}
	return p.window(chosen)
}

func mean(loads []float64) (sum float64) {
	for _, load := range loads {
		sum += load
	}
	return sum / float64(len(loads))
}
