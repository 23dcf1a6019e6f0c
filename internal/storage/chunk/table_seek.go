package chunk

import "math/bits"

// minUnpacked is the fewest edges in a table for which unpacking its columns beats looking each one up.
const minUnpacked = 6

// unpacked are a table's columns, as far as a Seeker needs them.
type unpacked struct {
	integers []int64              // of the sample behind each boundary, from boundary 0 on; empty until it is needed
	columns  [columnCount][]int64 // scratch
}

// roomy returns a list of n items that vector code may read past.
func roomy(list []int64, n int) []int64 { return resize(list, n+2*lanes)[:n] }

// column returns n items of one of k.table's, from a boundary on.
func (k *Seeker) column(column, from, n int) []int64 {
	list := &k.unpacked.columns[column]
	*list = roomy(*list, n)
	k.table.columns[column].unpack(from, *list)
	return *list
}

// integers returns those of the samples behind k.table's boundaries. Only those from the first edge to the last are set.
func (k *Seeker) integers() []int64 {
	if t, u := &k.table, &k.unpacked; len(u.integers) == 0 {
		u.integers = roomy(u.integers, t.boundary(min(t.minT+int64(t.length), k.last.End()))+1)
		earliest := k.last.Start
		if k.first.Len > 0 {
			earliest = k.first.Start
		}
		from := min(t.boundary(max(earliest, t.minT)), len(u.integers)-1)
		t.columns[rises].accumulate(from, t.integerBy(from-1), u.integers[from:])
	}
	return k.unpacked.integers
}

// integer returns one of those. Windows that span two tables need only a few, near the ends.
func (k *Seeker) integer(boundary int) int64 {
	const near = 16
	if t := &k.table; len(k.unpacked.integers) == 0 && min(boundary, t.boundaries-boundary) < near {
		return t.integerBy(boundary)
	}
	return k.integers()[boundary]
}

// visitTables visits those that begin before a time, at which the series' next piece does, and returns the others.
func (k *Seeker) visitTables(tables []Chunk, until int64, take func(*Stretch)) []Chunk {
	for ; len(tables) > 0 && tables[0].MinT < until; tables = tables[1:] {
		next := until
		if len(tables) > 1 {
			next = min(next, tables[1].MinT)
		}
		k.visitTable(&tables[0], next, take)
	}
	return tables
}

// visitTable is visitRun for a table that reaches as far as the windows need. The next piece begins at next.
func (k *Seeker) visitTable(c *Chunk, next int64, take func(*Stretch)) {
	t := &k.table
	first, last := t.open(c.Data, k.nextRank)
	if k.last.markers {
		if first.t = c.MinT; last.t < c.MaxT {
			last.t, last.v = c.MaxT, stale()
		}
	}
	k.enter(first)
	earlier := len(k.Drops)
	if k.wantDrops {
		for _, d := range t.drops() {
			k.Drops = append(k.Drops, Drop{t.minT + int64(d.t), d.from})
		}
	}
	k.latest, k.nextRank, k.unpacked.integers = last, last.rank+1, k.unpacked.integers[:0]

	starts := k.first.Before(last.t)
	if from := k.first.done; take != nil && from < starts {
		// A window that ends on the last boundary is also inside, unless the next piece has begun by then.
		to := min(starts, k.last.Before(min(next, t.time(t.boundaries-1)+1)))
		if from < to && k.stretchOfTable(from, to, k.Drops[earlier:]) {
			k.settleEnds(from)
			k.first.done, k.last.done = to, to
			take(&k.stretch)
		}
	}
	k.settleStarts(starts)
	k.settleEnds(k.last.Before(last.t))
}

// inTable returns the boundary of the first edge that is not settled, how far that edge is before it, and the boundaries from one edge to the next.
func (s *edges) inTable(t *table) (boundary int, lead int64, every int) {
	boundary = t.boundary(s.At(s.done))
	return boundary, t.time(boundary) - s.At(s.done), int(min(max(uint64(s.Step)/CellMillis, 1), 1<<16))
}

