package broadcast

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// blockRows is how many signatures follow one another before the next is written in full.
const blockRows = 16

// A BuildSide is immutable. Its bytes are not checked when they arrive, since a store
// may read few of them: whatever is malformed matches nothing.
type BuildSide struct {
	// entries are in the order of their signatures. Each has how many bytes its signature shares with the one
	// before, the rest of them, and where its payload is. Entries with one signature are in one block.
	entries []byte
	// blocks are where each block starts in entries, with an entry that shares nothing: little-endian uint32s.
	blocks []byte
	// payloads are the included labels and the runs of the rows, once for all rows that agree on both.
	payloads []byte
}

// A record is a row as AppendRow wrote it.
type record struct {
	head               [2]uint64 // the start of the signature, which decides most comparisons
	signature, payload []byte
}

func newRecord(signature, payload []byte) record {
	var head [16]byte
	copy(head[:], signature)
	return record{[2]uint64{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:])}, signature, payload}
}

func (r *record) compare(other *record) int {
	for i, h := range r.head {
		if h != other.head[i] {
			return cmp.Compare(h, other.head[i])
		}
	}
	return cmp.Or(bytes.Compare(r.signature, other.signature), bytes.Compare(r.payload, other.payload))
}

// ScratchBytes is what New takes for each row while it runs.
const ScratchBytes = 96

// New files the rows that AppendRow wrote, which must be under 2 GiB together.
// The same rows make the same bytes, in whatever order they come.
func New(pieces ...[]byte) *BuildSide {
	records := make([]record, 0, len(pieces))
	for _, piece := range pieces {
		for len(piece) > 0 {
			signature, rest := cut(piece)
			payload := firstPayload(rest)
			records, piece = append(records, newRecord(signature, payload)), rest[len(payload):]
		}
	}
	sorted := make([]*record, len(records))
	for i := range records {
		sorted[i] = &records[i]
	}
	slices.SortFunc(sorted, (*record).compare)
	var w writer
	for _, r := range sorted {
		w.add(r.signature, r.payload)
	}
	return w.side()
}

// A writer makes a build side of rows that come in order.
type writer struct {
	BuildSide
	last    []byte            // signature
	written int               // distinct signatures
	places  map[uint64]uint32 // of payloads, by their hash
}

func (w *writer) add(signature, payload []byte) {
	shared := sharedPrefix(w.last, signature)
	if len(w.entries) == 0 || !bytes.Equal(w.last, signature) {
		if w.written%blockRows == 0 {
			w.blocks, shared = binary.LittleEndian.AppendUint32(w.blocks, uint32(len(w.entries))), 0
		}
		w.written++
	}
	e := wire.Encoder{B: w.entries}
	e.Int(shared)
	e.Bytes(signature[shared:])
	e.Uvarint(uint64(w.place(payload)))
	w.entries, w.last = e.B, append(w.last[:0], signature...)
}

func (w *writer) place(payload []byte) uint32 {
	hash := xxhash.Sum64(payload)
	if at, ok := w.places[hash]; ok && bytes.HasPrefix(w.payloads[at:], payload) {
		return at
	}
	if w.places == nil {
		w.places = map[uint64]uint32{}
	}
	at := uint32(len(w.payloads))
	w.places[hash], w.payloads = at, append(w.payloads, payload...)
	return at
}

// side returns what was added, without the writer's map.
func (w *writer) side() *BuildSide { return new(w.BuildSide) }

