package samples

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// Over days, most series have some failed scrapes or takeovers, and to merge around each would take a long query most of its time.
// So where a series is not one stretch, the table of one of its leaders' copies carries a second table, of the merged series.
//
// That is made from the cell file's own blocks and one group's copies, and leaves out the ends, which other days have a part in. A read
// uses it only for times at which nothing else can have a part, and only if the turns are still the same. So it cannot be out of date.

// A mergedHeader precedes such a table.
type mergedHeader struct {
	file  timeRange // of the cell file's blocks
	stamp uint64    // see stampOf
	reach chunk.Reach
	isOwn bool // the merged series has just the copy's own samples, so no table follows
	_     [5]byte
}

const mergedHeaderSize = int(unsafe.Sizeof(mergedHeader{}))

func timesOfBlocks(blocks []*block) timeRange {
	return timeRange{blocks[0].minT, blocks[len(blocks)-1].maxT}
}

// inner returns the times of a merged series that depend on no sample outside i.
func (i timeRange) inner() timeRange {
	return timeRange{i.from + pairs.Foresight, i.to - pairs.Hindsight}
}

// turnsIn returns those that are in force at some of the times.
func turnsIn(turns pairs.Turns, times timeRange) pairs.Turns {
	for len(turns) > 1 && turns[1].From <= times.from {
		turns = turns[1:]
	}
	for len(turns) > 0 && turns[len(turns)-1].From > times.to {
		turns = turns[:len(turns)-1]
	}
	return turns
}

// stampOf stands for the rule, and for a group's turns in some times.
func stampOf(turns pairs.Turns, times timeRange) uint64 {
	text := binary.AppendUvarint(nil, pairs.RuleVersion)
	for _, turn := range turnsIn(turns, times) {
		text = binary.AppendUvarint(binary.AppendVarint(text, max(turn.From, times.from)), uint64(len(turn.Order)))
		for _, sender := range turn.Order {
			text = append(binary.AppendUvarint(text, uint64(len(sender))), sender...)
		}
	}
	return xxhash.Sum64(text)
}

// A tableMerger makes the merged tables of one cell file.
type tableMerger struct {
	view    *View // has only the file's blocks
	file    timeRange
	reader  Reader
	own     Reader // of the carrier, as it is stored
	encoder chunk.TableEncoder
	key     []byte
	ids     []ID
	table   []byte
}

// newTableMerger takes a layout of the blocks, the segments and the spans. The caller closes it.
func newTableMerger(l layout, next ID, turns *Turns) *tableMerger {
	state := &viewState{viewFiles: &viewFiles{sharedLayout: &sharedLayout{layout: l}, next: next, turns: turns}, floor: math.MinInt64}
	m := &tableMerger{view: &View{viewState: state}, file: timesOfBlocks(l.blocks)}
	m.renewReader()
	return m
}

// renewReader bounds its memory. A series that needs more is very dense, and gets no merged table.
func (m *tableMerger) renewReader() {
	const mostBytes = 32 << 20
	m.reader, m.own = Reader{}, Reader{}
	account := budget.NewPool("compaction", mostBytes).Open()
	m.reader.ReserveFrom(account)
	m.own.ReserveFrom(account)
}

func (m *tableMerger) close() { _ = m.view.lease.Close() } // a read that failed has said so

// merge returns what a copy's table should carry, given where the copy is even. That is valid until the next call, and often nothing.
func (m *tableMerger) merge(id ID, source pairs.Source, evens []chunk.Even) ([]byte, error) {
	turns, inner := turnsIn(m.view.turns.Of(source.Group), m.file), m.file.inner()
	alwaysLeads := !slices.ContainsFunc(turns, func(turn pairs.Turn) bool { return turn.Order[0] != source.Sender })
	alwaysEven := slices.ContainsFunc(evens, func(e chunk.Even) bool { return e.First <= inner.from && inner.to <= e.Last })
	if source.StandIn || !leadsIn(turns, source.Sender) || alwaysLeads && alwaysEven || inner.isEmpty() || !m.view.spans.alive(id) {
		return nil, nil
	}
	ids, carrier := m.copiesOf(id, source, turns)
	if carrier != id {
		return nil, nil
	}
	kinship, err := Kinship(nil).With(m.view, ids, nil)
	if err != nil {
		return nil, err
	}
	r := &m.reader
	r.Reset(m.view.Joined(kinship), inner.from, inner.to)
	onlyFloats, isOwn := true, alwaysLeads
	r.merger.past.asked = false
	for from := inner.from; from <= inner.to && err == nil && onlyFloats; from += dayMillis {
		if err = r.ReadBetween(id, from, from+dayMillis-1); err == nil {
			r.MinT, r.MaxT = from, min(from+dayMillis-1, inner.to)
			r.decodeFrom(0)
			if m.encoder.Add(r.T, r.V); isOwn {
				isOwn, err = m.hasJust(id, r)
			}
			r.MinT, r.MaxT, onlyFloats = inner.from, inner.to, !r.Histograms
		}
	}
	header := mergedHeader{isOwn: isOwn, file: m.file, stamp: stampOf(turns, m.file)}
	m.table, header.reach = m.encoder.Finish(append(m.table[:0], make([]byte, mergedHeaderSize)...))
	if _, isDamage := errors.AsType[*CorruptError](err); err != nil && !isDamage {
		m.renewReader()
		return nil, m.view.lease.Err()
	}
	// What the rule has asked of the past may be in other files, or may yet be written.
	if header.reach == chunk.NoTable || !onlyFloats || r.merger.past.asked || err != nil {
		return nil, err
	}
	if copy(m.table, mapped.Cast[byte]([]mergedHeader{header})); isOwn {
		return m.table[:mergedHeaderSize], nil
	}
	return m.table, nil
}

