package chunk

import (
	"math"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// Samples holds one sample for each step of a grid.
type Samples struct {
	T []int64
	V []float64
	// Rank orders the samples of a series. In a Seeker's windows, the rank of the last sample less
	// that of the first is one less than the number of samples, and negative if there are none.
	Rank []int64
}

// From returns the samples from a step on.
func (m *Samples) From(step int) Samples { return Samples{m.T[step:], m.V[step:], m.Rank[step:]} }

// A Drop is a sample below the one before it: a reset, if the series is a counter.
type Drop struct {
	T    int64   // of the lower sample
	From float64 // the value before it
}

// A Seeker finds the samples at the edges of windows without reading those between them.
// Its results are valid until its next call. The zero value is ready.
type Seeker struct {
	First, Last Samples
	Drops       []Drop // in time order; some may be in no window

	first, last edges
	wantDrops   bool
	latest      sample // the last sample of the pieces visited so far
	nextRank    int64  // of the next piece's first sample
	run         run
	frames      frames
	table       table
	unpacked    unpacked
	stretch     Stretch
	ts          []int64
	vs          []float64
}

// Size returns roughly the bytes that k holds.
func (k *Seeker) Size() int64 {
	return int64(64*cap(k.Last.T) + 16*cap(k.Drops) + 8*columnCount*cap(k.unpacked.integers) + 8*(cap(k.ts)+cap(k.vs)))
}

// A sample is one item of Samples.
type sample struct {
	t    int64
	v    float64
	rank int64
}

var (
	nothingBefore = sample{t: math.MinInt64, rank: -1}
	nothingAfter  = sample{t: math.MaxInt64, rank: math.MaxInt64 / 2}
)

// Windows fills First and Last with the ends of the window (t-width, t] at each step t of g, and
// Drops if asked to. Stale markers do not count as samples.
func (k *Seeker) Windows(s *Series, g steps.Grid, width int64, drops bool) {
	k.Stretches(s, g, width, drops, nil)
}

// Stretches is Windows, but leaves out those that it can hand to take as a Stretch, unless take is nil.
// By then all earlier windows are filled, and Drops has those of the stretch. A Stretch is valid only during that call.
func (k *Seeker) Stretches(s *Series, g steps.Grid, width int64, drops bool, take func(*Stretch)) {
	k.first.reset(&k.First, steps.Grid{Start: g.Start - width, Step: g.Step, Len: g.Len})
	k.last.reset(&k.Last, g)
	k.first.sweep.after, k.last.markers, k.wantDrops = 1, false, drops
	k.visit(s, g.Start-width+1, take)
}

// Latest fills Last with the newest sample or stale marker at each step of g. Where there is none
// in (t-width, t], it holds an older one or a time of math.MinInt64. The time of a marker, and all ranks, mean nothing.
func (k *Seeker) Latest(s *Series, g steps.Grid, width int64) {
	k.first.reset(&k.First, steps.Grid{})
	k.last.reset(&k.Last, g)
	k.last.markers, k.wantDrops = true, false
	k.visit(s, g.Start-width+1, nil)
}

// visit offers each piece of s from mint on to the starts and the ends of the windows.
func (k *Seeker) visit(s *Series, mint int64, take func(*Stretch)) {
	maxt := k.last.End()
	k.Drops, k.latest, k.nextRank = k.Drops[:0], nothingBefore, 0
	tables := s.Tables
	for len(tables) > 0 && tables[0].MaxT < mint {
		tables = tables[1:]
	}
	for len(tables) > 0 && tables[len(tables)-1].MinT > maxt {
		tables = tables[:len(tables)-1]
	}
	mint = max(mint, s.Floor)
	for i := range s.Chunks {
		if len(tables) > 0 {
			tables = k.visitTables(tables, s.Chunks[i].MinT, take)
		}
		for c := (cursor{chunks: s.Chunks[i : i+1]}); c.next(&k.run, mint, maxt); {
			k.visitRun(&k.run, s.Floor, mint, maxt)
		}
	}
	if len(s.T) > 0 {
		k.visitTables(tables, s.T[0], take)
	} else {
		k.visitTables(tables, math.MaxInt64, take)
	}
	k.visitSamples(s.T, s.V)
	k.first.fill(k.first.Len, nothingAfter)
	k.last.fill(k.last.Len, k.latest)
}

// enter starts a piece, given its first sample: it is what every edge before it was waiting for.
func (k *Seeker) enter(first sample) {
	k.first.fill(k.first.Before(first.t), first)
	k.last.fill(k.last.Before(first.t), k.latest)
	if k.wantDrops && k.latest.rank >= 0 && first.v < k.latest.v {
		k.Drops = append(k.Drops, Drop{first.t, k.latest.v})
	}
}

// visitRun reads what [mint, maxt] needs of r, and nothing before floor.
func (k *Seeker) visitRun(r *run, floor, mint, maxt int64) {
	from := 0
	if floor > r.minT {
		from = r.slotAt(floor-1) + 1
	}
	markers := k.last.markers
	if from, _ = r.skipHoles(from, 1, markers); from == r.slots {
		return
	}
	to, _ := r.skipHoles(r.slots-1, -1, markers)
	rank := k.nextRank - r.samplesBefore(from)

	// The values at a run's ends are likely to be far from any edge, and are read only if needed.
	first, last := sample{t: r.time(from)}, sample{t: r.time(to), rank: rank + r.samplesBefore(to)}
	if !markers && first.t >= mint {
		first = r.sample(from, 1, rank, false)
	}
	if last.t <= maxt {
		last = r.sample(to, -1, rank, markers)
	}
	k.enter(first)
	k.first.locate(r, k.first.Before(last.t), rank)
	k.last.locate(r, k.last.Before(last.t), rank)
	k.fetch(r)
	k.first.mend(r, rank)
	k.last.mend(r, rank)
	k.latest, k.nextRank = last, last.rank+1

	if k.wantDrops && r.flags&rising == 0 {
		k.ts, k.vs = r.decode(mint, maxt, false, k.ts[:0], k.vs[:0])
		k.findDrops(k.ts, k.vs)
	}
}

// frames are a run's anchors and starts, unpacked for the vector code, which reads past the last.
type frames struct {
	anchors, starts [maxFrames + 2*lanes]int64
}

func (k *Seeker) findDrops(ts []int64, vs []float64) {
	for i := 1 + risingValues(vs); i < len(vs); i++ {
		if vs[i] < vs[i-1] {
			k.Drops = append(k.Drops, Drop{ts[i], vs[i-1]})
		}
	}
}

func (k *Seeker) visitSamples(ts []int64, vs []float64) {
	if !k.last.markers && untilStale(vs) < len(vs) {
		k.ts, k.vs = appendLive(k.ts[:0], k.vs[:0], ts, vs)
		ts, vs = k.ts, k.vs
	}
	if len(ts) == 0 {
		return
	}
	k.enter(sample{ts[0], vs[0], k.nextRank})
	k.first.walk(ts, vs, k.nextRank)
	k.last.walk(ts, vs, k.nextRank)
	n := len(ts) - 1
	k.latest = sample{ts[n], vs[n], k.nextRank + int64(n)}
	if k.wantDrops {
		k.findDrops(ts, vs)
	}
}

// skipHoles returns the nearest slot with a sample, from the given one in direction dir (1 or -1).
// With markers, it stops at a stale marker too, and says so. It may run off the end.
func (r *run) skipHoles(slot, dir int, markers bool) (_ int, marker bool) {
	for i := r.holesBefore(slot); uint(i) < uint(r.holeCount()) && r.hole(i).slot() == slot; i += dir {
		if markers && !r.hole(i).missing() {
			return slot, true
		}
		slot += dir
	}
	return slot, false
}

func (r *run) samplesBefore(slot int) int64 { return int64(slot - r.holesBefore(slot)) }

// sample returns the sample that skipHoles finds, which must exist. rank is that of r's first sample.
func (r *run) sample(slot, dir int, rank int64, markers bool) sample {
	slot, marker := r.skipHoles(slot, dir, markers)
	if rank += r.samplesBefore(slot); marker {
		return sample{r.time(slot), stale(), rank}
	}
	return sample{r.time(slot), r.value(slot), rank}
}
