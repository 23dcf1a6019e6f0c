package tenancy

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/ingest"
)

// These times are in milliseconds.
const (
	// timelyWithin is how far from now a sender's samples usually are. Counts begin that early, so as to serve its next request.
	timelyWithin = 60_000
	// A span of shortestSpan is taken for one moment.
	shortestSpan = 1000
	// After fineCounts, only the ends are counted of a span that is as short as --series-idle-after, or as the whole over coarseSpans.
	fineCounts, coarseSpans = 96, 32

	forever = math.MaxInt64
)

// A roomSearch finds room for the new series of one request.
//
// The count of a span of time has all series that were active at some moment of it. If that leaves room, so does each
// moment. If not, they may never have been active together, and each half of the span is counted.
type roomSearch struct {
	*seriesRoom
	limit           int64
	lives           []ingest.Life
	now, seal, idle int64
	countStored     func(from, to int64) (int64, error)

	whole   span
	present *seriesCount
	granted []ingest.Life
	// ended counts the granted series that are idle by now, by their age in units of idle. Those of one age may go on together.
	ended map[int64]int64
}

type span struct {
	from, to int64
	count    *seriesCount // nil until it is needed, like the parts
	parts    []span
}

// decide marks the lives that have no room.
func (s *roomSearch) decide(denied []bool) (err error) {
	s.whole, s.ended = span{from: s.now - timelyWithin, to: s.now}, map[int64]int64{}
	var order []int
	for i, life := range s.lives {
		switch {
		case s.seal > 0 && life.Last <= s.seal: // Its shard refuses it, so it takes no room.
		case s.isKnownFull(life):
			denied[i] = true
		default:
			order = append(order, i)
			s.whole.from = min(s.whole.from, max(life.First, s.seal, 0))
		}
	}
	if len(order) == 0 {
		return nil
	}
	if s.whole.count, err = s.count(s.whole.from, s.now); err != nil {
		return err
	}
	allFit := s.whole.count.room(s.limit) >= int64(len(order))
	if !allFit { // The timely ones go first.
		distance := func(i int) int64 {
			return max(s.now-max(s.lives[i].First, 0), max(s.lives[i].First, 0)-s.now, timelyWithin)
		}
		slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(distance(a), distance(b)) })
	}
	for _, i := range order {
		if !allFit {
			if denied[i], err = s.refuses(s.lives[i]); err != nil {
				return err
			}
		}
		if !denied[i] {
			s.grant(s.lives[i])
		}
	}
	return nil
}

func (s *roomSearch) grant(life ingest.Life) {
	s.granted = append(s.granted, life)
	if age := s.age(life); age > 0 {
		s.ended[age]++
	}
	for _, c := range s.counts {
		if c.wouldHave(life) {
			c.granted++
		}
	}
}

func (s *roomSearch) age(life ingest.Life) int64 { return (s.now - 1 - max(life.Last, 0)) / s.idle }

func (s *roomSearch) isKnownFull(life ingest.Life) bool {
	return slices.ContainsFunc(s.counts, func(c *seriesCount) bool {
		return c.room(s.limit) <= 0 && (c.refuses == everyNewSeries || c.refuses == seriesWithin && c.wouldHave(life))
	})
}

func (s *roomSearch) refuses(life ingest.Life) (_ bool, err error) {
	if s.isKnownFull(life) {
		return true, nil
	}
	if s.present == nil {
		if s.present, err = s.count(s.now, s.now); err != nil {
			return false, err
		}
	}
	if s.present.room(s.limit) <= s.ended[s.age(life)] {
		return true, nil
	}
	return s.isFullDuring(life, &s.whole)
}

// isFullDuring reports whether a span has a moment without room at which a series would be active.
func (s *roomSearch) isFullDuring(life ingest.Life, in *span) (full bool, err error) {
	if min(life.First, s.now) > in.to || life.Last < in.from-s.idle {
		return false, nil
	}
	if in.count == nil {
		if in.count, err = s.count(in.from, in.to); err != nil {
			return false, err
		}
	}
	if in.count.room(s.limit) > 0 {
		return false, nil
	}
	switch length := in.to - in.from; {
	case in.parts != nil:
	case length <= shortestSpan:
		in.count.refuses = max(in.count.refuses, seriesWithin)
		return true, nil
	case len(s.counts) >= fineCounts && length <= max(s.idle, (s.now-s.whole.from)/coarseSpans):
		in.parts = []span{{from: in.to, to: in.to}, {from: in.from, to: in.from}}
	default:
		in.parts = []span{{from: in.from + length/2 + 1, to: in.to}, {from: in.from, to: in.from + length/2}}
	}
	if full, err = s.isFullDuring(life, &in.parts[0]); full || err != nil {
		return full, err
	}
	return s.isFullDuring(life, &in.parts[1])
}

// count returns that of the series which are active between two times, or one of a longer time that has room for the whole request.
func (s *roomSearch) count(from, to int64) (_ *seriesCount, err error) {
	c := &seriesCount{from: from - s.idle, to: to}
	if to == s.now {
		c.to = forever
	}
	if from == s.now {
		c.refuses = everyNewSeries
	}
	for _, wider := range s.counts {
		if wider.from <= c.from && wider.to >= c.to && wider.room(s.limit) >= int64(len(s.lives)) {
			return wider, nil
		}
	}
	s.unsettled.Wait()
	if c.series, err = s.countStored(c.from, c.to); err != nil {
		return nil, err
	}
	for _, life := range s.granted {
		if c.wouldHave(life) {
			c.granted++
		}
	}
	c.at, s.counts = time.Now(), append(s.counts, c)
	return c, nil
}
