package samples

import (
	"cmp"
	"runtime/debug"
	"slices"
	"sort"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/native"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A Reader finds one series after another in a window of a View, without
// decoding chunks, and in memory that it reuses. The zero value is ready for Reset. Its fields
// are valid until the next Read, and no longer than the View.
type Reader struct {
	// Series has the floats. Each of its Chunks overlaps the window, may reach outside it, and
	// is a verified copy that the next Read overwrites. Its T and V are all inside the window. Only ReadCells gives it Tables.
	chunk.Series
	// Histograms reports that the window also holds native histograms, which ReadHistograms returns.
	Histograms bool
	// MinT and MaxT are the window, less what has expired.
	MinT, MaxT int64
	// Evaluates, which Reset leaves as it is, says that a stale marker which ends nothing makes no difference to the caller.
	Evaluates bool

	view      *View // nil in a flush or a compaction, which read only some sources
	cursors   []cursor
	windows   []*mapped.Window // beside cursors, and perhaps more
	turn      uint64           // see mapped.Window
	heads     []*head
	runs      []native.Run  // of histograms: inside the window, and in order
	localOnly bool          // it passes over stubs
	wantsRuns bool          // or runs may lack those of blocks, which ReadHistograms would copy a second time
	series    native.Series // of runs, where it is needed
	wider     *Reader       // for ReadHistograms
	decodedT  []int64       // likewise, and for decodeFrom
	decodedV  []float64
	unsorted  bool // T is several runs that interleave

	merges bool    // the view is Joined
	fills  bool    // the view shows copies as they were sent, and they may have been thinned: see holes.go
	merger *merger // made on demand

	readsTerms  bool         // of a copy, it needs only the times in which that leads: see byTerms
	cells       []cellCursor // made on demand
	hasCells    bool
	cellsWithin timeRange // see addCellCursors
	tableCopies []byte

	// These are for a pinned view.
	whole         timeRange   // the window, which ReadThrough does not narrow
	touched       bool        // something may have been written into it since the pin
	checkedEdits  uint64      // undoList.edits when that was last checked
	hidden        []timeRange // see findHidden
	shown         []int       // see addShownEnds
	writtenPlaces []int       // see written

	// These are scratch space for a batch of series.
	ahead     mapped.ReadAhead
	blocks    []*cursor
	firsts    []int32 // each series' first entry in one of blocks, then in the next
	places    []place
	slotHeads []*head
	slots     []*slot   // likewise
	numbers   []int32   // of one head's slots
	lines     []uintptr // of their columns
	located   int       // series, in this view
	scattered bool      // they are too far apart to follow

	prefetched      []ID // the batch whose first entries firsts has, for each of blocks
	prefetchedRead  int  // how many of it have been read since
	prefetchedReach chunk.Reach
	soles           []sole         // beside firsts
	tables          []locatedTable // of the located batch, file by file
	firstTables     []int32        // for each series of that, and one more: see locatedTable.next
	untabled        []untabledSeries

	account                    *budget.Account
	floatBytes, histogramBytes int64 // bound the series' samples, once they are unpacked
	copyBytes                  int64 // see CopyBytes
	reserved                   int64 // the most that any series has needed
	refusal                    error // of the last Reset, which has then left out some blocks
}

// ordinaryBytes is more than a series has that is scraped every 15 s for a month.
// Kernels decode little of such a series, so it is not reserved for.
const ordinaryBytes = 4 << 20

// ReserveFrom comes before Reset. It makes r reserve its CopyBytes, and the memory for decoding any series
// that is larger than ordinary: one with dense samples or wide histograms. The caller gives it back.
func (r *Reader) ReserveFrom(account *budget.Account) {
	if r.account, r.reserved = account, 0; r.wider != nil {
		r.wider.ReserveFrom(account)
	}
	if m := r.merger; m != nil {
		m.any.ReserveFrom(account)
		m.leader.ReserveFrom(account)
		m.past.reader.ReserveFrom(account)
	}
}

// MostFloats bounds the floats of Series.
func (r *Reader) MostFloats() int { return int(r.floatBytes/floatBytes) + len(r.T) }

// CopyBytes returns the memory of r's cursors, and of what those have copied from their blocks.
func (r *Reader) CopyBytes() int {
	if r == nil {
		return 0
	}
	size := int(r.copyBytes) + r.wider.CopyBytes()
	if m := r.merger; m != nil {
		size += int(m.reservedBytes()) + m.any.CopyBytes() + m.leader.CopyBytes() + m.past.reader.CopyBytes()
	}
	return size
}

// reserve comes before the series' samples are unpacked, or so many more bytes are copied.
func (r *Reader) reserve(more int) error {
	const floatCopies = 3 // in a list that grows, or in a kernel's columns
	need := r.copyBytes + int64(more)
	if r.merges || r.fills {
		need += r.merger.reservedBytes()
	}
	if r.floatBytes+r.histogramBytes > ordinaryBytes {
		need += floatCopies*r.floatBytes + r.histogramBytes
	}
	if need <= r.reserved {
		return nil
	}
	err := r.account.Reserve(need - r.reserved)
	if err == nil {
		r.reserved = need
	}
	return err
}

// A cursor remembers where in a block the last series was.
type cursor struct {
	leasedBlock
	finger   finger
	place    int // among the reader's
	entry    int
	followed int            // how many series of the located batch were found by Reader.follow
	cells    int            // which of the reader's stands for the block, or -1
	window   *mapped.Window // holds what the Reader has copied from the block
}

func (r *Reader) addCursor(b *leasedBlock) {
	const cursorBytes = 2 * int64(unsafe.Sizeof(cursor{})) // in a list that grows, and with its window
	if len(r.windows) == len(r.cursors) {
		r.windows, r.copyBytes = append(r.windows, new(mapped.Window)), r.copyBytes+cursorBytes
	}
	r.cursors = append(r.cursors, cursor{leasedBlock: *b, place: len(r.cursors), cells: -1, window: r.windows[len(r.cursors)]})
}

// verified returns a copy of some of a block's data, which is valid for this turn.
func (r *Reader) verified(b *cursor, data []byte) ([]byte, error) {
	if err := r.reserve(len(data)); err != nil {
		return nil, err
	}
	w := b.window
	before := w.Size()
	data = w.Copy(b.use, data, r.turn)
	r.copyBytes += int64(w.Size() - before)
	return data, nil
}

// first returns a series' first entry, or -1. In the scan of a metric that is just
// after the last series', and is found without a look at the directory.
func (c *cursor) first(id ID) int {
	const nearby = 8
	if c.ids.At(c.entry) == id { // a merge asks twice
		return c.entry
	}
	at, end := c.entry+1, min(c.entry+nearby, c.ids.Len())
	for at < end && c.ids.At(at) < id {
		at++
	}
	if at >= end || c.ids.At(at) != id || c.ids.At(at-1) == id {
		if at = c.find(id, &c.finger); at < 0 {
			return -1
		}
	}
	c.entry = at
	return at
}

// Reset aims the reader at [mint, maxt] of a view. If its account refuses that, every read fails.
func (r *Reader) Reset(v *View, mint, maxt int64) {
	mint = max(mint, v.floor)
	r.reset(nil, v.heads, mint, maxt)
	for b := range v.blocksIn(mint, maxt) {
		if r.localOnly && b.IsStub() {
			continue
		}
		r.addCursor(b)
		if r.refusal = r.reserve(0); r.refusal != nil {
			break
		}
	}
	r.view, r.Floor, r.located, r.scattered = v, v.floor, 0, false
	r.whole, r.touched, r.checkedEdits = timeRange{mint, maxt}, false, 0
	if r.merges, r.fills = len(v.kin.ids) > 0, v.showing == asSent && mint <= v.turns.Horizon && v.turns.Horizon != 0; r.merges || r.fills {
		r.aimMerger(v)
	}
}

func (r *Reader) reset(blocks []*leasedBlock, heads []*head, mint, maxt int64) {
	r.view, r.cursors, r.heads, r.MinT, r.MaxT = nil, r.cursors[:0], heads, mint, maxt
	r.prefetched, r.refusal, r.hasCells, r.merges, r.fills = r.prefetched[:0], nil, false, false, false
	r.clear()
	for _, b := range blocks {
		if b.overlaps(mint, maxt) {
			r.addCursor(b)
		}
	}
}

// Read finds a series. It is fastest when ids ascend from call to call. Its
// errors are a *CorruptError, or the refusal of its account.
func (r *Reader) Read(id ID) error { return r.read(id, chunk.NoTable) }

func (r *Reader) read(id ID, reach chunk.Reach) (err error) {
	defer r.view.Catch(debug.SetPanicOnFault(true), &err)
	if r.refusal != nil {
		return r.refusal
	}
	if r.clear(); r.merges && r.isMerged(id) {
		return r.readMerged(false)
	}
	if r.fills && r.mayHaveHoles(id) {
		return r.readFilled(id)
	}
	if err := r.readFiles(id, reach); err != nil {
		return err
	}
	for _, h := range r.heads {
		if !h.overlaps(r.MinT, r.MaxT) {
			continue
		}
		if err := h.read(id, r); err != nil {
			return err
		}
	}
	if r.unsorted || r.overlap() < len(r.Chunks) {
		r.untangle()
	}
	if err := r.applyPin(id); err != nil {
		return err
	}
	if len(r.runs) > 0 {
		return r.sortRuns()
	}
	return nil
}

// readFiles is the part of read that is about blocks and cell files.
func (r *Reader) readFiles(id ID, reach chunk.Reach) (err error) {
	switch nth := r.prefetchedRead; {
	case nth < len(r.prefetched) && r.prefetched[nth] == id && r.prefetchedReach == reach:
	case reach != chunk.NoTable:
		r.prefetch([]ID{id}, reach)
	default:
		for i := 0; i < len(r.cursors) && err == nil; i++ {
			if c := &r.cursors[i]; c.overlaps(r.MinT, r.MaxT) {
				err = r.readBlock(c, c.first(id))
			}
		}
		return err
	}
	nth := r.prefetchedRead
	r.prefetchedRead++
	if reach != chunk.NoTable {
		err = r.readTables(nth)
	}
	for i := 0; i < len(r.blocks) && err == nil; i++ {
		at := i*len(r.prefetched) + nth
		if b, s := r.blocks[i], &r.soles[at]; s.end > 0 {
			err = r.readData(b, s.entry, s.start)
		} else if first := r.firsts[at]; first >= 0 {
			err = r.readBlock(b, int(first))
		}
		if nth+1 < len(r.prefetched) && r.soles[at+1].apart {
			r.blocks[i].prefetchSole(&r.soles[at+1])
		}
	}
	return err
}

// clear forgets the last series.
func (r *Reader) clear() {
	r.Tables, r.Chunks, r.T, r.V, r.runs = r.Tables[:0], r.Chunks[:0], r.T[:0], r.V[:0], r.runs[:0]
	r.Histograms, r.unsorted, r.floatBytes, r.histogramBytes = false, false, 0, 0
	r.turn++
}

// readBlock takes a series' first entry, or -1.
func (r *Reader) readBlock(b *cursor, first int) error {
	if r.wantsRuns && first >= 0 {
		if err := r.verifyAtOnce(b, first); err != nil {
			return err
		}
	}
	for at := first; at >= 0; at = b.nextEntry(at) {
		if at == first+manyEntries {
			return r.searchBlock(b, at)
		}
		if err := r.readEntry(b, at); err != nil {
			return err
		}
	}
	return nil
}

// verifyAtOnce copies a series' first stretch of entries in the window, so that the block's window has those when they are read.
// Runs of histograms are short. If they were copied one by one, each would repeat a part of the last, and the window would grow many times.
func (r *Reader) verifyAtOnce(b *cursor, first int) error {
	from, through := -1, -1
	for at := first; at >= 0 && at < first+manyEntries; at = b.nextEntry(at) {
		if mint, maxt := b.entries.At(at).times(b.day); mint <= r.MaxT && r.MinT <= maxt {
			if through = at; from < 0 {
				from = at
			}
		} else if from >= 0 {
			break
		}
	}
	if from == through || b.use.Lacks(b.unchecked(from, through), false) {
		return nil
	}
	_, err := r.verified(b, b.unchecked(from, through))
	return err
}

// searchBlock is readBlock for the rest of a series' entries, if it has many. Each sample that is
// written into a gap is looked for, and to walk through them all each time would take quadratic time.
func (r *Reader) searchBlock(b *cursor, from int) error {
	for _, end := range b.stretchesFrom(from) {
		at := from + sort.Search(end-from, func(i int) bool { _, maxt := b.entries.At(from + i).times(b.day); return maxt >= r.MinT })
		for ; at < end; at++ {
			if mint, _ := b.entries.At(at).times(b.day); mint > r.MaxT {
				break
			}
			if err := r.readEntry(b, at); err != nil {
				return err
			}
		}
		from = end
	}
	return nil
}

func (r *Reader) readEntry(b *cursor, at int) error {
	start := b.startOf(at)
	return r.readData(b, b.entries.At(at), start)
}

// readData takes an entry, and where its data starts.
func (r *Reader) readData(b *cursor, e entry, start uint64) error {
	mint, maxt := e.times(b.day)
	if maxt < r.MinT || r.MaxT < mint {
		return nil
	}
	if e.maxT&histogramRun != 0 && !r.wantsRuns && (r.inside(mint) || r.inside(maxt)) {
		r.Histograms = true
		return nil
	}
	if b.use.Lacks(b.data[start:e.end], false) {
		return nil
	}
	if e.maxT&histogramRun == 0 {
		r.floatBytes += e.decodedBytes()
	}
	data, err := r.verified(b, b.data[start:e.end])
	if err != nil {
		return err
	}
	if e.maxT&histogramRun != 0 {
		r.addRun(native.NewRun(data, mint, maxt))
	} else {
		r.Chunks = append(r.Chunks, chunk.Chunk{})
		c := &r.Chunks[len(r.Chunks)-1] // set in place: a copy would wait for these stores
		c.MinT, c.MaxT, c.Data = mint, maxt, data
	}
	return nil
}

// endsInside reports whether a chunk or a run of a series begins or ends in the window. It reads no samples.
func (r *Reader) endsInside(id ID) bool {
	for i := range r.cursors {
		c := &r.cursors[i]
		for at := c.first(id); at >= 0; at = c.nextEntry(at) {
			if first, last := c.entries.At(at).times(c.day); r.inside(first) || r.inside(last) {
				return true
			}
		}
	}
	return false
}

func (r *Reader) inside(t int64) bool { return r.MinT <= t && t <= r.MaxT }

// noteRun is told that T[start:] is in order, and notes whether all of T still is.
func (r *Reader) noteRun(start int) {
	if 0 < start && start < len(r.T) && r.T[start-1] > r.T[start] {
		r.unsorted = true
	}
}

// overlap returns the first chunk that does not end before all that follows it
// begins, or len(r.Chunks). T must be sorted.
func (r *Reader) overlap() int {
	for i, c := range r.Chunks {
		if i+1 < len(r.Chunks) && c.MaxT >= r.Chunks[i+1].MinT || len(r.T) > 0 && c.MaxT >= r.T[0] {
			return i
		}
	}
	return len(r.Chunks)
}

// untangle puts a series in order after samples arrived out of it. Compaction
// makes this rare.
func (r *Reader) untangle() {
	slices.SortFunc(r.Chunks, func(a, b chunk.Chunk) int { return cmp.Compare(a.MinT, b.MinT) })
	r.sortFloats()
	r.decodeFrom(r.overlap())
}

// decodeFrom moves the samples of Chunks[i:] into T and V.
func (r *Reader) decodeFrom(i int) {
	if i == len(r.Chunks) {
		r.sortFloats()
		return
	}
	// What T has is nearly always later, so it is put back last, and nothing needs sorting.
	r.decodedT, r.decodedV = append(r.decodedT[:0], r.T...), append(r.decodedV[:0], r.V...)
	r.T, r.V = r.T[:0], r.V[:0]
	for _, c := range r.Chunks[i:] {
		start := len(r.T)
		r.T, r.V = chunk.Decode(c.Data, r.MinT, r.MaxT, r.T, r.V)
		r.noteRun(start)
	}
	start := len(r.T)
	r.T, r.V = append(r.T, r.decodedT...), append(r.V, r.decodedV...)
	r.noteRun(start)
	r.Chunks = r.Chunks[:i]
	r.sortFloats()
}

func (r *Reader) sortFloats() {
	if r.unsorted {
		sort.Sort((*byTime)(r))
		r.unsorted = false
	}
}

type byTime Reader

func (r *byTime) Len() int           { return len(r.T) }
func (r *byTime) Less(i, j int) bool { return r.T[i] < r.T[j] }
func (r *byTime) Swap(i, j int) {
	r.T[i], r.T[j] = r.T[j], r.T[i]
	r.V[i], r.V[j] = r.V[j], r.V[i]
}
