package index

import (
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A term is a matcher, resolved against one segment as far as is cheap.
type term struct {
	pattern.Matcher
	column
	listed bool     // a row matches if and only if it has one of pairs
	pairs  []uint32 // distinct
	rows   int      // how many rows have one of pairs
}

// manyRows is how many rows take longer to look at than a set of the wanted series takes to make.
const manyRows = 4096

// match walks the postings of the most selective matcher, or the wanted series if
// they are fewer, and tests those rows against the other matchers. So a selector
// costs neither by its wide matchers nor by the series that are not wanted.
func (s *Segment) match(dst []ID, ms []*labels.Matcher, in Bounds, account *budget.Account) (_ []ID, err error) {
	var (
		termSpace [8]term
		pairSpace [16]uint32
	)
	terms, pairs, fewest := termSpace[:0], pairSpace[:0], math.MaxInt
	for _, m := range ms {
		t := term{Matcher: pattern.Matcher{Matcher: m}, column: s.column(m.Name), rows: math.MaxInt}
		if more, ok := s.literals(pairs, m, t.column); ok {
			t, pairs = s.listed(t, more[len(pairs):]), more
		}
		if fewest = min(fewest, t.rows); fewest == 0 {
			return dst, nil
		}
		terms = append(terms, t)
	}
	var wanted *Set
	var within idRange
	if in.Wanted != nil && min(fewest, s.ids.Len()) > manyRows {
		wanted, within = in.Wanted(), s.rangeOf(terms)
		fewest = min(fewest, wanted.atMost(within.first, within.last))
	}
	scope := account.Scope()
	defer scope.Close()
	for i, t := range terms {
		// Testing every value of a label is worth it only if there are fewer values than rows to test.
		if !t.listed && int(t.hi-t.lo) < fewest && !t.Matches("") {
			matching, err := s.matching(&terms[i].Matcher, t.column, scope)
			if err != nil {
				return nil, err
			}
			terms[i] = s.listed(t, matching)
			fewest = min(fewest, terms[i].rows)
		}
	}
	slices.SortFunc(terms, func(a, b term) int { return a.rows - b.rows })

	// Rows and ids are the same size, so the rows are worked on where the ids will be.
	start := len(dst)
	lo, _ := s.row(in.From)
	hi, _ := s.row(in.To)
	if dst, err = budget.Grow(account, dst, min(fewest, int(max(lo, hi)-lo))); err != nil {
		return nil, err
	}
	switch {
	case len(terms) > 0 && terms[0].listed && terms[0].rows == fewest:
		dst, terms = s.appendPostings(dst, terms[0].pairs, lo, max(lo, hi)), terms[1:]
	case wanted != nil:
		for id := range wanted.between(within.first, within.last) {
			if row, ok := s.row(id); ok && lo <= row && row < hi {
				dst = append(dst, ID(row))
			}
		}
	default:
		for row := lo; row < hi; row++ {
			dst = append(dst, ID(row))
		}
	}
	rows := mapped.Cast[uint32](dst[start:])
	for _, t := range terms { // first, since an intersection can skip rows
		if len(t.pairs) == 1 {
			rows = intersect(rows, s.postingsOf(t.pairs[0]))
		}
	}
	for i := range terms {
		if len(terms[i].pairs) == 1 {
			continue
		}
		if rows, err = s.filter(rows, &terms[i], scope); err != nil {
			return nil, err
		}
	}
	for i, row := range rows {
		dst[start+i] = s.id(row)
	}
	return dst[:start+len(rows)], nil
}

// MostMatches bounds the rows that a selection would look at, by the matchers that
// spell out their values. It costs a few binary searches.
func (s *Segment) MostMatches(ms []*labels.Matcher) int {
	most := s.ids.Len()
	var space [16]uint32
	for _, m := range ms {
		if pairs, ok := s.literals(space[:0], m, s.column(m.Name)); ok {
			most = min(most, s.listed(term{}, pairs).rows)
		}
	}
	return most
}

// rangeOf bounds the series that satisfy some terms.
func (s *Segment) rangeOf(terms []term) idRange {
	first, last := uint32(0), uint32(s.ids.Len()-1)
	for _, t := range terms {
		if len(t.pairs) == 1 {
			p := s.postingsOf(t.pairs[0])
			first, last = max(first, p.items.At(p.at)), min(last, p.items.At(p.end-1))
		}
	}
	return idRange{s.id(first), s.id(last)}
}

// literals appends the pairs of a matcher that spells out its values, none of them empty.
func (s *Segment) literals(pairs []uint32, m *labels.Matcher, c column) (_ []uint32, ok bool) {
	var values []string
	switch m.Type {
	case labels.MatchEqual:
		values = []string{m.Value}
	case labels.MatchRegexp:
		values = m.SetMatches()
	}
	if len(values) == 0 || slices.Contains(values, "") {
		return pairs, false
	}
	start := len(pairs)
	for _, value := range values {
		if pair := s.seek(c, value); pair < c.hi && s.pairValue(pair) == value {
			pairs = append(pairs, pair)
		}
	}
	slices.Sort(pairs[start:])
	return pairs[:start+len(slices.Compact(pairs[start:]))], true
}

// seek returns the first pair of a column whose value is at least value.
func (s *Segment) seek(c column, value string) uint32 {
	return c.lo + uint32(sort.Search(int(c.hi-c.lo), func(i int) bool { return s.pairValue(c.lo+uint32(i)) >= value }))
}

func (s *Segment) matching(m *pattern.Matcher, c column, account *budget.Account) (pairs []uint32, err error) {
	for pair := c.lo; pair < c.hi; pair++ {
		matches, err := m.Match(account, s.pairValue(pair))
		if err != nil {
			return nil, err
		}
		if matches {
			if pairs, err = budget.Grow(account, pairs, 1); err != nil {
				return nil, err
			}
			pairs = append(pairs, pair)
		}
	}
	return pairs, nil
}

func (s *Segment) listed(t term, pairs []uint32) term {
	t.listed, t.pairs, t.rows = true, pairs, 0
	for _, pair := range pairs {
		t.rows += s.postings.size(pair, pair+1)
	}
	return t
}

// appendPostings appends, in order, the rows in [lo, hi) that have one of pairs.
func (s *Segment) appendPostings(dst []ID, pairs []uint32, lo, hi uint32) []ID {
	start := len(dst)
	for _, pair := range pairs {
		p := s.postingsOf(pair)
		for rows := p.next(lo); len(rows) > 0 && rows[0] < hi; rows = p.next(lo) {
			dst = append(dst, mapped.Cast[ID](rows[:Gallop(rows, hi)])...)
		}
	}
	if len(pairs) > 1 {
		slices.Sort(dst[start:])
	}
	return dst
}

// filter keeps, in place, the rows that satisfy t.
func (s *Segment) filter(rows []uint32, t *term, account *budget.Account) (_ []uint32, err error) {
	kept := rows[:0]
	// Neighbours mostly share a value, so the last verdict is worth keeping.
	last, ok := t.hi, t.Matches("")
	for _, row := range rows {
		if pair := s.pairIn(t.column, row); pair != last {
			if ok, err = s.accepts(t, pair, account); err != nil {
				return nil, err
			}
			last = pair
		}
		if ok {
			kept = append(kept, row)
		}
	}
	return kept, account.Err()
}

// intersect keeps, in place, the rows that are also in p. Each list skips
// ahead to the other, so long runs that only one of them has cost little.
func intersect(rows []uint32, p postings) []uint32 {
	kept := rows[:0]
	for others := []uint32(nil); len(rows) > 0; {
		switch {
		case len(others) == 0:
			if others = p.next(rows[0]); len(others) == 0 {
				return kept
			}
		case rows[0] < others[0]:
			rows = rows[Gallop(rows, others[0]):]
		case rows[0] > others[0]:
			others = others[Gallop(others, rows[0]):]
		default:
			kept, rows, others = append(kept, rows[0]), rows[1:], others[1:]
		}
	}
	return kept
}

func (s *Segment) accepts(t *term, pair uint32, account *budget.Account) (bool, error) {
	switch {
	case t.listed:
		_, ok := slices.BinarySearch(t.pairs, pair)
		return ok, nil
	case pair == t.hi:
		return t.Match(account, "")
	default:
		return t.Match(account, s.pairValue(pair))
	}
}

// Gallop returns how many elements of sorted are less than x, in time
// logarithmic in that answer.
func Gallop[T ~uint32](sorted []T, x T) int {
	lo, hi := 0, 0
	for hi < len(sorted) && sorted[hi] < x {
		lo, hi = hi+1, 2*hi+1
	}
	for hi = min(hi, len(sorted)); lo < hi; {
		if mid := int(uint(lo+hi) / 2); sorted[mid] < x {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}
