package samples

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"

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

// A mergedHeader precedes the tableList of such a series.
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

// stampOf stands for the rule, and for a group's turns in some times.
func stampOf(turns pairs.Turns, times timeRange) uint64 {
	text := binary.AppendUvarint(nil, pairs.RuleVersion)
	for _, turn := range turns.During(times.from, times.to) {
		text = binary.AppendUvarint(binary.AppendVarint(text, max(turn.From, times.from)), uint64(len(turn.Order)))
		for _, sender := range turn.Order {
			text = append(binary.AppendUvarint(text, uint64(len(sender))), sender...)
		}
	}
	return xxhash.Sum64(text)
}

// A tableMerger makes the merged tables of one cell file.
type tableMerger struct {
	*copyReader // of the file's blocks
	file        timeRange
	encoder     chunk.TableEncoder
	key         []byte
	ids         []ID
	table       []byte
	list        tableList // after a mergedHeader
}

// merge returns what a copy's table should carry, given where the copy is even. That is valid until the next call, and often nothing.
func (m *tableMerger) merge(id ID, source pairs.Source, evens []chunk.Even) ([]byte, error) {
	turns, inner := m.view.turns.Of(source.Group).During(m.file.from, m.file.to), m.file.inner()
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
	r.merger.past.asked = false
	header := mergedHeader{isOwn: alwaysLeads, file: m.file, stamp: stampOf(turns, m.file), reach: math.MaxUint16}
	m.list = append(m.list[:0], make([]byte, mergedHeaderSize)...)
	for rest := inner.clip(r.view.lifeOf(r.view.kin.place(id, 0))); !rest.isEmpty() && header.reach != chunk.NoTable; {
		end := cutAtTakeovers(rest, turns)
		if err := m.addTable(id, timeRange{rest.from, end}, &header); err != nil {
			return nil, m.forgive(err)
		}
		rest.from = end + 1
	}
	// What the rule has asked of the past may be in other files, or may yet be written.
	if header.reach == chunk.NoTable || len(m.list) == mergedHeaderSize || len(m.list) > mostMergedBytes || r.merger.past.asked {
		return nil, nil
	}
	if copy(m.list, mapped.Cast[byte]([]mergedHeader{header})); header.isOwn {
		return m.list[:mergedHeaderSize], nil
	}
	return m.list, nil
}

// mostMergedBytes leaves room in a cellEntry for the table that carries them.
const mostMergedBytes = 256 << 10

// addTable lists the table of some times of the merged series, and has the header say what also holds for that.
func (m *tableMerger) addTable(id ID, times timeRange, header *mergedHeader) (err error) {
	r, onlyFloats := &m.reader, true
	for from := times.from; from <= times.to && err == nil && onlyFloats; from += dayMillis {
		r.MinT, r.MaxT = from, min(from+dayMillis-1, times.to)
		if err = r.Read(id); err == nil {
			r.decodeFrom(0)
			if m.encoder.Add(r.T, r.V); header.isOwn {
				header.isOwn, err = m.hasJust(id, r)
			}
			onlyFloats = !r.Histograms
		}
	}
	var reach chunk.Reach
	if m.table, reach = m.encoder.Finish(m.table[:0]); !onlyFloats {
		reach = chunk.NoTable
	}
	m.list, header.reach = m.list.with(m.table), min(header.reach, reach)
	return err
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
	for _, b := range v.blocks {
		if !slices.Contains(v.cells[i].blocks, b) {
			own = own.without(timeRange{b.minT, b.maxT})
		}
	}
	for _, h := range v.heads {
		own = own.without(timeRange{h.minT.Load(), h.maxT.Load()}.clip(of.file))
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
			from.Tables, from.Floor = tableList(carried[mergedHeaderSize:]).appendTo(from.Tables[:0]), leader.Floor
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
