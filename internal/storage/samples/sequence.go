package samples

import (
	"math"
	"runtime/debug"
	"time"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// A sequence is floats of one series that came as a chunk, as those of an import do. A head keeps them so, in a twelfth of the memory.
type sequence struct {
	chunk.Chunk
	samples int
}

const (
	sequenceOverhead = 256
	// A flush decodes all that a head has of a series at once. So past this many samples in sequences, they count as if they were decoded.
	cheapSequenceSamples = 1 << 17
)

// AppendSequence is Append for so many floats of one series, in a chunk that it copies. It stores all or none. It stores
// none if the series has any sample between the first and the last, or if Append would refuse any.
func (db *DB) AppendSequence(id ID, c chunk.Chunk, samples int) (stored bool, err error) {
	w := &db.writer
	first, last, alive := w.spans.get(id)
	if !alive || c.MinT < w.floor || uint64(c.MaxT-c.MinT) > math.MaxUint32 {
		return false, nil
	}
	if c.MinT <= last && c.MaxT >= first {
		if c.MinT < w.unread {
			return false, nil
		}
		if has, err := db.hasSample(id, c.MinT, c.MaxT); has || err != nil {
			return false, err
		}
	}
	w.ahead = lookahead{}
	w.undo.noteSequence(id, c.MinT, c.MaxT)
	if err := w.head.addSequence(id, sequence{c, samples}, db.makeRoom); err != nil {
		return false, err
	}
	w.spans.include(id, c.MinT)
	w.spans.include(id, c.MaxT)
	return true, nil
}

func (db *DB) hasSample(id ID, from, through int64) (has bool, err error) {
	view, r := db.View(), &db.writer.reader
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	r.wantsRuns = false
	r.Reset(view, from, through)
	for r.MinT <= through && !has && err == nil { // in slices, since the series may have millions there
		r.MaxT = min(r.sliceEnd(id), through)
		err = r.Read(id)
		r.decodeFrom(0)
		has, r.MinT, r.MaxT = len(r.T) > 0 || r.Histograms, r.MaxT+1, through
	}
	return has, err
}

// noteSequence is note for all the samples that a series is about to have between two times.
func (u *undoList) noteSequence(id ID, from, through int64) {
	if u.entry.index == 0 {
		return
	}
	series := u.pageOf(id)
	u.addRecord(from, u.previous(series, id))
	u.cover(u.pages.Load().of(u.openNumber), through)
	releaseUint32(&u.open.span, uint32(through-from))
	u.join(series, id)
}

// addSequence stores floats between whose times the series has no sample.
func (h *head) addSequence(id ID, added sequence, makeRoom func(bytes int) error) (err error) {
	s := h.slot(id)
	if s == nil {
		if s, err = h.open(id, makeRoom); err != nil {
			return err
		}
	}
	size := spillOverhead + sequenceOverhead + len(added.Data)*9/8
	if sp := h.spills[id]; sp != nil && sp.inSequences > cheapSequenceSamples {
		size += floatBytes * added.samples
	}
	if err := makeRoom(size); err != nil {
		return err
	}
	added.Data = append(make([]byte, 0, len(added.Data)+chunk.Slack), added.Data...)
	h.minT.Store(min(h.minT.Load(), added.MinT))
	h.maxT.Store(max(h.maxT.Load(), added.MaxT))
	h.mu.Lock()
	sp := h.growSpill(id, size)
	sp.sequences, sp.inSequences = append(sp.sequences, added), sp.inSequences+added.samples
	h.mu.Unlock()
	s.state.Or(uint32(hasSpill))
	h.samples, h.inSequences = h.samples+added.samples, h.inSequences+added.samples
	return nil
}

// readSequences adds the samples in r's window to r.
func (sp *spill) readSequences(r *Reader) error {
	for _, s := range sp.sequences {
		if s.MaxT < r.MinT || s.MinT > r.MaxT {
			continue
		}
		r.floatBytes += int64(floatBytes * s.samples)
		if err := r.reserve(0); err != nil {
			return err
		}
		start := len(r.T)
		r.T, r.V = chunk.Decode(s.Data, r.MinT, r.MaxT, r.T, r.V)
		r.noteRun(start)
	}
	return nil
}

// holdsHistory reports whether the head has had many samples in sequences for a while. They are read faster from blocks and their cells.
func (h *head) holdsHistory() bool {
	if h.inSequences < minCutSamples {
		return false
	}
	if h.sequencesSince.IsZero() {
		h.sequencesSince = time.Now()
	}
	return time.Since(h.sequencesSince) >= burstWait/2 // so that the flushes of an import count as one burst
}

// isImport reports whether most of the head's samples have come in sequences.
func (h *head) isImport() bool { return 2*h.inSequences > h.samples }
