package chunk

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// A Choice says which samples of a window a function needs.
type Choice int

const (
	FirstAndLast Choice = iota
	// WithDrops is FirstAndLast for a counter.
	WithDrops
	LastTwo
	// Newest is the last sample or stale marker alone.
	Newest
)

// Pairs finds two samples in each of many windows, for a series whose scrapes keep to one grid: see strip. There
// it is several times as fast as a Seeker. Its results are valid until its next Find. The zero value is ready.
type Pairs struct {
	// From and To bound the windows that lie inside the series. First and Last have an item for each of those.
	From, To    int
	First, Last Side
	// Even says that all those windows have the same Ages and the same distance between their Slots, and only the first has them listed.
	Even bool
	// Odd has the windows that must be asked for one by one: those outside From and To, and those whose
	// items mean nothing, because of a hole or a drop. Its ranges may overlap.
	Odd []Range

	strip
	grid   steps.Grid
	width  int64
	choice Choice
	evenly []int32 // the multiples of some number, kept for the next series
	picker
}

// A Range is the windows from one up to, but not including, another.
type Range struct{ From, To int }

// A Side is one sample of each window. Each list has room for a vector beyond its end.
type Side struct {
	V []float64
	// Ages are the milliseconds from each sample to its window's end. For a first sample they are to the start, and so negative.
	Ages []int32
	// Slots number the scrapes. They count failed ones too, so they only bound how many samples lie between two.
	Slots []int32
}

// Size returns roughly the bytes that p holds.
func (p *Pairs) Size() int64 {
	return int64(p.strip.size() + p.picker.size() + 16*(cap(p.Odd)+cap(p.Last.Ages)) + 4*cap(p.evenly))
}

const (
	// MinPairs is the fewest windows that repay laying a strip.
	MinPairs = 16
	// maxStride is the most slots to a step for which a strip beats a Seeker, and maxEvenStride is for a step of whole slots.
	maxStride, maxEvenStride = 16, 256
	// sparseStride is the fewest slots to a step for which it is quicker to read only some slots' lateness.
	sparseStride = 8
	// beyondSlots is above any slot.
	beyondSlots = 2 * maxStripSlots
)

// Find reads the windows (t-width, t] at each step t of g. It reports false, having decoded nothing, if s or g do not suit it.
func (p *Pairs) Find(s *Series, g steps.Grid, width int64, choice Choice) bool {
	mint, maxt := g.Start-width+1, g.End()
	if g.Len < MinPairs || len(s.Tables) > 0 || uint64(maxt-mint) >= maxStripSpan-2*stripLanes*uint64(min(g.Step, maxStripSpan/(2*stripLanes))) {
		return false
	}
	// The first run's interval is a good guess at the strip's. No Seeker finds the last two samples.
	if len(s.Chunks) == 0 || choice != LastTwo && !suitsStrip(g.Step, width, int64(le.Uint32(s.Chunks[0].Data[atInterval:]))) {
		return false
	}
	ts, vs := s.T, s.V
	if n := len(ts); n > 0 && (ts[0] < mint || ts[n-1] > maxt) {
		from, _ := slices.BinarySearch(ts, mint)
		to, _ := slices.BinarySearch(ts, maxt+1)
		ts, vs = ts[from:max(from, to)], vs[from:max(from, to)]
	}
	p.grid, p.width, p.choice = g, width, choice
	if len(ts) > maxStripSlots || !p.open(s, mint, maxt) || width < 2*p.interval || !p.lay(ts, vs) {
		return false
	}
	if choice == LastTwo && width < 2*p.interval+p.spread {
		return false
	}
	if !p.findFlaws(choice == WithDrops) || !p.findOdd() {
		return false
	}
	multiple := g.Step%p.interval == 0
	if p.Even = multiple && p.spread == 0; !multiple || !p.wantEvenly() {
		p.locateAll()
		p.every, p.Last.V = 0, p.want(0, p.Last.Slots, 0)
		if choice != Newest {
			p.First.V = p.want(1, p.First.Slots, 0)
		}
	}
	p.pickAll(&p.strip, g.Step)
	return true
}

