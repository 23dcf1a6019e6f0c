package samples

import (
	"cmp"
	"iter"
	"math"
	"runtime/debug"
	"slices"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// While the leader's copy of a series has a sample at even intervals, no other copy can show (see pairs.Stretch). Nearly all
// of a series is such stretches. They are found from the headers of the leader's chunks and tables, and read like any other series.

// A stretch is some times in which a merged series has just the samples of one copy.
type stretch struct {
	timeRange
	id ID
}

// A lead is some times for which the sender of one of the merger's relatives leads its group.
type lead struct {
	relative    int
	from, until int64
}

// The leader's copy is read so far beyond a window, which shows whether it is even at the window's ends if it is scraped at least once a minute.
const evenBefore, evenAfter = 320_000, 90_000

// findLeads sets the merger's leads in a window. Those of one copy are together.
func (r *Reader) findLeads(window timeRange) {
	m := r.merger
	if m.leads = m.leads[:0]; m.led != nil {
		m.leads = append(m.leads, lead{0, m.led.from, m.led.until})
		return
	}
	for i := range m.relatives {
		one := &m.relatives[i]
		if one.Sender == "" || one.StandIn {
			continue
		}
		life := one.span.widened(0, evenAfter)
		for _, s := range m.termsOf(r.view.turns, one.Group, window) {
			if s.Sender == one.Sender && s.from <= life.to && s.until > life.from {
				m.leads = append(m.leads, lead{i, s.from, s.until})
			}
		}
	}
}

// termsOf returns a group's leads in a window. It remembers the last answer, since a batch has few groups.
func (m *merger) termsOf(turns *Turns, group pairs.Group, window timeRange) []sourceLead {
	if key := (fileGroup{window, group}); len(m.terms) == 0 || m.termsFor != key {
		m.terms, m.termsFor = m.terms[:0], key
		for own, t := turns.Of(group), window.from; t <= window.to; {
			var s sourceLead
			if s.Sender, s.from, s.until = own.Leader(t); s.until <= t {
				break
			}
			m.terms, t = append(m.terms, s), s.until
		}
	}
	return m.terms
}

// leadsOf yields the start and the end of each lead of a copy's sender that overlaps some times.
func (v *View) leadsOf(one *relative, times timeRange) iter.Seq2[int64, int64] {
	return func(yield func(from, until int64) bool) {
		if one.Sender == "" || one.StandIn {
			return
		}
		for turns := v.turns.Of(one.Group); !times.isEmpty(); {
			sender, from, until := turns.Leader(times.from)
			if sender == one.Sender && !yield(from, until) || until <= times.from {
				return
			}
			times.from = until
		}
	}
}

// eachStretch visits the stretches of the merger's series in a window, in no order, with the reader that has just read that copy.
// Given a reach, it also visits the times of merged tables, which may overlap those and each other.
func (r *Reader) eachStretch(window timeRange, reach chunk.Reach, visit func(stretch, *Reader) error) error {
	m := r.merger
	r.findLeads(window)
	if m.tabledTimes = m.tabledTimes[:0]; m.isShortAndChangesHands(window) {
		return nil
	}
	for i, l := range m.leads {
		from, leader := r.readerOf(&m.leader, timeRange{r.MinT, r.MaxT}.widened(evenBefore, evenAfter)), &m.relatives[l.relative]
		if i == 0 || m.leads[i-1].relative != l.relative {
			m.ownTimes = m.ownTimes[:0]
			err := r.readEvenness(from, leader.id, reach)
			if err == nil && len(from.Tables) > 0 {
				err = r.eachMergedTable(from, leader.Group, window, reach, func(times timeRange, table *Reader) error {
					if m.tabledTimes = append(m.tabledTimes, times); table == from {
						m.ownTimes = append(m.ownTimes, times)
						return nil
					}
					return visit(stretch{timeRange: times}, table)
				})
			}
			if err != nil {
				return err
			}
		}
		for n, even := range m.evenness.Found {
			if slices.ContainsFunc(m.tabledTimes, func(t timeRange) bool { return t.from <= even.First && even.Last <= t.to }) {
				continue
			}
			alone := r.aloneIn(l, leader.id, m.place, even, n == len(m.evenness.Found)-1 && m.evenness.EndsEven(), window)
			for !alone.isEmpty() {
				var clear timeRange
				if clear, alone = m.cutAtStrangers(alone, leader.knows); !clear.isEmpty() {
					m.ownTimes = append(m.ownTimes, clear)
				}
			}
		}
		if i+1 < len(m.leads) && m.leads[i+1].relative == l.relative {
			continue
		}
		for _, times := range joinTimes(m.ownTimes) {
			if err := visit(stretch{times, leader.id}, from); err != nil {
				return err
			}
		}
	}
	return nil
}

// joinTimes sorts some times in place, and makes one of those that overlap.
func joinTimes(all []timeRange) []timeRange {
	if len(all) < 2 {
		return all
	}
	slices.SortFunc(all, func(a, b timeRange) int { return cmp.Compare(a.from, b.from) })
	joined := all[:1]
	for _, next := range all[1:] {
		if last := &joined[len(joined)-1]; last.overlaps(next) {
			*last = last.cover(next)
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// readEvenness reads a copy, and finds where it is even.
func (r *Reader) readEvenness(from *Reader, id ID, reach chunk.Reach) error {
	m := r.merger
	if m.kind == pairs.Up { // which must be decoded, since its zeros count as markers
		reach = chunk.NoTable
	}
	if err := from.ReadCells(id, reach); err != nil {
		return err
	}
	m.evenness.Reset(from.MinT, from.MaxT)
	if m.kind != pairs.Up && !from.Histograms {
		m.evenness.AddSeries(&from.Series)
		return nil
	}
	if len(m.decoded) == 0 {
		m.decoded = append(m.decoded, decodedCopy{})
	}
	d := &m.decoded[0]
	if err := r.decode(d, from, 0); err != nil {
		return err
	}
	start := 0
	for i, v := range d.vs {
		if v == 0 && m.kind == pairs.Up {
			m.evenness.AddSamples(d.ts[start:i], d.vs[start:i])
			m.evenness.Break()
			start = i + 1
		}
	}
	m.evenness.AddSamples(d.ts[start:], d.vs[start:])
	return nil
}

// knows reports whether a relative is this one, or a standby of its sender.
func (r *relative) knows(other *relative) bool {
	return other == r || other.Sender != "" && other.Sender != r.Sender && other.Group == r.Group
}

// aloneIn returns the times of a window in which an even part of a leader's copy hides the other copies of its group. The copy has
// a place in the kin, or is of that place's family. isLast says that it has nothing after the part, as far as it has been read.
func (r *Reader) aloneIn(l lead, id ID, place int, even chunk.Even, isLast bool, window timeRange) timeRange {
	s := pairs.Stretch(even)
	times := window.clip(timeRange{max(s.First, l.from+s.MaxGap) + pairs.Lead(s.MaxGap), l.until - s.MaxGap - 1})
	if times.isEmpty() {
		return times
	}
	if times.to > s.Last {
		// At the present, the shard's newest sample mostly settles it.
		m := r.merger
		if isLast && m.newest <= m.leader.MaxT && s.Alone(times.from, times.to, l.from, l.until, m.newest) ||
			isLast && s.Alone(times.from, times.to, l.from, l.until, r.lastBeside(id, place, s.Last)) {
			r.view.settling.note(pairs.Settled{Open: m.rule.Open, Until: s.Last + 1}) // A run may have begun since.
			return times
		}
		times.to = s.Last
	}
	if times.isEmpty() || !s.Alone(times.from, times.to, l.from, l.until, math.MaxInt64) {
		return timeRange{1, 0}
	}
	return times
}

// lastBeside returns the time of the last sample of a copy's relatives. It is the greatest of all times if the copy itself goes on after some time, at whatever pace.
func (r *Reader) lastBeside(id ID, place int, after int64) int64 {
	last, around := int64(math.MinInt64), r.whole.widened(pairs.Foresight, pairs.Hindsight)
	for one := range r.view.relatives(place) {
		if one.id == id && one.span.to > after {
			return math.MaxInt64
		} else if one.id != id && one.span.overlaps(around) {
			last = max(last, one.span.to)
		}
	}
	return last
}

// cutAtStrangers returns the first part of some times in which only known relatives have a part, and what is left to look at. Either may be empty.
func (m *merger) cutAtStrangers(times timeRange, isKnown func(*relative) bool) (clear, rest timeRange) {
	clear, rest = times, timeRange{1, 0}
	for i := 0; m.led == nil && i < len(m.relatives); i++ {
		one := &m.relatives[i]
		if reach := one.span.widened(pairs.Hindsight, pairs.Foresight); !isKnown(one) && reach.overlaps(clear) {
			clear.to, rest = max(reach.from, clear.from)-1, timeRange{min(reach.to, times.to) + 1, times.to}
		}
	}
	return clear, rest
}

// worthStretches is false for a short part of the window, which is read because it is in no stretch.
func (r *Reader) worthStretches(lived timeRange) bool {
	return timeRange{r.MinT, r.MaxT} == r.whole && !r.merger.triedStretches || lived.millis() > pairs.Foresight
}

// isShortAndChangesHands reports whether a window is read sooner by the rule, since the lead passes in it.
func (m *merger) isShortAndChangesHands(window timeRange) bool {
	return m.led == nil && window.millis() <= pairs.Foresight && slices.ContainsFunc(m.leads, func(l lead) bool { return l.from > window.from })
}

// listStretches sets the merger's stretches, in order. If one is the whole window and has only floats, it gives r those, and reports that.
func (r *Reader) listStretches(window timeRange) (whole bool, err error) {
	m := r.merger
	err = r.eachStretch(window, chunk.NoTable, func(s stretch, from *Reader) error {
		if m.stretches = append(m.stretches, s); s.timeRange == window && window == (timeRange{r.MinT, r.MaxT}) && !from.Histograms {
			r.borrowFloats(from)
			whole = true
		}
		return nil
	})
	slices.SortFunc(m.stretches, func(a, b stretch) int { return cmp.Compare(a.from, b.from) })
	return whole, err
}

// borrowFloats gives r those that another reader has of its window. The chunks are not copied.
func (r *Reader) borrowFloats(from *Reader) {
	for _, c := range from.Chunks {
		if c.MinT <= r.MaxT && r.MinT <= c.MaxT {
			r.Chunks = append(r.Chunks, c)
		}
	}
	first, _ := slices.BinarySearch(from.T, r.MinT)
	end, _ := slices.BinarySearch(from.T, r.MaxT+1)
	r.T, r.V, r.floatBytes = append(r.T, from.T[first:end]...), append(r.V, from.V[first:end]...), from.floatBytes
}

// takeStretch appends its samples.
func (r *Reader) takeStretch(s stretch) error {
	d, err := r.decodeCopy(s.id, s.timeRange, 0, len(r.T))
	if err == nil {
		r.take(d, 0, len(d.ts))
	}
	return err
}

// Stretches is for a reader of many windows that need a reach. It reports whether a series has copies, and if so visits
// its stretches, in no order and perhaps overlapping: times in which it has just the samples that from has. The reader from may have more, outside those times,
// and is valid only during the visit. ReadBetween gives all other times.
func (r *Reader) Stretches(id ID, reach chunk.Reach, visit func(mint, maxt int64, from *Reader) error) (isMerged bool, err error) {
	if !r.merges {
		return false, nil
	}
	defer r.view.Catch(debug.SetPanicOnFault(true), &err)
	if r.refusal != nil || !r.isMerged(id) {
		return false, r.refusal
	}
	r.merger.triedStretches = true
	return true, r.eachStretch(timeRange{r.MinT, r.MaxT}, reach, func(s stretch, from *Reader) error { return visit(s.from, s.to, from) })
}

// Life returns times of the window outside which a series has no sample, once Stretches has found that it has copies, or while that visits.
func (r *Reader) Life() (mint, maxt int64) {
	life := timeRange{r.MinT, r.MaxT}
	if life.millis() > 2*hourMillis { // Few series begin or end in a shorter one.
		life = life.clip(r.view.lifeOf(r.merger.place))
	}
	return life.from, life.to
}

// prefetchMerged prefetches the leading copies of those of a batch that have copies, and returns the other series.
func (r *Reader) prefetchMerged(ids []ID, reach chunk.Reach) (plain []ID) {
	m, window := r.merger, timeRange{r.MinT, r.MaxT}
	m.plainIDs, m.leaderIDs = m.plainIDs[:0], m.leaderIDs[:0]
	for _, id := range ids {
		if m.leadership.find(id, &m.nearLed).isUsual() {
			m.leaderIDs = append(m.leaderIDs, id)
			continue
		}
		if !r.isMerged(id) {
			m.plainIDs = append(m.plainIDs, id)
			continue
		}
		r.findLeads(window)
		for i, l := range m.leads {
			if i == 0 || m.leads[i-1].relative != l.relative {
				m.leaderIDs = append(m.leaderIDs, m.relatives[l.relative].id)
			}
		}
		if m.kind == pairs.Up {
			reach = chunk.NoTable
		}
	}
	if len(m.leaderIDs) > 0 {
		r.readerOf(&m.leader, window.widened(evenBefore, evenAfter)).prefetch(m.leaderIDs, reach)
	}
	return m.plainIDs
}