// hasJust reports whether a copy has the same samples as a reader has decoded, in that reader's window.
func (m *tableMerger) hasJust(id ID, merged *Reader) (bool, error) {
	m.own.Reset(m.view, merged.MinT, merged.MaxT)
	if err := m.own.Read(id); err != nil {
		return false, err
	}
	m.own.decodeFrom(0)
	return slices.Equal(m.own.T, merged.T) && slices.Equal(mapped.Cast[uint64](m.own.V), mapped.Cast[uint64](merged.V)), nil
}

// copiesOf returns, in order, a leader's copy and those that the other senders of some turns have of its series.
// The carrier of their merged table is the first that leads at some time, and has samples in the file.
func (m *tableMerger) copiesOf(id ID, source pairs.Source, turns pairs.Turns) (ids []ID, carrier ID) {
	m.key, m.ids, carrier = m.view.AppendKey(m.key[:0], id), append(m.ids[:0], id), id
	tried := map[pairs.Sender]bool{source.Sender: true}
	for _, turn := range turns {
		for _, source.Sender = range turn.Order {
			if tried[source.Sender] {
				continue
			}
			tried[source.Sender], m.key = true, index.SetLabel(m.key, pairs.StoredLabel, source.Value())
			other, found := m.view.Lookup(new(index.DigestOf(m.key)))
			if !found {
				continue
			}
			m.ids = append(m.ids, other)
			if leadsIn(turns, source.Sender) && m.view.spans.overlaps(other, m.file.from, m.file.to) {
				carrier = min(carrier, other)
			}
		}
	}
	slices.Sort(m.ids)
	return m.ids, carrier
}

func leadsIn(turns pairs.Turns, sender pairs.Sender) bool {
	return slices.ContainsFunc(turns, func(turn pairs.Turn) bool { return turn.Order[0] == sender })
}

// A fileGroup is one group's part of a cell file.
type fileGroup struct {
	file  timeRange
	group pairs.Group
}

// A validity says when a read may use the merged tables of a fileGroup, if they have the stamp.
type validity struct {
	timeRange
	stamp uint64
}

// validityOf leaves out the times in which other blocks, heads, the pin or retention have a part, or senders that no turn lists.
func (v *View) validityOf(of fileGroup) validity {
	turns := v.turns.Of(of.group)
	i := slices.IndexFunc(v.cells, func(f *cellFile) bool { return timesOfBlocks(f.blocks) == of.file })
	hidesSome := v.pinned && v.shown < v.undo.count.Load() && v.undo.touches(v.shown, allRecords, of.file)
	if i < 0 || len(turns) == 0 || hidesSome {
		return validity{timeRange: timeRange{1, 0}}
	}
	own := timeRange{max(of.file.from, v.floor, turns[0].From), of.file.to}
	leaveOut := func(other timeRange) {
		switch {
		case !other.overlaps(own):
		case other.from-own.from > own.to-other.to:
			own.to = other.from - 1
		default:
			own.from = other.to + 1
		}
	}
	for _, b := range v.blocks {
		if !slices.Contains(v.cells[i].blocks, b) {
			leaveOut(timeRange{b.minT, b.maxT})
		}
	}
	for _, h := range v.heads {
		leaveOut(timeRange{h.minT.Load(), h.maxT.Load()}.clip(of.file))
	}
	return validity{own.inner(), stampOf(turns, of.file)}
}

// eachMergedTable visits the times of a window that the merged tables serve, of those that a leader's tables carry.
// The reader that it gives is the leader's own where the merged series is no different.
func (r *Reader) eachMergedTable(leader *Reader, group pairs.Group, window timeRange, reach chunk.Reach, visit func(timeRange, *Reader) error) error {
	m := r.merger
	for i := range leader.Tables {
		carried := leader.Tables[i].Carried()
		if len(carried) < mergedHeaderSize {
			continue
		}
		header := &mapped.Cast[mergedHeader](carried)[0]
		valid, known := m.validities[fileGroup{header.file, group}]
		if !known {
			valid = r.view.validityOf(fileGroup{header.file, group})
			m.validities[fileGroup{header.file, group}] = valid
		}
		if header.reach < reach || header.stamp != valid.stamp {
			continue
		}
		from := leader
		if !header.isOwn {
			from = &m.tabled
			from.Tables, from.Floor = append(from.Tables[:0], chunk.TableOf(carried[mergedHeaderSize:])), leader.Floor
		}
		isKnown := func(one *relative) bool { return one.Sender != "" && one.Group == group && !one.StandIn }
		for rest := window.clip(valid.timeRange); !rest.isEmpty(); {
			var clear timeRange
			if clear, rest = m.cutAtStrangers(rest, isKnown); clear.isEmpty() {
				continue
			}
			if err := visit(clear, from); err != nil {
				return err
			}
		}
	}
	return nil
}