// suitsStrip leaves long steps to a Seeker if their windows overlap much, since each reset would make many of them odd.
func suitsStrip(step, width, interval int64) bool {
	return step <= maxStride*interval || step <= maxEvenStride*interval && step%interval == 0 && width <= 4*step
}

// findOdd sets From, To and Odd, and reports whether few enough windows are odd.
func (p *Pairs) findOdd() bool {
	ends, starts := p.grid, p.grid
	starts.Start -= p.width
	behind := 1 // slots, from a window's last to the earliest that is read from its end on
	if p.choice == LastTwo {
		behind = 2
	}
	if p.choice <= WithDrops {
		p.From = starts.Before(p.origin)
	} else {
		p.From = ends.Before(p.due(behind) + p.spread)
	}
	p.To = ends.Before(p.due(p.n + 1))
	p.Odd = p.Odd[:0]
	odd := 0
	add := func(from, to int) {
		if from < to {
			p.Odd, odd = append(p.Odd, Range{from, to}), odd+to-from
		}
	}
	addEdges := func(edges *steps.Grid, mint, after int64) { // Mostly there is none.
		if from := edges.Before(mint); edges.At(from) < after {
			add(from, edges.Before(after))
		}
	}
	add(0, p.From)
	add(p.To, ends.Len)
	for _, h := range p.holes {
		addEdges(&ends, p.due(h), p.due(h+behind)+p.spread)
		if p.choice <= WithDrops {
			addEdges(&starts, p.due(h-1), p.due(h)+p.spread)
		}
	}
	for _, d := range p.drops {
		add(ends.Before(p.due(d.slot)), starts.Before(p.due(d.slot)))
	}
	return p.From < p.To && odd <= MinPairs+ends.Len/8
}

// firstEdge returns where the first window inside looks for its first sample: so many slots after the last that is not later than t.
func (p *Pairs) firstEdge() (t int64, after int) {
	if p.choice == LastTwo {
		return p.grid.At(p.From), -1
	}
	return p.grid.At(p.From) - p.width, 1
}

// wantEvenly asks for the values at a step that is a multiple of the interval, unless lateness may put some sample on the other side of an edge.
func (p *Pairs) wantEvenly() bool {
	last, sure := p.place(&p.Last, p.grid.At(p.From), 0)
	first := last
	if t, after := p.firstEdge(); sure && p.choice != Newest {
		first, sure = p.place(&p.First, t, after)
	}
	if !sure {
		return false
	}
	n, every := p.To-p.From, int(p.grid.Step/p.interval)
	if len(p.evenly) < 2*n+stripLanes || int(p.evenly[1]) != every {
		p.evenly = resize(p.evenly, 2*n+stripLanes)
		for i := range p.evenly {
			p.evenly[i] = int32(min(i*every, beyondSlots))
		}
	}
	switch p.every = every; {
	case p.Even:
	case every < sparseStride:
		p.locateAll()
	default:
		if p.ageEvenly(&p.Last, n, every); p.choice != Newest {
			p.ageEvenly(&p.First, n, every)
		}
	}
	// Often each window's first sample is the last of an earlier one.
	if lag := (last - first) / every; lag*every == last-first && lag <= n {
		both := p.want(0, p.evenly[:n+lag], first)
		p.First.V, p.Last.V = both[:n], both[lag:]
	} else {
		p.First.V = p.want(0, p.evenly[:n], first)
		p.Last.V = p.want(1, p.evenly[:n], last)
	}
	return true
}

// place lists and returns the slot that is so many after the last that is due by t, and whether no lateness can change that.
func (p *Pairs) place(s *Side, t int64, after int) (slot int, sure bool) {
	slot = int((t-p.origin)/p.interval) + after
	s.Ages, s.Slots = append(s.Ages[:0], int32(t-p.due(slot))), append(s.Slots[:0], int32(slot))
	return slot, t-p.due(slot-after) >= p.spread
}

