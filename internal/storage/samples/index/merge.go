package index

import (
	"bytes"
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// Merge writes one segment of those series of some files, and then of some recent parts, that keep accepts, unless there
// are none, and reports whether it did. It reads segments in place, and builds
// the new one in up to room bytes of memory and then in scratch files, so the heap does not grow with the series.
func Merge(path string, files []*SegmentFile, recent []*Recent, room int, keep func(ID) bool) (written bool, err error) {
	defer func() {
		if cause := recover(); cause != nil { // such as an offset that was misread; nothing but the new file has changed
			written, err = false, fmt.Errorf("a merge of the index panicked: %v\n%s", cause, debug.Stack())
		}
	}()
	var inputs []*tables
	for _, f := range files {
		if err := f.Verify(); err != nil {
			return false, err
		}
		inputs = append(inputs, &f.unverified)
	}
	for _, r := range recent {
		if t := r.sorted(); t != nil {
			inputs = append(inputs, t)
		}
	}
	err = mapped.WithScratch(filepath.Dir(path), func(scratch *mapped.Scratch) error {
		scratch.Allow(room)
		t, err := merge(path, inputs, keep, scratch)
		if written = t != nil; !written {
			return err
		}
		sums, err := mapped.WriteSums(path, SegmentFormat, t.sections()...)
		if err != nil || !scratch.OnDisk() {
			return err
		}
		// A second merge, in other files, would not be misread in the same way. It needs no more memory than the first.
		scratch.Free()
		for _, f := range files {
			if err := f.Verify(); err != nil { // which reads it ahead again
				return err
			}
		}
		if t, err = merge(path, inputs, keep, scratch); t == nil {
			return cmp.Or(err, mapped.ErrMisread)
		}
		if !bytes.Equal(sums, mapped.Sums(path, t.sections()...)) {
			return mapped.ErrMisread
		}
		return nil
	})
	return written, err
}

// A source is an input of a merge. Only its ids, pairs, rows and digests are read.
// If it is a file they are read unverified, and each series is then proven by its digest.
type source struct {
	*tables
	// renumber is first 1 for each pair that a kept series has, and then that
	// pair's number in the new segment.
	renumber []uint32
	next     uint32 // the first pair that is kept and not merged yet
}

// merge returns the tables of a segment at path, or nil if no series is kept.
func merge(path string, inputs []*tables, keep func(ID) bool, scratch *mapped.Scratch) (*tables, error) {
	var sources []*source
	var series, items, pairs, pairBytes int
	var key []byte
	for _, in := range inputs {
		s := &source{tables: in, renumber: mapped.Make[uint32](scratch, in.pairs.len())}
		for row, id := range in.ids {
			if keep(id) {
				series, items = series+1, items+len(in.rows.at(uint32(row)))
				for _, pair := range in.rows.at(uint32(row)) {
					if s.renumber[pair] == 0 {
						s.renumber[pair], pairs, pairBytes = 1, pairs+1, pairBytes+len(in.pairs.at(pair))
					}
				}
			} else if key = in.appendRow(key[:0], uint32(row)); !in.proves(row, id, DigestOf(key)) {
				return nil, mapped.ErrMisread
			}
		}
		sources = append(sources, s)
	}
	if series == 0 {
		return nil, nil
	}
	if max(pairBytes, items) > math.MaxUint32 {
		return nil, errors.New("one shard has over 4 GiB of distinct labels: lower the series limit, or use more shards")
	}
	t := tables{
		salt:    mapped.Salt(path),
		ids:     mapped.Make[ID](scratch, series)[:0],
		pairs:   makeLists[byte](scratch, pairs, pairBytes),
		rows:    makeLists[uint32](scratch, series, items),
		digests: mapped.Make[Digest](scratch, series)[:0],
		byKey:   mapped.Make[uint64](scratch, series*3/2+1),
	}
	t.mergePairs(sources, scratch)
	if !t.mergeRows(sources, keep) || len(t.ids) != series {
		return nil, mapped.ErrMisread
	}
	t.invert(scratch)
	t.findNameRanges(scratch)
	return &t, nil
}

// makeLists returns no lists, with room for so many that have so many items in all.
func makeLists[T any](scratch *mapped.Scratch, n, items int) lists[T] {
	return lists[T]{mapped.Make[uint32](scratch, n+1)[:1], mapped.Make[T](scratch, items)[:0]}
}

// mergePairs fills in pairs and byName, and each source's renumber.
func (t *tables) mergePairs(sources []*source, scratch *mapped.Scratch) {
	var rest byNextPair
	for _, s := range sources {
		if s.skipUnused() {
			rest = append(rest, s)
		}
	}
	for heap.Init(&rest); len(rest) > 0; {
		s, n := rest[0], uint32(t.pairs.len())
		if pair := s.pairs.at(s.next); n == 0 || string(pair) != string(t.pairs.at(n-1)) {
			if t.pairs.add(pair); n == 0 || t.pairName(n) != t.pairName(n-1) {
				t.byName = mapped.Append(scratch, t.byName, n)
			}
		}
		s.renumber[s.next] = uint32(t.pairs.len() - 1)
		if s.next++; s.skipUnused() {
			heap.Fix(&rest, 0)
		} else {
			heap.Pop(&rest)
		}
	}
	t.byName = mapped.Append(scratch, t.byName, uint32(t.pairs.len()))
}

// skipUnused moves next on to a pair that is kept, and reports whether there is one.
func (s *source) skipUnused() bool {
	for int(s.next) < len(s.renumber) && s.renumber[s.next] == 0 {
		s.next++
	}
	return int(s.next) < len(s.renumber)
}

// byNextPair is a heap of sources.
type byNextPair []*source

func (h byNextPair) Len() int      { return len(h) }
func (h byNextPair) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h byNextPair) Less(i, j int) bool {
	return comparePairs(alias(h[i].pairs.at(h[i].next)), alias(h[j].pairs.at(h[j].next))) < 0
}
func (h *byNextPair) Push(s any) { *h = append(*h, s.(*source)) }
func (h *byNextPair) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// mergeRows fills in ids, rows, digests and byKey. It reports whether each series has come through unchanged.
func (t *tables) mergeRows(sources []*source, keep func(ID) bool) bool {
	var keys []byte // of the batch
	var pairs []uint32
	digester, batch := new(Digester), make([]mergedRow, 0, 4*lanes)
	for _, s := range sources {
		for row, id := range s.ids {
			if !keep(id) {
				continue
			}
			pairs = pairs[:0]
			for _, pair := range s.rows.at(uint32(row)) {
				pairs = append(pairs, s.renumber[pair])
			}
			t.rows.add(pairs)
			t.ids = append(t.ids, id)

			batch = append(batch, mergedRow{from: s.tables, row: row, id: id})
			if digest := &batch[len(batch)-1].digest; s.known != nil {
				*digest = s.known[row]
			} else {
				start := len(keys)
				keys = t.appendRow(keys, uint32(len(t.ids)-1))
				digester.Add(keys[start:], digest)
			}
			if len(batch) == cap(batch) || len(keys) > 4*lanes*laneBytes {
				digester.Flush()
				if !t.addDigests(batch) {
					return false
				}
				batch, keys = batch[:0], keys[:0]
			}
		}
	}
	digester.Flush()
	return t.addDigests(batch)
}

