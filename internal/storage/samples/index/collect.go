package index

import (
	"iter"
	"math"
	"slices"
	"strings"
)

// A Collector gathers the label names, or the values of one label, of some series. A string belongs in the result as
// soon as one series that has it counts, so the collector asks about few series.
type Collector struct {
	// Accept takes a string that a series has, and reports whether that series counts. It may be
	// called again for a string that it has taken, but at most once for each part.
	Accept func(string, ID) bool
	taken  map[string]struct{}
	found  foundCodes
}

// foundCodes has some of one segment's codes whose values have been taken.
type foundCodes struct {
	of    *Segment
	codes [1024]uint32
}

// worthRemembering is the most values of a label that are remembered only so that a later segment need not prove them again.
const worthRemembering = 4096

func (c *Collector) has(text string) bool {
	_, ok := c.taken[text]
	return ok
}

func (c *Collector) remember(text string) {
	if c.taken == nil {
		c.taken = map[string]struct{}{}
	}
	c.taken[strings.Clone(text)] = struct{}{}
}

// offer reports whether a string has been taken, now or before.
func (c *Collector) offer(text string, id ID) bool {
	if c.has(text) {
		return true
	}
	ok := c.Accept(text, id)
	if ok {
		c.remember(text)
	}
	return ok
}

// Once returns a visit that takes strings which are known to count, and leaves out those that c has taken.
func (c *Collector) Once(visit func(string) error) func(string) error {
	return func(text string) error {
		if c.has(text) {
			return nil
		}
		c.remember(text)
		return visit(text)
	}
}

// NamesOf collects the label names of some series, whose ids ascend. It reads each of them.
func (x Index) NamesOf(ids []ID, c *Collector) {
	for p, ids := range x.split(ids) {
		p.namesOf(slices.Values(ids), c)
	}
}

// ValuesOf is NamesOf for the values of one label.
func (x Index) ValuesOf(name string, ids []ID, c *Collector) {
	for p, ids := range x.split(ids) {
		p.valuesOf(name, slices.Values(ids), len(ids), c)
	}
}

// Names collects the label names of a set of series. It works from the postings of
// a name or from the members of the set, whichever are fewer.
func (x Index) Names(among *Set, c *Collector) {
	for i, p := range x {
		s, ok := p.(*Segment)
		if !ok {
			p.namesOf(among.between(p.first(), x.last(i)), c)
			continue
		}
		for n := range s.nameRanges.Len() {
			if name := s.pairName(s.byName.At(n)); !c.has(name) {
				s.proveName(name, s.nthColumn(n), s.nameRanges.At(n), among, c)
			}
		}
	}
}

// Values is Names for the values of one label.
func (x Index) Values(name string, among *Set, c *Collector) {
	for i, p := range x {
		s, ok := p.(*Segment)
		if !ok {
			p.valuesOf(name, among.between(p.first(), x.last(i)), 0, c)
			continue
		}
		n, ok := s.nameNumber(name)
		if !ok {
			continue
		}
		lo, hi, e := s.byName.At(n), s.byName.At(n+1), s.nameRanges.At(n)
		if int(hi-lo) > among.atMost(e.first, e.last) {
			s.valuesOf(name, among.between(e.first, e.last), among.atMost(e.first, e.last), c)
			continue
		}
		comesAgain := slices.ContainsFunc(x[i+1:], func(p Part) bool { later, ok := p.(*Segment); return ok && later.Values(name) > 0 })
		for pair := lo; pair < hi; pair++ {
			if value := s.pairValue(pair); !c.has(value) && s.prove(value, s.postingsOf(pair), among, c) && comesAgain && hi-lo <= worthRemembering {
				c.remember(value)
			}
		}
	}
}

// last returns the greatest id that part i may have.
func (x Index) last(i int) ID {
	if i+1 == len(x) {
		return math.MaxUint32
	}
	return max(x[i+1].first(), 1) - 1
}

// split yields each part that has any of some ascending ids, with those.
func (x Index) split(ids []ID) iter.Seq2[Part, []ID] {
	return func(yield func(Part, []ID) bool) {
		for i, p := range x {
			n := len(ids)
			if i+1 < len(x) {
				n = Gallop(ids, x[i+1].first())
			}
			if n > 0 && !yield(p, ids[:n]) {
				return
			}
			ids = ids[n:]
		}
	}
}

func (s *Segment) proveName(name string, col column, e idRange, among *Set, c *Collector) {
	const postingsPerRow = 4 // that take as long to test
	if s.postings.size(col.lo, col.hi) <= postingsPerRow*among.atMost(e.first, e.last) {
		for pair := col.lo; pair < col.hi; pair++ {
			if s.prove(name, s.postingsOf(pair), among, c) {
				c.remember(name)
				return
			}
		}
		return
	}
	for id := range among.between(e.first, e.last) {
		if row, ok := s.row(id); ok && s.code(col, row) != 0 && c.offer(name, id) {
			return
		}
	}
}

// prove offers text for each of some ascending rows that is in a set, until it is taken.
// Where the set has a gap, it skips ahead.
func (s *Segment) prove(text string, p postings, among *Set, c *Collector) bool {
	for rows := p.next(0); len(rows) > 0; {
		id := s.id(rows[0])
		if among.Has(id) && c.Accept(text, id) {
			return true
		}
		if rows = rows[1:]; len(rows) > 0 || p.at < p.end {
			next, ok := among.Next(id + 1)
			if !ok {
				break
			}
			row, _ := s.row(next)
			if rows = rows[Gallop(rows, row):]; len(rows) == 0 {
				rows = p.next(row)
			}
		}
	}
	return false
}

func (s *Segment) namesOf(ids iter.Seq[ID], c *Collector) {
	var found [32]column // by place in a row: most series have the names of the one before
	for id := range ids {
		row, ok := s.row(id)
		if !ok {
			continue
		}
		for place, pair := range s.rows.at(row) {
			known := &found[place%len(found)]
			if (pair < known.lo || pair >= known.hi) && c.offer(s.pairName(pair), id) {
				*known = s.columnOf(pair)
			}
		}
	}
}

func (s *Segment) valuesOf(name string, ids iter.Seq[ID], about int, c *Collector) {
	col := s.column(name)
	if col.values() == 0 {
		return
	}
	codes, rows := s.codes(col, about), rowFinder{Segment: s}
	if c.found.of != s {
		c.found = foundCodes{of: s}
	}
	for id := range ids {
		if row, ok := rows.find(id); ok {
			code := codes.at(row)
			if known := &c.found.codes[code%uint32(len(c.found.codes))]; code != 0 && *known != code && c.offer(s.pairValue(col.pair(code)), id) {
				*known = code
			}
		}
	}
}

func (r *Recent) namesOf(ids iter.Seq[ID], c *Collector) {
	keys := r.snapshot()
	for id := range ids {
		for pair := range keys.pairsOf(int(id - r.base)) {
			name, _ := cutString(pair)
			c.offer(name, id)
		}
	}
}

func (r *Recent) valuesOf(name string, ids iter.Seq[ID], _ int, c *Collector) {
	keys := r.snapshot()
	for id := range ids {
		if value := keys.value(int(id-r.base), name); value != "" {
			c.offer(value, id)
		}
	}
}