// ranks returns those of the samples behind n boundaries of k.table.
func (k *Seeker) ranks(from, n int) []int64 {
	list := &k.unpacked.columns[counts]
	*list = roomy(*list, n)
	k.table.columns[counts].accumulate(from, k.table.rankBy(from-1), *list)
	return *list
}

// settleEnds settles those of the windows below to. They lie in k.table.
func (k *Seeker) settleEnds(to int) {
	t, s := &k.table, &k.last
	if s.done >= to {
		return
	}
	from, _, every := s.inTable(t)
	ts, vs, ranks := s.T[s.done:to], s.V[s.done:to], s.Rank[s.done:to]
	n := (len(ts)-1)*every + 1
	if s.done = to; len(ts) < minUnpacked {
		for i := range ts {
			at := from + i*every
			ts[i], vs[i], ranks[i] = t.time(at)-t.columns[behinds].at(at), toFloat(k.integer(at), t.divisor), t.rankBy(at)
			if s.markers && t.columns[markers].at(at) != 0 {
				vs[i] = stale()
			}
		}
		return
	}
	pick(ts, k.column(behinds, from, n), every, line{t.time(from), s.Step, -1})
	pickValues(vs, k.integers()[from:], every, t.divisor)
	if !s.markers {
		pick(ranks, k.ranks(from, n), every, line{sign: 1})
		return
	}
	if m := &t.columns[markers]; m.base == 0 && m.width == 0 {
		for patch := m.patchesBefore(from); patch < m.patchCount(); patch++ {
			if i, ok := stepAt(m.place(patch)-from, every); ok && i < len(vs) {
				vs[i] = stale()
			}
		}
		return
	}
	marked := k.column(markers, from, n)
	for i := range vs {
		if marked[i*every] != 0 {
			vs[i] = stale()
		}
	}
}

// stepAt returns which edge is so many boundaries after the first, if any is.
func stepAt(boundaries, every int) (i int, ok bool) {
	i = int(uint32(boundaries) / uint32(every))
	return i, i*every == boundaries
}

// settleStarts is settleEnds for the windows' starts.
func (k *Seeker) settleStarts(to int) {
	t, s := &k.table, &k.first
	if s.done >= to {
		return
	}
	from, lead, every := s.inTable(t)
	if to-s.done < minUnpacked {
		for at := from; s.done < to; s.done, at = s.done+1, at+every {
			first := k.firstAround(at, lead)
			first.rank += t.rankBy(at)
			s.set(s.done, first)
		}
		return
	}
	ts, vs, ranks := s.T[s.done:to], s.V[s.done:to], s.Rank[s.done:to]
	n := (len(ts)-1)*every + 1
	c := crossing{k.column(aheads, from, n), k.column(bridges, from, n), k.ranks(from, n), k.column(behinds, from, n), k.integers()[from:][:n]}
	c.choose(lead, every)
	pick(ts, c.aheads, every, line{t.time(from), s.Step, 1})
	pickValues(vs, c.bridges, every, t.divisor)
	pick(ranks, c.ranks, every, line{sign: 1})
	s.done = to
}

// firstAround is table.firstAround for k.table.
func (k *Seeker) firstAround(boundary int, lead int64) sample {
	return k.table.firstAround(boundary, lead, k.integer(boundary))
}

// A crossing has the samples on both sides of some boundaries, in roomy lists of one length.
type crossing struct{ aheads, bridges, ranks, behinds, integers []int64 }

// choosePortable is firstAround for every so many boundaries. It leaves the samples' times, less the boundary's, in aheads, their integers in bridges, and their ranks.
func (c *crossing) choosePortable(lead int64, every int) {
	n := len(c.behinds)
	times, chosen, ranks, integers := c.aheads[:n], c.bridges[:n], c.ranks[:n], c.integers[:n]
	for i := 0; i < n; i += every {
		behind := c.behinds[i]
		ahead := (lead - 1 - behind) >> 63 // no branch: it would be taken at random where scrapes keep to no grid
		times[i], chosen[i], ranks[i] = (times[i]+behind)&ahead-behind, integers[i]+chosen[i]&ahead, ranks[i]-ahead
	}
}