// padding follows a list of slots.
var padding = [stripLanes]int32(slices.Repeat([]int32{beyondSlots}, stripLanes))

// locateAll lists each window's Slots and Ages.
func (p *Pairs) locateAll() {
	if p.spread > 0 {
		p.readLate()
	}
	locate := func(s *Side, t int64, after int) {
		n := p.To - p.From
		s.Ages, s.Slots = resize(s.Ages, n+stripLanes)[:n], resize(s.Slots, n+stripLanes)[:n]
		p.locate(t-p.origin, p.grid.Step, after, s)
		*(*[stripLanes]int32)(s.Slots[n : n+stripLanes]) = padding
	}
	locate(&p.Last, p.grid.At(p.From), 0)
	if t, after := p.firstEdge(); p.choice != Newest {
		locate(&p.First, t, after)
	}
}

// locatePortable fills a side's Slots and Ages for the edges x, x+step and so on, which count from the origin.
// It takes the slot that is so many after the last that is not later than the edge.
func (p *strip) locatePortable(x, step int64, after int, s *Side) {
	interval, spread, late := int32(p.interval), int32(p.spread), p.late
	slot, into := int32(x/p.interval), int32(x%p.interval)
	whole, more := int32(step/p.interval), int32(step%p.interval)
	slots, ages := s.Slots[:len(s.Ages)], s.Ages
	if more == 0 && 0 < spread && spread <= into { // every edge is as far into its slot, and after the scrape
		locateEvenly(slots, ages, late, slot+int32(after), whole, into-int32(after)*interval)
		return
	}
	for i := range slots {
		taken, age := slot+int32(after), into-int32(after)*interval
		if spread > 0 {
			if into < spread && into < late[slot] {
				taken, age = taken-1, age+interval
			}
			age -= late[taken]
		}
		slots[i], ages[i] = taken, age
		into += more - interval
		short := into >> 31 // -1 if the remainders do not add up to a slot
		slot, into = slot+whole+1+short, into+interval&short
	}
}

func locateEvenly(slots, ages, late []int32, slot, every, age int32) {
	ages = ages[:len(slots)]
	for i := range slots {
		slots[i], ages[i] = slot, age-late[slot]
		slot += every
	}
}

// A Pair is what a Choice asks of one window.
type Pair struct {
	FirstT, LastT int64
	FirstV, LastV float64
	Gaps          int64 // between the samples from the first to the last
	// Change is LastV less FirstV, and then plus the value before each drop between them.
	Change float64
}

// At reads any one window, and reports whether it has the samples that were asked for. With Newest, it sets only the last.
func (p *Pairs) At(window int, out *Pair) bool {
	end := p.grid.At(window)
	first, last := p.slotAt(end-p.width)+1, p.slotAt(end)
	to, _ := slices.BinarySearch(p.holes, last+1)
	for ; to > 0 && p.holes[to-1] == last; to, last = to-1, last-1 {
		if p.choice == Newest {
			if _, marked := slices.BinarySearch(p.markers, last); marked {
				return false
			}
		}
	}
	if first > last {
		return false
	}
	out.LastT, out.LastV = p.time(last), p.value(last)
	from := to // the holes from here up to there are between the two
	switch p.choice {
	case Newest:
		return true
	case LastTwo:
		previous := last - 1
		for ; from > 0 && p.holes[from-1] == previous; from-- {
			previous--
		}
		if previous < first {
			return false
		}
		first = previous
	default:
		for from, _ = slices.BinarySearch(p.holes, first); from < to && p.holes[from] == first; from++ {
			first++
		}
	}
	out.FirstT, out.FirstV, out.Gaps = p.time(first), p.value(first), int64(last-first-(to-from))
	out.Change = out.LastV - out.FirstV
	for _, d := range p.drops {
		if first < d.slot && d.slot <= last {
			out.Change += d.from
		}
	}
	return first < last
}