// A mergedRow is a series of an input, with the digest of what the new segment has for it.
type mergedRow struct {
	from   *tables
	row    int
	id     ID
	digest Digest
}

// addDigests fills in digests and byKey for the next rows, and reports whether their inputs prove them.
func (t *tables) addDigests(rows []mergedRow) bool {
	var sum uint64
	for i := range rows { // so that these cache misses overlap
		sum += t.byKey[t.home(rows[i].digest.hash())]
	}
	runtime.KeepAlive(sum)
	for _, r := range rows {
		if !r.from.proves(r.row, r.id, r.digest) {
			return false
		}
		t.digests = append(t.digests, t.bind(r.digest, r.id))
		hash := r.digest.hash()
		i := t.home(hash)
		for t.byKey[i] != 0 {
			i = (i + 1) % len(t.byKey)
		}
		t.byKey[i] = hash<<32 | uint64(len(t.digests))
	}
	return true
}

// proves reports whether a row has that id and digest. Tables on the heap have no digests, and need no proof.
func (t *tables) proves(row int, id ID, d Digest) bool {
	return t.digests == nil || t.digests[row] == t.bind(d, id)
}

// invert makes postings from rows, by a counting sort.
func (t *tables) invert(scratch *mapped.Scratch) {
	// Until it is filled, a pair's list is counted two places on, and then starts one place on.
	starts := mapped.Make[uint32](scratch, t.pairs.len()+2)
	for _, pair := range t.rows.items {
		starts[pair+2]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	t.postings = lists[uint32]{starts[:len(starts)-1], mapped.Make[uint32](scratch, len(t.rows.items))}
	for row := range uint32(len(t.ids)) {
		for _, pair := range t.rows.at(row) {
			t.postings.items[starts[pair+1]] = row
			starts[pair+1]++
		}
	}
}

func (t *tables) findNameRanges(scratch *mapped.Scratch) {
	t.nameRanges = mapped.Make[idRange](scratch, len(t.byName)-1)
	for n := range t.nameRanges {
		rows := t.postings.between(t.byName[n], t.byName[n+1])
		t.nameRanges[n] = idRange{t.ids[slices.Min(rows)], t.ids[slices.Max(rows)]}
	}
}