// A line turns item number i into start + i*step + sign*item. The sign is 1 or -1.
type line struct{ start, step, sign int64 }

// pickPortable fills out from every so many items of a roomy list.
func pickPortable(out, from []int64, every int, l line) {
	for i := range out {
		out[i], l.start = l.start+l.sign*from[i*every], l.start+l.step
	}
}

func pickValuesPortable(out []float64, from []int64, every int, divisor float64) {
	if hasExactInverse(divisor) {
		for i, scale := 0, 1/divisor; i < len(out); i++ {
			out[i] = float64(from[i*every]) * scale
		}
		return
	}
	for i := range out {
		out[i] = toFloat(from[i*every], divisor)
	}
}

// stretchOfTable makes k.stretch of some windows that lie inside k.table, unless too many would be odd. The first is the next whose start is not settled.
func (k *Seeker) stretchOfTable(from, to int, drops []Drop) bool {
	t, s := &k.table, &k.stretch
	behind, ahead := &t.columns[behinds], &t.columns[aheads]
	if behind.width|ahead.width != 0 || behind.patchCount()+ahead.patchCount() > 2+t.boundaries/6 {
		return false
	}
	start, lead, every := k.first.inTable(t)
	width := k.last.Start - k.first.Start
	cells, bridged := int(uint64(width)/CellMillis), behind.base >= lead
	most := int64(cells) * int64(t.fullest) // the last sample's rank, from that of the sample behind the start
	s.Before, s.After, s.Gaps = lead-behind.base, behind.base, most
	if bridged {
		s.Before, s.Gaps = lead+ahead.base, most-1
	}
	if !GapsSuffice(s.Gaps, width, s.Before, s.After) {
		return false
	}
	n := (to-from-1)*every + 1
	s.From, s.To, s.every, s.divisor = from, to, every, t.divisor
	s.firsts, s.bridges, s.lasts = k.integers()[start:][:n], nil, k.integers()[start+cells:][:n]
	if bridged {
		s.bridges = k.column(bridges, start, n)
	}
	s.Odd = resize(s.Odd, (to-from+63)/64)
	clear(s.Odd)

	// An odd window starts out as a usual one.
	mark := func(i int) {
		if at := from + i; s.markOdd(i) {
			first, last := s.Values(i)
			k.first.set(at, sample{k.first.At(at) + s.Before, first, most - s.Gaps})
			k.last.set(at, sample{k.last.At(at) - s.After, last, most})
		}
	}
	for patch := ahead.patchesBefore(start); bridged && patch < ahead.patchCount() && ahead.place(patch) < start+n; patch++ {
		if i, ok := stepAt(ahead.place(patch)-start, every); ok {
			mark(i)
			k.First.T[from+i] += ahead.excess(patch)
		}
	}
	for patch := behind.patchesBefore(start); patch < behind.patchCount() && behind.place(patch) < start+cells+n; patch++ {
		at, excess := behind.place(patch)-start, behind.excess(patch)
		if i, ok := stepAt(at-cells, every); ok && at >= cells {
			mark(i)
			k.Last.T[from+i] -= excess
		}
		within := behind.base+excess < lead
		if bridged && !within || at >= n {
			continue
		}
		if i, ok := stepAt(at, every); ok {
			if mark(i); within && !bridged {
				k.First.T[from+i] -= excess
			} else {
				k.first.set(from+i, k.firstAround(start+at, lead))
			}
		}
	}
	next := from
	for _, d := range drops {
		end := min(k.first.Before(d.T), to)
		for next = max(next, k.last.Before(d.T)); next < end; next++ {
			mark(next - from)
		}
	}
	for word, odd := range s.Odd {
		for ; odd != 0; odd &= odd - 1 {
			i := 64*word + bits.TrailingZeros64(odd)
			if at := from + i; !GapsSuffice(most-k.First.Rank[at], width, k.First.T[at]-k.first.At(at), k.last.At(at)-k.Last.T[at]) {
				k.Last.Rank[at] = t.columns[counts].sum(start+i*every+1, start+i*every+1+cells)
			}
		}
	}
	return true
}
