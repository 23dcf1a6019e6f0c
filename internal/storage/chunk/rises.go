package chunk

import "math"

// Rises are the windows of a Stretch that lies in a table of small whole numbers, as most counters' tables are.
// Those add up without rounding, so a window's change is the sum of its cells' rises, and no value is ever formed.
// That takes a sixth of the instructions, since it is done in 32 bits, and for short windows reads only their own cells.
type Rises struct {
	// Changes has each window's last value less its first, plus the value before each of its drops.
	// It may be wrong for a window that is Odd. Like Befores and Afters, it has room for vector code to read past it.
	Changes []int32
	// Befores and Afters stand in for the Stretch's Before and After where many windows differ from those, and are otherwise empty.
	// The Stretch's Gaps then suffices only for the windows for which GapsSuffice says so.
	Befores, Afters []int32
	// Odd are the windows for which Window must be asked, in no order.
	Odd []int32

	table                    *table
	start, every, cells      int // the boundary at which the first window starts; cells in a step; cells in a window
	lead                     int64
	drops                    []tableDrop
	totals, bridges, behinds []int32 // scratch
}

const (
	// fewOddTimes is the most patches of a table's times for which asking for each odd window beats timing all windows.
	fewOddTimes = 16
	// wideLanes is how many 32-bit items the vector code takes at once.
	wideLanes = 16
)

func roomy32(list []int32, n int) []int32 { return resize(list, n+2*wideLanes)[:n] }

// risesOfTable is stretchOfTable for a table of small whole numbers, and reports whether k.table is one.
func (k *Seeker) risesOfTable(from, to int) bool {
	t, s, r := &k.table, &k.stretch, &k.rises
	width := k.last.Start - k.first.Start
	cells := int64(uint64(width) / CellMillis)
	if cells*int64(t.steepest) > math.MaxInt32 || !k.wantDrops && t.dropCount > 0 {
		return false
	}
	r.start, r.lead, r.every = k.first.inTable(t)
	r.table, r.cells, r.drops, r.Odd = t, int(cells), t.drops(), r.Odd[:0]
	behind, ahead := &t.columns[behinds], &t.columns[aheads]
	bridged := behind.base >= r.lead
	s.From, s.To, s.Rises = from, to, r
	s.Before, s.After, s.Gaps = r.lead-behind.base, behind.base, cells*int64(t.fullest)
	if bridged {
		s.Before = r.lead + ahead.base
	}
	if r.lead == 0 {
		s.Gaps--
	}
	r.sumRises(to - from)
	if behind.width|ahead.width == 0 && behind.patchCount()+ahead.patchCount() <= fewOddTimes && GapsSuffice(s.Gaps, width, s.Before, s.After) {
		if bridged {
			r.addBridges(r.Changes, -1, true)
		}
		r.Befores, r.Afters = r.Befores[:0], r.Afters[:0]
		r.noteOddTimes(bridged)
	} else {
		r.timeAll()
	}
	for _, l := range t.lows() {
		// Only the last of its windows have a change.
		for i := r.stepsBefore(max(int(l.from), int(l.through)-r.cells+1) - r.start); i < len(r.Changes) && r.start+i*r.every <= int(l.through); i++ {
			r.Odd = append(r.Odd, int32(i))
		}
	}
	return true
}

// stepsBefore counts the multiples of r.every, from 0 on, that are below so many cells.
func (r *Rises) stepsBefore(cells int) int {
	return int(uint32(max(cells, 0)+r.every-1) / uint32(r.every))
}

// sumRises sets n Changes to the rise from the sample behind each window's start.
func (r *Rises) sumRises(n int) {
	r.Changes = roomy32(r.Changes, n)
	changes, column := r.Changes, &r.table.columns[rises]
	const fewCells, manyCells = 4, 48
	switch {
	case r.cells <= fewCells:
		for c := range r.cells {
			column.addEvery(changes, r.start+1+c, r.every, 1, c > 0)
		}
	case r.every >= max(r.cells, manyCells):
		for i := range changes {
			changes[i] = int32(column.sum(r.start+i*r.every+1, r.start+i*r.every+1+r.cells))
		}
	default:
		r.totals = roomy32(r.totals, (n-1)*r.every+r.cells+1)
		column.addEvery(r.totals, r.start, 1, 1, false)
		differences(changes, r.totals, r.every, r.cells)
	}
	for _, d := range r.drops {
		r.addToStarts(changes, int(d.cell)-r.cells, int(d.cell), int32(int64(d.from)))
	}
}

// differences turns rises into their running totals, which may wrap. It sets out[i] to the sum of so many rises after number i*every.
func differences(out, rises []int32, every, cells int) {
	var sum int32
	for rest := rises[:(len(rises)+3)&^3]; len(rest) >= 4; rest = rest[4:] {
		first := sum + rest[0]
		second := first + rest[1]
		third := second + rest[2]
		sum = third + rest[3]
		rest[0], rest[1], rest[2], rest[3] = first, second, third, sum
	}
	for i := range out {
		out[i] = rises[i*every+cells] - rises[i*every]
	}
}