func sharedPrefix(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// number is wire.Decoder.Uvarint without the cost of a Decoder.
func number(b []byte) (v uint64, rest []byte) {
	if len(b) > 0 && b[0] < 0x80 {
		return uint64(b[0]), b[1:]
	}
	if v, n := binary.Uvarint(b); n > 0 {
		return v, b[n:]
	}
	return 0, nil
}

// cut is the same for wire.Decoder.Bytes.
func cut(b []byte) (field, rest []byte) {
	length, rest := number(b)
	if length > uint64(len(rest)) {
		return nil, nil
	}
	return rest[:length], rest[length:]
}

func firstPayload(b []byte) []byte {
	_, rest := cut(b)
	_, rest = cut(rest)
	return b[:len(b)-len(rest)]
}

// cutEntry leaves where the payload is as a varint, since a search passes over most entries.
func cutEntry(b []byte) (shared uint64, suffix, payload, rest []byte) {
	if len(b) > 2 && b[0]|b[1] < 0x80 && int(b[1]) < len(b)-2 {
		shared, suffix, payload = uint64(b[0]), b[2:2+b[1]], b[2+b[1]:]
	} else {
		shared, rest = number(b)
		suffix, payload = cut(rest)
	}
	for i, c := range payload {
		if c < 0x80 {
			return shared, suffix, payload, payload[i+1:]
		}
	}
	return shared, suffix, nil, nil
}

func placeOf(payload []byte) uint64 {
	place, _ := number(payload)
	return place
}

func (s *BuildSide) row(payload uint64) Row {
	included, rest := cut(s.payloads[min(payload, uint64(len(s.payloads))):])
	runs, _ := cut(rest)
	return Row{uint32(payload), included, runs}
}

// from returns the entries from the start of a block on.
func (s *BuildSide) from(block int) []byte {
	if 4*block+4 > len(s.blocks) {
		return nil
	}
	return s.entries[min(int(binary.LittleEndian.Uint32(s.blocks[4*block:])), len(s.entries)):]
}

// Match yields the rows that have a signature.
func (s *BuildSide) Match(signature []byte) iter.Seq[Row] {
	return func(yield func(Row) bool) { s.match(signature, yield) }
}

func (s *BuildSide) match(signature []byte, yield func(Row) bool) {
	next := sort.Search(len(s.blocks)/4, func(block int) bool {
		_, first, _, _ := cutEntry(s.from(block))
		return bytes.Compare(first, signature) > 0
	})
	if next == 0 {
		return
	}
	// No entry is spelled out. It is enough to know how many bytes of the signature the last one had.
	b, end := s.from(next-1), len(s.from(next))
	for matched := 0; len(b) > end; {
		shared, suffix, payload, rest := cutEntry(b)
		if b = rest; shared > uint64(matched) { // it differs where the last one did
			continue
		}
		if shared < uint64(matched) { // it is greater where the last one was equal
			return
		}
		more := sharedPrefix(suffix, signature[matched:])
		if matched += more; more == len(suffix) && matched == len(signature) {
			if !yield(s.row(placeOf(payload))) {
				return
			}
		} else if more < len(suffix) && (matched == len(signature) || suffix[more] > signature[matched]) {
			return
		}
	}
}

// all yields each row's signature, which is valid until the next, and where its payload is.
// It is for a side that New has made.
func (s *BuildSide) all(yield func([]byte, uint64) bool) {
	var signature []byte
	for b := s.entries; len(b) > 0; {
		shared, suffix, payload, rest := cutEntry(b)
		if signature, b = append(signature[:shared], suffix...), rest; !yield(signature, placeOf(payload)) {
			return
		}
	}
}

// Narrow returns a build side of the rows whose signatures have these hashes.
func (s *BuildSide) Narrow(hashes []uint32) *BuildSide {
	wanted := make(map[uint32]bool, len(hashes))
	for _, h := range hashes {
		wanted[h] = true
	}
	var w writer
	for signature, payload := range s.all {
		if wanted[Hash(signature)] {
			w.add(signature, firstPayload(s.payloads[payload:]))
		}
	}
	return w.side()
}

// Conflicts reports at which of n steps two rows with one signature both have a
// sample. It returns nil if there is no such step.
func (s *BuildSide) Conflicts(n int) []bool {
	var conflicts []bool
	var last []byte
	var rows []Row // that have the last signature
	taken := make([]bool, n)
	for signature, payload := range s.all {
		if !bytes.Equal(signature, last) {
			conflicts = overlap(rows, taken, conflicts)
			rows, last = rows[:0], append(last[:0], signature...)
		}
		rows = append(rows, s.row(payload))
	}
	return overlap(rows, taken, conflicts)
}

func overlap(rows []Row, taken, conflicts []bool) []bool {
	if len(rows) < 2 {
		return conflicts
	}
	clear(taken)
	for _, row := range rows {
		for run := range row.Runs(len(taken)) {
			for i := run.From; i < run.To; i++ {
				if taken[i] {
					if conflicts == nil {
						conflicts = make([]bool, len(taken))
					}
					conflicts[i] = true
				}
				taken[i] = true
			}
		}
	}
	return conflicts
}

// Size returns the bytes that s holds.
func (s *BuildSide) Size() int64 { return int64(len(s.entries) + len(s.blocks) + len(s.payloads)) }
