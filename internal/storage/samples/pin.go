package samples

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/native"
)

// ErrPinLost says that a pinned view cannot tell which samples came after its pin.
var ErrPinLost = errors.New("it no longer knows which samples are newer than the query")

// Pin has a view that has yet to be read hide the samples of all log entries after index: see DB.BeginEntry.
// A series that those entries have created may still be selected, and has no samples.
//
// If the DB has had to forget which of a series' samples to hide, then reading that series fails with ErrPinLost.
func (v *View) Pin(index uint64) error {
	if index < v.erasedAt && !v.goBack(index) {
		return ErrPinLost
	}
	u := v.undo
	u.mu.Lock()
	defer u.mu.Unlock()
	if index < u.oldest {
		return ErrPinLost
	}
	v.pinned, v.shown, v.turns = true, u.count.Load(), u.turns.Load()
	if i := sort.Search(len(u.entries), func(i int) bool { return u.entries[i].index > index }); i < len(u.entries) {
		v.shown, v.turns = u.entries[i].before, u.entries[i].turns
	}
	return nil
}

// Borrow reports whether reading some series in [mint, maxt] now gives the same samples through both views. If so,
// the caller may use what has been read through the other.
func (v *View) Borrow(other *View, ids []ID, mint, maxt int64) bool {
	if other.lease.Missing() != nil || !v.readsAs(other, ids, mint, maxt) {
		return false
	}
	v.settling.note(other.Settled())
	return true
}

func (v *View) readsAs(other *View, ids []ID, mint, maxt int64) bool {
	if v.sharedLayout != other.sharedLayout || v.floor != other.floor || v.hidden != other.hidden || v.pinned != other.pinned || v.turns != other.turns || v.showing != other.showing {
		return false
	}
	after, through := min(v.shown, other.shown), max(v.shown, other.shown)
	var window timeRange
	window.from, window.to = v.Around(min(mint, native.HintsFrom(mint)), maxt)
	// An earlier sample may decide whether a slow copy shows, and be of a series that neither view has among its kin.
	if after != through && v.Merges() && window.from > math.MinInt64 && v.undo.touches(after, through, timeRange{math.MinInt64, window.from - 1}) {
		return false
	}
	if after == through || !v.undo.touches(after, through, window) {
		return true
	}
	written := func(id ID) bool {
		between, err := v.undo.appendAdded(nil, id, after, through, window)
		return len(between) > 0 || err != nil
	}
	later := v // whose kin has every copy that has a sample at either pin
	if other.shown > v.shown {
		later = other
	}
	return !slices.ContainsFunc(ids, func(id ID) bool { return written(id) || later.anyRelative(id, written) })
}

// allRecords is beyond the number of any record.
const allRecords = 1 << 63

// touches reports whether any record after one number and up to another may have a sample in a window.
func (u *undoList) touches(after, through uint64, window timeRange) bool {
	p := u.pages.Load()
	first := (after + 1) / undoPageRecords
	if first < p.first {
		return true
	}
	for i := first; i <= through/undoPageRecords && i-p.first < uint64(len(p.pages)); i++ {
		if page := p.pages[i-p.first]; window.overlaps(timeRange{page.minT.Load(), page.maxT.Load()}) {
			return true
		}
	}
	return false
}

// record returns nil if it has been dropped.
func (u *undoList) record(n uint64) *undoRecord {
	if page := u.pages.Load().of(n); page != nil {
		if records := page.records.Load(); records != nil {
			return &records[n%undoPageRecords]
		}
	}
	return nil
}

// appendAdded appends the times that overlap a window, of a series' records after one number and up to another.
func (u *undoList) appendAdded(dst []timeRange, id ID, after, through uint64, window timeRange) ([]timeRange, error) {
	var n uint64
	if series := u.series.page(id); series != nil {
		n = series[id%pageIDs].Load()
	}
	for n > after {
		r := u.record(n)
		if r == nil {
			break
		}
		if added := (timeRange{r.from, r.from + int64(r.span.Load())}); n <= through && added.overlaps(window) {
			dst = append(dst, added)
		}
		if r.back == 0 {
			n = 0
		} else {
			n -= uint64(r.back)
		}
	}
	if forgotten := max(n, u.swept.Load()); forgotten > after && u.touches(after, forgotten, window) {
		return dst, ErrPinLost
	}
	return dst, nil
}

// mayHide reports whether anything has been written into the reader's window since its view's pin. If not, no
// series needs a look at the undo list. Like findHidden, it comes after the samples in question have been read.
func (r *Reader) mayHide() bool {
	v := r.view
	if v == nil || !v.pinned {
		return false
	}
	if !r.touched {
		if edits := v.undo.edits.Load(); edits != r.checkedEdits {
			r.checkedEdits, r.touched = edits, v.undo.touches(v.shown, allRecords, r.whole)
		}
	}
	return r.touched
}

// prefetchNewest has the processor fetch the number of each series' newest record, if written will need that.
func (r *Reader) prefetchNewest(ids []ID) {
	if !r.mayHide() {
		return
	}
	lines, series := r.lines[:0], &r.view.undo.series
	for _, id := range ids {
		lines = append(lines, addressOf(series.page(id))+uintptr(id%pageIDs)*unsafe.Sizeof(newestRecords{}[0]))
	}
	prefetchLines(lines)
	r.lines = lines
}