// addBridges adds the rise across each window's start, times a sign, to a list or else to zeros.
func (r *Rises) addBridges(list []int32, sign int32, keep bool) {
	r.table.columns[bridges].addEvery(list, r.start, r.every, sign, keep)
	for _, d := range r.drops {
		if d.bridged < d.cell {
			r.addToStarts(list, int(d.bridged), int(d.cell), sign*int32(int64(d.from)))
		}
	}
}

// addToStarts adds x for each window that starts at a boundary from one up to, but not including, another.
func (r *Rises) addToStarts(list []int32, from, to int, x int32) {
	for i := r.stepsBefore(from - r.start); i < len(list) && r.start+i*r.every < to; i++ {
		list[i] += x
	}
}

// noteOddTimes lists the windows at whose edges the times are patched, but for patches that change nothing.
func (r *Rises) noteOddTimes(bridged bool) {
	behind, ahead := &r.table.columns[behinds], &r.table.columns[aheads]
	note := func(start int) {
		if i, ok := stepAt(start-r.start, r.every); ok && i < len(r.Changes) {
			r.Odd = append(r.Odd, int32(i))
		}
	}
	for patch := range behind.patchCount() {
		note(behind.place(patch) - r.cells)
		if r.lead > 0 && (!bridged || behind.base+behind.excess(patch) < r.lead) {
			note(behind.place(patch))
		}
	}
	for patch := 0; bridged && patch < ahead.patchCount(); patch++ {
		note(ahead.place(patch))
	}
}

// timeAll fills Befores and Afters, and completes Changes.
func (r *Rises) timeAll() {
	t, n := r.table, len(r.Changes)
	r.Befores, r.Afters = roomy32(r.Befores, n), roomy32(r.Afters, n)
	t.columns[aheads].addEvery(r.Befores, r.start, r.every, 1, false)
	t.columns[behinds].addEvery(r.Afters, r.start+r.cells, r.every, 1, false)
	if r.lead == 0 {
		r.addBridges(r.Changes, -1, true)
		return
	}
	r.bridges, r.behinds = roomy32(r.bridges, n), roomy32(r.behinds, n)
	r.addBridges(r.bridges, 1, false)
	if r.cells == r.every { // Each window starts where the one before ends.
		r.behinds[0] = int32(t.columns[behinds].at(r.start))
		copy(r.behinds[1:], r.Afters)
	} else {
		t.columns[behinds].addEvery(r.behinds, r.start, r.every, 1, false)
	}
	r.chooseFirsts()
}

// chooseFirstsPortable has each window begin with the sample behind its boundary if the lead takes that in, and else with the one ahead.
func (r *Rises) chooseFirstsPortable() {
	n, lead := len(r.behinds), int32(r.lead)
	befores, changes, bridges := r.Befores[:n], r.Changes[:n], r.bridges[:n]
	for i, behind := range r.behinds {
		ahead := (lead - 1 - behind) >> 31 // no branch: it would be taken at random where scrapes keep to no grid
		befores[i], changes[i] = lead-behind+(befores[i]+behind)&ahead, changes[i]-bridges[i]&ahead
	}
}

// Window returns all that is needed to extrapolate window i. Its gaps may be just a bound that suffices, and
// its first value is infinite unless that is near enough to zero to matter.
func (r *Rises) Window(i int) (before, after, gaps int64, first, change float64) {
	t, start := r.table, r.start+i*r.every
	end, bridged := start+r.cells, true
	if r.lead > 0 {
		before = r.lead - t.columns[behinds].at(start)
		bridged = before <= 0
	}
	sum, skipped := t.columns[rises].sum(start+1, end+1), int64(0)
	if bridged {
		before, sum, skipped = r.lead+t.columns[aheads].at(start), sum-t.columns[bridges].at(start), 1
	}
	for _, d := range r.drops {
		if start < int(d.cell) && int(d.cell) <= end && !(bridged && int(d.bridged) <= start) {
			sum += int64(d.from)
		}
	}
	after, gaps = t.columns[behinds].at(end), int64(r.cells)*int64(t.fullest)-skipped
	if !GapsSuffice(gaps, int64(r.cells)*CellMillis+r.lead, before, after) {
		gaps = t.columns[counts].sum(start+1, end+1) - skipped
	}
	first = math.Inf(1)
	for _, l := range t.lows() {
		if value := l.values[skipped]; int(l.from) <= start && start <= int(l.through) && value != notLow {
			first = float64(value)
		}
	}
	return before, after, gaps, first, float64(sum)
}
