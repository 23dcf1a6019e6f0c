package index

import (
	"math"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A term is a matcher, resolved against one segment as far as is cheap.
type term struct {
	pattern.Matcher
	column
	kind  termKind
	pairs []uint32 // distinct, and in order
	rows  int      // if it is listed, how many have one of pairs
}

// A termKind says which rows match.
type termKind uint8

const (
	tested   termKind = iota // those whose value the matcher takes
	listed                   // those that have one of pairs
	excluded                 // those that have none of pairs
	labelled                 // those that have any value
)

// manyRows is how many rows take longer to look at than a set of the wanted series takes to make.
const manyRows = 1 << 14

// resolve appends to pairs those of the term that it returns.
func (s *Segment) resolve(pairs []uint32, m *labels.Matcher) (term, []uint32) {
	if m.Type == labels.MatchEqual && m.Value != "" {
		l, start := s.literal(m.Name, m.Value), len(pairs)
		if l.rows > 0 {
			pairs = append(pairs, l.pair)
		}
		return term{pattern.Matcher{Matcher: m}, l.column, listed, pairs[start:], int(l.rows)}, pairs
	}
	t := term{Matcher: pattern.Matcher{Matcher: m}, column: s.column(m.Name), rows: math.MaxInt}
	negated := m.Type == labels.MatchNotEqual || m.Type == labels.MatchNotRegexp
	switch {
	case m.Type == labels.MatchRegexp && m.Value == ".*", t.values() == 0 && t.Matches(""):
		t.kind = excluded
	case t.values() == 0:
		t = s.listed(t, nil)
	case m.Type == labels.MatchRegexp && m.Value == ".+", negated && m.Value == "":
		t.kind = labelled
	default:
		if more, ok := s.literals(pairs, &t.Matcher, t.column); ok && negated {
			t.kind, t.pairs, pairs = excluded, more[len(pairs):], more
		} else if ok {
			t, pairs = s.listed(t, more[len(pairs):]), more
		}
	}
	return t, pairs
}

// takesAll reports whether every row is known to satisfy a term, as with most that stand for a dashboard's "All".
func (s *Segment) takesAll(t *term) bool {
	return t.rows == s.Len() || t.kind == excluded && len(t.pairs) == 0 || t.kind == labelled && s.postings.size(t.lo, t.hi) == s.Len()
}

// match walks the postings of the most selective matcher, or the wanted series if
// they are far fewer, and tests those rows against the other matchers. So a selector
// costs neither by its wide matchers nor by the series that are not wanted.
func (s *Segment) match(dst []ID, ms []*labels.Matcher, in Bounds, account *budget.Account) (_ []ID, err error) {
	var (
		termSpace [8]term
		pairSpace [16]uint32
	)
	terms, pairs, fewest := termSpace[:0], pairSpace[:0], s.Len()
	for _, m := range ms {
		var t term
		t, pairs = s.resolve(pairs, m)
		if fewest = min(fewest, t.rows); fewest == 0 {
			return dst, nil
		}
		if !s.takesAll(&t) {
			terms = append(terms, t)
		}
	}
	var wanted *Set
	var within idRange
	if in.Wanted != nil && fewest > manyRows {
		wanted, within = in.Wanted(), s.rangeOf(terms)
		fewest = min(fewest, wanted.atMost(within.first, within.last))
		in.From, in.To = max(in.From, within.first), min(in.To, within.last+1)
	}
	scope := account.Scope()
	defer scope.Close()
	for i, t := range terms {
		// Testing every value of a label is worth it only if there are fewer values than rows to test.
		if t.kind == tested && t.values() < fewest && !t.Matches("") {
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
	lo, _ := s.row(in.From)
	hi, _ := s.row(in.To)
	if fewest == 0 || lo >= hi {
		return dst, nil
	}
	if dst, err = budget.Grow(account, dst, min(fewest, int(hi-lo))); err != nil {
		return nil, err
	}
	rows := mapped.Cast[uint32](dst[len(dst):cap(dst)])[:0]
	const postingsPerMember = 8 // that take as long to walk
	switch {
	case len(terms) > 0 && terms[0].rows == fewest && (wanted == nil || len(terms[0].pairs) > 1):
		rows, err = s.union(rows, &terms[0], lo, hi, scope)
		terms = terms[1:]
	case wanted == nil:
		for row := lo; row < hi; row++ {
			rows = append(rows, row)
		}
	case len(terms) > 0 && terms[0].rows/postingsPerMember <= fewest && len(terms[0].pairs) == 1:
		rows = s.appendWanted(rows, s.postingsOf(terms[0].pairs[0]), lo, hi, wanted)
		terms = terms[1:]
	default:
		finder := rowFinder{Segment: s}
		for id := range wanted.between(within.first, within.last) {
			if row, ok := finder.find(id); ok && lo <= row && row < hi {
				rows = append(rows, row)
			}
		}
	}
	for i := 0; i < len(terms) && len(rows) > 0 && err == nil; i++ {
		rows, err = s.filter(rows, &terms[i], scope)
	}
	if err != nil {
		return nil, err
	}
	return append(dst, s.toIDs(rows)...), nil
}

// MostWork bounds the rows that a selection would look at, by the matchers that spell out their values,
// and the values that it would match against regular expressions. It costs a few binary searches.
func (s *Segment) MostWork(ms []*labels.Matcher) (rows, tests int) {
	var space [16]uint32
	rows = s.ids.Len()
	columns := make([]column, 0, 8)
	for _, m := range ms {
		t, _ := s.resolve(space[:0], m)
		rows = min(rows, t.rows)
		if t.kind == tested {
			columns = append(columns, t.column)
		}
	}
	for _, c := range columns {
		tests += min(c.values(), rows)
	}
	return rows, tests
}

// MostMatches returns the rows of MostWork.
func (s *Segment) MostMatches(ms []*labels.Matcher) int {
	rows, _ := s.MostWork(ms)
	return rows
}

// Values returns how many values a label has.
func (s *Segment) Values(name string) int { return s.column(name).values() }

// rangeOf bounds the series that satisfy some terms.
func (s *Segment) rangeOf(terms []term) idRange {
	first, last := uint32(0), uint32(s.ids.Len()-1)
	for _, t := range terms {
		if t.kind == listed && len(t.pairs) == 1 {
			p := s.postingsOf(t.pairs[0])
			first, last = max(first, p.items.At(p.at)), min(last, p.items.At(p.end-1))
		}
	}
	return idRange{s.id(first), s.id(last)}
}

// literals appends the pairs of a matcher that spells out the values that it takes or leaves, none of them empty.
func (s *Segment) literals(pairs []uint32, m *pattern.Matcher, c column) (_ []uint32, ok bool) {
	values := m.Values()
	if len(values) == 0 || slices.Contains(values, "") {
		return pairs, false
	}
	start := len(pairs)
	for _, value := range values {
		if pair, ok := s.pairOf(c, value); ok {
			pairs = append(pairs, pair)
		}
	}
	return pairs[:start+len(slices.Compact(pairs[start:]))], true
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
	t.kind, t.pairs, t.rows = listed, pairs, 0
	for _, pair := range pairs {
		t.rows += s.postings.size(pair, pair+1)
	}
	return t
}

// union fills an empty list with the rows in [lo, hi) that satisfy a listed term, in order.
func (s *Segment) union(rows []uint32, t *term, lo, hi uint32, account *budget.Account) ([]uint32, error) {
	for _, pair := range t.pairs {
		p := s.postingsOf(pair)
		for some := p.next(lo); len(some) > 0 && some[0] < hi; some = p.next(lo) {
			rows = append(rows, some[:Gallop(some, hi)]...)
		}
	}
	const wordsPerRow = 16 // of a bitmap, that take as long as sorting does
	words := int(hi-lo)/64 + 1
	switch {
	case len(t.pairs) == 1:
	case words > wordsPerRow*len(rows):
		slices.Sort(rows)
	default:
		if err := account.Reserve(8 * int64(words)); err != nil {
			return nil, err
		}
		bitmap := make([]uint64, words)
		for _, row := range rows {
			bitmap[(row-lo)/64] |= 1 << ((row - lo) % 64)
		}
		rows = rows[:0]
		for i, word := range bitmap {
			for ; word != 0; word &= word - 1 {
				rows = append(rows, lo+uint32(64*i+bits.TrailingZeros64(word)))
			}
		}
	}
	return rows, nil
}

// appendWanted appends those of p's rows in [lo, hi) whose series are in a set. Where the set has a gap, it skips ahead.
func (s *Segment) appendWanted(rows []uint32, p postings, lo, hi uint32, wanted *Set) []uint32 {
	var space [256]uint32
	for some := p.next(lo); len(some) > 0 && some[0] < hi; some = p.next(lo) {
		ids := s.toIDs(append(space[:0], some[:Gallop(some, hi)]...))
		for i, id := range ids {
			if wanted.Has(id) {
				rows = append(rows, some[i])
			}
		}
		next, ok := wanted.Next(ids[len(ids)-1] + 1)
		if !ok {
			break
		}
		lo, _ = s.rowAfter(some[len(ids)-1], ids[len(ids)-1], next)
	}
	return rows
}

// filter keeps, in place, the rows that satisfy t.
func (s *Segment) filter(rows []uint32, t *term, account *budget.Account) ([]uint32, error) {
	codes := s.codes(t.column, len(rows))
	switch {
	case t.kind != listed || len(t.pairs) != 1:
		return s.judge(rows, t, codes, account)
	case codes.packed == nil:
		return intersect(rows, s.postingsOf(t.pairs[0])), nil
	}
	return codes.packed.keep(rows, t.pairs[0]-t.lo+1), account.Err()
}

// judge is filter for any term. It judges a value once, and not for each row that has it.
func (s *Segment) judge(rows []uint32, t *term, codes codeReader, account *budget.Account) ([]uint32, error) {
	var verdicts [1024]struct{ after, kept uint32 } // of the code before after: 1 or 0
	kept := uint32(0)
	for _, row := range rows {
		code := codes.at(row)
		v := &verdicts[code%uint32(len(verdicts))]
		if v.after != code+1 {
			ok, err := s.accepts(t, code, account)
			if err != nil {
				return nil, err
			}
			if v.after, v.kept = code+1, 0; ok {
				v.kept = 1
			}
		}
		rows[kept] = row
		kept += v.kept
	}
	return rows[:kept], account.Err()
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

func (s *Segment) accepts(t *term, code uint32, account *budget.Account) (bool, error) {
	switch {
	case code == 0:
		return t.Match(account, "")
	case t.kind == tested:
		return t.Match(account, s.pairValue(t.pair(code)))
	case t.kind == labelled:
		return true, nil
	}
	_, found := slices.BinarySearch(t.pairs, t.pair(code))
	return found == (t.kind == listed), nil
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
