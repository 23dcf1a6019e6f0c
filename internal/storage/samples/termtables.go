package samples

import (
	"encoding/binary"
	"math"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// A table is small because its samples keep one phase, and have no long gaps. One that spans a takeover, or the holes of a thinned copy,
// takes several times as much. So a copy that leads for only a part of a cell file has a table for each of its terms as the leader, and
// none for the rest. Only a reader of stretches can use those. A merged table is cut at each takeover too.

// byTerms marks the cellEntry.first of a series whose data is a tableList that leaves out the times in which it stood by. It may be empty.
const byTerms = 1 << 15

// A tableList has tables in time order, each after its size. Zeros may follow.
type tableList []byte

const tableSizeBytes = 8

func (l tableList) with(table []byte) tableList {
	padding := -len(table) & (tableSizeBytes - 1)
	l = binary.LittleEndian.AppendUint64(l, uint64(len(table)+padding))
	return append(append(l, table...), make([]byte, padding)...)
}

// appendTo does not copy the tables.
func (l tableList) appendTo(dst []chunk.Chunk) []chunk.Chunk {
	for len(l) > tableSizeBytes {
		end := tableSizeBytes + binary.LittleEndian.Uint64(l)
		if end == tableSizeBytes {
			break
		}
		dst = append(dst, chunk.Chunk{})
		dst[len(dst)-1].SetTable(l[tableSizeBytes:end])
		l = l[end:]
	}
	return dst
}

// tabledTimes returns the parts of a copy's life that get tables. That is all of it if it leads at times, and no other sender has the series.
func (m *tableMerger) tabledTimes(id ID, source pairs.Source, life timeRange) []timeRange {
	terms := m.view.turns.termsIn(life, source)
	if len(terms) > 0 && terms[0] != life {
		if ids, _ := m.copiesOf(id, source, m.view.turns.Of(source.Group).During(life.from, life.to)); len(ids) == 1 {
			return append(terms[:0], life)
		}
	}
	return terms
}

// termsIn returns the parts of some times that a copy needs tables for: those in which its sender leads, or may yet turn out to.
func (t *Turns) termsIn(times timeRange, source pairs.Source) (terms []timeRange) {
	for turns := t.Of(source.Group); !times.isEmpty(); {
		sender, _, until := turns.Leader(times.from)
		term := timeRange{times.from, min(until-1, times.to)}
		if times.from > t.Horizon {
			term = times
		} else if sender != source.Sender && sender != "" {
			times.from = min(until, t.Horizon+1)
			continue
		}
		if n := len(terms) - 1; n >= 0 && terms[n].to+1 == term.from {
			terms[n].to = term.to
		} else {
			terms = append(terms, term)
		}
		times.from = term.to + 1
	}
	return terms
}

// encodeTerms sets w.table to a tableList with all that a copy has in some times, which may be nothing. It returns NoTable if that cannot be.
func (w *cellWriter) encodeTerms(id ID, source pairs.Source, terms []timeRange) (least chunk.Reach, err error) {
	defer func() { w.reader.MinT, w.reader.MaxT = math.MinInt64, math.MaxInt64 }()
	w.list, least = w.list[:0], math.MaxUint16
	for _, term := range terms {
		w.reader.MinT, w.reader.MaxT = term.from, term.to
		w.encoder.Expect(term.to)
		reach, err := w.encode(id, source, len(w.list) == 0)
		if err == nil && w.samples == 0 {
			continue
		}
		if w.list, least = w.list.with(w.table), min(least, reach); least == chunk.NoTable || len(w.list) > (math.MaxUint16-1)*tableUnit || err != nil {
			w.table = w.table[:0]
			return chunk.NoTable, err
		}
	}
	w.table = append(w.table[:0], w.list...)
	return least, nil
}

// cutAtTakeovers returns the end of the first table of a merged series that lives in some times. None is too short to be worth its header.
func cutAtTakeovers(life timeRange, turns pairs.Turns) int64 {
	if _, _, until := turns.Leader(life.from + hourMillis); worthTables(until, life.to) {
		return until - 1
	}
	return life.to
}
