package index

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A menu of a dashboard asks again and again for the few values that one label has among very many series. Each value needs only
// one series with a sample in the window, its example. So a segment keeps the matches of such a look-up in groups, one for each value.
// The groups know nothing of time, and so stay true for as long as the segment lasts.

// groups has the series of a segment that a selector matches, group by group. Those of one group ascend.
type groups struct {
	ids    []ID
	groups []group
}

// A group is the series with one code in a label's column, or with the same names.
type group struct{ code, end uint32 }

const (
	// fewMatches take no longer to go through than their groups do to find.
	fewMatches = 8
	// matchTime is what one match costs a look-up that has no groups, and groupTime what it costs to put it into one.
	// Most matches have ended where series come and go, and only the groups pay for those.
	matchTime, groupTime = 10 * time.Nanosecond, 30 * time.Nanosecond
)

// A Subject is what a look-up asks of its series: the values of the label with that name, or AllNames.
type Subject string

// AllNames asks for the names of the labels.
const AllNames Subject = ""

// ByExamples visits a subject's strings of the series that satisfy the matchers and that count. It may visit one
// several times. It leaves out the parts that have no groups, and returns those.
func (x Index) ByExamples(ms []*labels.Matcher, of Subject, counts func(ID) bool, visit func(string) error, account *budget.Account) (rest Index, err error) {
	for _, p := range x {
		var g *groups
		s, ok := p.(*Segment)
		if ok {
			g = s.groups(ms, of, account)
		}
		if g == nil {
			rest = append(rest, p)
		} else if err := s.visitExamples(g, of, counts, visit); err != nil {
			return nil, err
		}
	}
	return rest, nil
}

func (s *Segment) visitExamples(g *groups, of Subject, counts func(ID) bool, visit func(string) error) (err error) {
	values, start := s.column(string(of)), uint32(0)
	for _, group := range g.groups {
		example := int(group.end) - 1 // The newest come first, since most windows are recent.
		for example >= int(start) && !counts(g.ids[example]) {
			example--
		}
		switch {
		case example < int(start):
		case of != AllNames:
			err = visit(s.pairValue(values.pair(group.code)))
		default:
			row, _ := s.row(g.ids[example])
			for _, pair := range s.rows.at(row) {
				err = cmp.Or(err, visit(s.pairName(pair)))
			}
		}
		if start = group.end; err != nil {
			return err
		}
	}
	return nil
}

var groupSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// groups returns nil unless the look-up has come often enough for them to pay.
func (s *Segment) groups(ms []*labels.Matcher, of Subject, account *budget.Account) *groups {
	if s.cache == nil {
		return nil
	}
	most := s.MostMatches(ms)
	if most <= fewMatches {
		return nil
	}
	e := wire.Encoder{B: make([]byte, 0, 256)}
	e.String(string(of))
	for _, m := range ms {
		e.Byte(byte(m.Type))
		e.String(m.Name)
		e.String(m.Value)
	}
	need := Need{
		// Two look-ups get one key less often than memory fails, and no client can know which do.
		Key:   CacheKey{groupsTable, s.Serial(), int64(maphash.Bytes(groupSeeds[0], e.B)), int64(maphash.Bytes(groupSeeds[1], e.B))},
		Bytes: 4 * int64(most+2*min(most, s.mostGroups(of))), Making: time.Duration(most) * groupTime, Without: time.Duration(most) * matchTime,
	}
	return Fetch(s.cache, need, func() (*groups, int64) {
		scope := account.Scope()
		defer scope.Close()
		g, err := s.makeGroups(ms, of, scope)
		if err != nil { // The look-up may still fit without them.
			return nil, 0
		}
		return g, int64(4*len(g.ids) + 8*cap(g.groups))
	})
}

func (s *Segment) mostGroups(of Subject) int {
	if of == AllNames {
		return s.Len()
	}
	return s.Values(string(of))
}

func (s *Segment) makeGroups(ms []*labels.Matcher, of Subject, account *budget.Account) (*groups, error) {
	ids, err := s.match(nil, ms, Bounds{From: s.span.first, To: s.span.last + 1}, account)
	if err = cmp.Or(err, account.Reserve(28*int64(len(ids)))); err != nil {
		return nil, err
	}
	groupOf := s.shapes(account)
	if of != AllNames {
		codes := s.codes(s.column(string(of)), len(ids))
		groupOf = func(row uint32) (uint32, error) { return codes.at(row), nil }
	}
	members, rows := make([]uint64, 0, len(ids)), rowFinder{Segment: s}
	for _, id := range ids {
		row, _ := rows.find(id)
		code, err := groupOf(row)
		if err = cmp.Or(err, account.Err()); err != nil {
			return nil, err
		}
		if code != 0 {
			members = append(members, uint64(code)<<32|uint64(id))
		}
	}
	slices.Sort(members)
	g := &groups{ids: make([]ID, len(members))}
	for i, m := range members {
		if g.ids[i] = ID(m); i+1 == len(members) || members[i+1]>>32 != m>>32 {
			g.groups = append(g.groups, group{uint32(m >> 32), uint32(i + 1)})
		}
	}
	return g, nil
}

// shapes returns a function that gives rows the same number, from 1 on, if their labels have the same names.
func (s *Segment) shapes(account *budget.Account) func(row uint32) (uint32, error) {
	numbers := map[string]uint32{}
	var columns []column // of the row before, whose names most rows have
	var shape []byte
	return func(row uint32) (uint32, error) {
		shape = shape[:0]
		for place, pair := range s.rows.at(row) {
			if place == len(columns) {
				columns = append(columns, column{})
			}
			if c := &columns[place]; pair < c.lo || pair >= c.hi {
				*c = s.columnOf(pair)
			}
			shape = binary.LittleEndian.AppendUint32(shape, columns[place].lo)
		}
		if number, ok := numbers[string(shape)]; ok {
			return number, nil
		}
		const entryBytes = 48
		numbers[string(shape)] = uint32(len(numbers) + 1)
		return uint32(len(numbers)), account.Reserve(int64(entryBytes + len(shape)))
	}
}