// written returns the places of the only series of a batch for which findHidden may find anything, and has the processor fetch
// their newest records. The list is valid until the next call.
func (r *Reader) written(ids []ID) []int {
	places := r.writtenPlaces[:0]
	if !r.mayHide() {
		return places
	}
	u, shown := r.view.undo, r.view.shown
	for i, id := range ids {
		if series := u.series.page(id); series != nil {
			if n := series[id%pageIDs].Load(); n > shown {
				places = append(places, i)
				prefetchAt(u.record(n))
			}
		}
	}
	if u.swept.Load() > shown { // Any series may have lost such a record.
		places = places[:0]
		for i := range ids {
			places = append(places, i)
		}
	}
	r.writtenPlaces = places
	return places
}

// prefetchAt may be given nil.
func prefetchAt[T any](p *T) { prefetchLines([]uintptr{addressOf(p)}) }

// findHidden sets r.hidden to the times in the window at which a series has got samples since the view's pin.
func (r *Reader) findHidden(id ID) (err error) {
	r.hidden = r.hidden[:0]
	if r.mayHide() {
		r.hidden, err = r.view.undo.appendAdded(r.hidden, id, r.view.shown, allRecords, timeRange{r.MinT, r.MaxT})
	}
	return err
}

// applyPin takes the samples that came after the view's pin out of the series that has just been collected.
func (r *Reader) applyPin(id ID) error {
	if err := r.findHidden(id); err != nil || len(r.hidden) == 0 {
		return err
	}
	// Nothing can be taken out of a table of cells, or out of a run of histograms that was passed over.
	inTables := len(r.Tables) > 0 && slices.ContainsFunc(r.hidden, func(h timeRange) bool { return h.from <= r.Tables[len(r.Tables)-1].MaxT })
	if inTables || r.Histograms && !r.wantsRuns {
		defer func(wanted bool) { r.wantsRuns = wanted }(r.wantsRuns)
		r.wantsRuns = true
		return r.Read(id)
	}
	r.sortHidden()
	r.hideFloats()
	r.hideHistograms()
	return nil
}

func (r *Reader) sortHidden() {
	slices.SortFunc(r.hidden, func(a, b timeRange) int { return cmp.Compare(a.from, b.from) })
}

func (r *Reader) hideFloats() {
	hidden := r.hidden
	if i := slices.IndexFunc(r.Chunks, func(c chunk.Chunk) bool { return c.MaxT >= hidden[0].from }); i >= 0 {
		r.decodeFrom(i)
	}
	kept, _ := slices.BinarySearch(r.T, hidden[0].from)
	for i := kept; i < len(r.T); i++ {
		for len(hidden) > 0 && hidden[0].to < r.T[i] {
			hidden = hidden[1:]
		}
		if len(hidden) == 0 || r.T[i] < hidden[0].from {
			r.T[kept], r.V[kept] = r.T[i], r.V[i]
			kept++
		}
	}
	r.T, r.V = r.T[:kept], r.V[:kept]
}

// hideHistograms leaves the runs in no order.
func (r *Reader) hideHistograms() {
	for i, rest := range r.runs {
		for _, h := range r.hidden {
			if rest.Len() == 0 || h.from > rest.MaxT {
				break
			}
			if h.from > rest.MinT {
				r.addRun(rest.Clip(rest.MinT, h.from-1))
			}
			if h.to >= rest.MaxT {
				rest = native.Run{}
			} else {
				rest = rest.Clip(h.to+1, rest.MaxT)
			}
		}
		r.runs[i] = rest
	}
	r.runs = slices.DeleteFunc(r.runs, func(run native.Run) bool { return run.Len() == 0 })
}

// addShownEnds adds what the heads have of those of a located batch that have got samples since the view's pin, less those samples.
// The later a read runs, the more such series it meets, so they must not cost much more. It takes them out of r.slots, and lists them in r.shown.
func (r *Reader) addShownEnds(ids []ID, written []int, e *chunk.Ends) error {
	r.shown = r.shown[:0]
	for _, i := range written {
		id := ids[i]
		if err := r.findHidden(id); err != nil {
			return err
		}
		if len(r.hidden) == 0 {
			continue
		}
		r.clear()
		for j, h := range r.slotHeads {
			if err := h.read(id, r); err != nil {
				return err
			}
			r.slots[j*len(ids)+i] = nil
		}
		if err := r.findHidden(id); err != nil { // More may have come meanwhile.
			return err
		}
		r.sortHidden()
		if r.shown = append(r.shown, i); len(r.runs) > 0 || !e.Precedes(i, r.hidden[0].from) {
			e.Skip(i)
			continue
		}
		r.sortFloats()
		r.hideFloats()
		e.AddSamples(i, r.T, r.V)
	}
	return nil
}

// skipHidden leaves to Read any others of the batch that have got such samples by now.
func (r *Reader) skipHidden(ids []ID, e *chunk.Ends) error {
	for _, i := range r.written(ids) {
		if _, shown := slices.BinarySearch(r.shown, i); shown {
			continue
		}
		if err := r.findHidden(ids[i]); err != nil {
			return err
		}
		if len(r.hidden) > 0 {
			e.Skip(i)
		}
	}
	return nil
}
