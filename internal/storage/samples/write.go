package samples

import (
	"errors"
	"iter"
	"math"
	"runtime/debug"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	promvalue "github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/storage/native"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

var (
	// ErrOutOfIDs refuses a new series in a shard that has had 2^32 of them.
	ErrOutOfIDs = errors.New("the shard has given out all its series ids")
	// ErrBadKey refuses bytes that AppendKey did not make, or that hold an empty label.
	ErrBadKey = errors.New("malformed series key")
)

// AppendKey appends the bytes that identify a series.
func AppendKey(dst []byte, ls labels.Labels) []byte { return index.AppendKey(dst, ls) }

// AppendLabel builds a key one label at a time, in the order of their names.
func AppendLabel[Text string | []byte](dst []byte, name, value Text) []byte {
	return index.AppendLabel(dst, name, value)
}

// A Digest stands for a key, and is what a series is looked up by.
type Digest = index.Digest

// DigestOf returns the digest of a key.
func DigestOf(key []byte) Digest { return index.DigestOf(key) }

// A Digester is DigestOf for many keys.
type Digester = index.Digester

// ValidKey reports whether Create would accept key.
func ValidKey(key []byte) bool { return index.ValidKey(key) }

// KeyLabels is the inverse of AppendKey.
func KeyLabels(key []byte) labels.Labels { return index.KeyLabels(key) }

// SetLabel gives a key a label, in place if it has room.
func SetLabel(key []byte, name, value string) []byte { return index.SetLabel(key, name, value) }

// KeyValue returns one label of a key, or "". The result shares the key's memory.
func KeyValue(key []byte, name string) string { return index.KeyValue(key, name) }

// KeyPairs yields the name and the value of each label of a key. They share the key's memory.
func KeyPairs(key []byte) iter.Seq2[string, string] { return index.KeyPairs(key) }

// An Outcome is what became of a sample.
type Outcome uint8

const (
	Stored    Outcome = iota
	Duplicate         // the same bits are already there
	Conflict          // another value is there, and stays
	Expired           // it is older than retention
	Unknown           // there is no such series, or it has been forgotten
	Unread            // only a read of cold days could tell, so it is not stored: see LeaveUnread
)

// writer is what only the writer touches.
type writer struct {
	spans      *spans
	head       *head
	undo       *undoList
	overdrawn  bool  // the head has taken memory that was not there
	floor      int64 // earlier samples are hidden
	deleted    int64 // earlier samples are gone, or go with the next flush; at most floor
	unread     int64 // see LeaveUnread
	forgotten  int64 // series, since the epoch began
	expired    bool  // something on disk has been deleted since the last cut
	forgot     bool  // Forget has been called since the last cut
	cramped    bool  // HeadBytes has been too few for the series, and the log says so
	cutHorizon int64 // Turns.Horizon at the last cut
	reader     Reader
	ahead      lookahead
	comparer   native.Comparer
	fetching   fetching
}

// A value is a float, or a histogram if that is not nil.
type value struct {
	float     float64
	histogram *histogram.FloatHistogram
}

// histogramValue makes the stale float of a stale histogram, which means the same to the engine.
func histogramValue(h *histogram.FloatHistogram) value {
	if promvalue.IsStaleNaN(h.Sum) {
		return value{float: h.Sum}
	}
	return value{histogram: h}
}

// Lookup finds a series by the digest of its key.
func (db *DB) Lookup(d *Digest) (id ID, known bool, err error) {
	v := db.View()
	defer v.Close()
	defer v.Catch(debug.SetPanicOnFault(true), &err)
	id, known = v.Lookup(d)
	return id, known, nil
}

// LookupFrom is the writer's Lookup, for a series that is known to have no id below some other.
func (db *DB) LookupFrom(d *Digest, from ID) (id ID, known bool) {
	l, _ := db.acquire()
	defer l.release()
	return index.Lookup(l.segmentsFrom(from), l.recent, d, l.spans.alive)
}

// PrefetchFrom makes the coming calls of LookupFrom cheaper.
func (db *DB) PrefetchFrom(digests []*Digest, from ID) {
	l, _ := db.acquire()
	defer l.release()
	l.prefetchDigests(digests, from)
}

// Create returns the id of the series with that key, making it if need be. Like
// Append it may wait for memory that views hold, so its caller holds none.
func (db *DB) Create(key []byte) (ID, error) {
	digest := DigestOf(key)
	id, known, err := db.Lookup(&digest)
	if known || err != nil {
		return id, err
	}
	return db.CreateNew(key, digest)
}

// CreateNew is Create for a key whose digest Lookup has just failed to find.
func (db *DB) CreateNew(key []byte, digest Digest) (ID, error) {
	if !index.ValidKey(key) {
		return 0, ErrBadKey
	}
	if db.writer.spans.next.Load() == math.MaxUint32 {
		return 0, ErrOutOfIDs
	}
	// What a series takes depends on which of its labels are new. So the memory of each is reserved as the next comes.
	w := &db.writer
	size := w.head.recent.Bytes() - int(w.head.keyBytes)
	if err := db.makeRoom(size); err != nil {
		return 0, err
	}
	w.head.keyBytes += int64(size)
	id := w.head.recent.Add(key, digest)
	w.spans.create(id)
	return id, nil
}

// Append stores a sample, in any time order. An error means that the outcome
// cannot be known, and the replica can no longer follow the others.
func (db *DB) Append(id ID, t int64, v float64) (Outcome, error) {
	return db.append(id, t, value{float: v})
}

// AppendHistogram is Append for a valid native histogram, which it copies.
func (db *DB) AppendHistogram(id ID, t int64, h *histogram.FloatHistogram) (Outcome, error) {
	return db.append(id, t, histogramValue(h))
}

// RecentTimes returns the times of a series' last n floats up to t, in order, as far as they arrived since the last cut,
// and not in a sequence.
func (db *DB) RecentTimes(id ID, t int64, n int) []int64 {
	h := db.writer.head
	times, _ := h.decode(h.slot(id), math.MinInt64, t, nil, nil)
	if sp := h.spills[id]; sp != nil {
		enough := len(times) + n
		for at := range sp.floats.backFrom(t) {
			if times = append(times, at); len(times) >= enough {
				break
			}
		}
		slices.Sort(times)
	}
	return times[max(0, len(times)-n):]
}

// Check returns what Append would, and stores nothing.
func (db *DB) Check(id ID, t int64, v float64) (Outcome, error) {
	return db.check(id, t, value{float: v})
}

// CheckHistogram returns what AppendHistogram would, and stores nothing.
func (db *DB) CheckHistogram(id ID, t int64, h *histogram.FloatHistogram) (Outcome, error) {
	return db.check(id, t, histogramValue(h))
}

func (db *DB) append(id ID, t int64, v value) (Outcome, error) {
	first, last, alive := db.writer.spans.get(id)
	if isNewest := alive && t > last && t >= db.writer.floor; !isNewest {
		if outcome, err := db.check(id, t, v); outcome != Stored || err != nil {
			return outcome, err
		}
	}
	db.writer.undo.note(id, t, first, last)
	if err := db.writer.head.add(id, t, v, db.makeRoom); err != nil {
		return Unknown, err
	}
	db.writer.spans.include(id, t)
	return Stored, nil
}

func (db *DB) check(id ID, t int64, v value) (Outcome, error) {
	first, last, alive := db.writer.spans.get(id)
	switch {
	case t < db.writer.floor:
		return Expired, nil
	case !alive:
		return Unknown, nil
	case t > last || t < first:
		return Stored, nil
	case t < db.writer.unread:
		return Unread, nil
	}
	return db.compareAhead(id, t, last, v)
}

// compare reads what a series has at t. Only resends and gap fillers get here.
func (db *DB) compare(id ID, t int64, v value) (Outcome, error) {
	view := db.View()
	defer view.Close()
	return db.writer.reader.compare(view, &db.writer.comparer, id, t, v)
}

func (r *Reader) compare(view *View, comparer *native.Comparer, id ID, t int64, v value) (_ Outcome, err error) {
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	r.wantsRuns = true
	r.Reset(view, t, t)
	if err := r.Read(id); err != nil {
		return Unknown, err
	}
	r.decodeFrom(0)
	switch {
	case len(r.V) == 0 && !r.Histograms:
		return Stored, nil
	case len(r.V) > 0 && v.histogram == nil && math.Float64bits(r.V[0]) == math.Float64bits(v.float),
		r.Histograms && v.histogram != nil && comparer.StartsWith(&r.runs[0], v.histogram):
		return Duplicate, nil
	}
	return Conflict, nil
}

// Expire hides the samples before one time, and deletes those before another.
//
// Hiding is undone by a later call with an earlier time. It is not part of a
// checkpoint, so the caller repeats it after Open and Restore. Deleting is for
// good: it forgets the series that have no other samples, and the next flush
// frees their space. Only Reopen moves that time back. The call is cheap unless one of the times has moved.
func (db *DB) Expire(hideBefore, deleteBefore int64) {
	w := &db.writer
	if deleteBefore > w.deleted {
		w.deleted = deleteBefore
		db.forgetExpired(func(_ ID, last int64) bool { return last < deleteBefore })
	}
	if floor := max(hideBefore, w.deleted); floor != w.floor {
		w.floor = floor
		db.publish(func(l *layout) { l.floor = floor })
	}
}

// forgetExpired starts a new epoch only when many series have been forgotten.
// Until then their ids are harmless in a cached selection: they read as empty.
func (db *DB) forgetExpired(expired func(id ID, last int64) bool) {
	w := &db.writer
	w.ahead = lookahead{}
	forgotten := int64(w.spans.forget(expired))
	w.forgotten += forgotten
	db.publish(func(l *layout) {
		l.deleted = w.deleted
		if w.forgotten*db.staleShare > w.spans.count.Load() {
			l.epoch, w.forgotten = epochs.Add(1), 0
		}
		w.expired = w.expired || forgotten > 0 || len(l.blocks) > 0 && l.blocks[0].maxT < w.deleted
	})
}
