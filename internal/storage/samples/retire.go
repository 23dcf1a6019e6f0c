package samples

import (
	"context"
	"math"
	"runtime/debug"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/storage/native"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// Some series have a shorter retention than the one that Expire is given (see package retention). A view has one floor, so
// such a series is read through a view that is derived from it, with a later floor. Its samples are *retired* in whole days,
// so a block loses whole series, and that is left to a purge.

// Retire deletes each series' samples before its floor, which is the start of a day, and forgets the series that have no others.
// The floors replace the last ones, and must include them. The caller stores no sample before them.
//
// They are no part of a checkpoint, so the caller notes them at each Cut, and calls ResumeRetired when it has loaded one.
func (db *DB) Retire(floors *retention.Floors) (err error) {
	w, v := &db.writer, db.View()
	defer v.Close()
	defer v.Catch(debug.SetPanicOnFault(true), &err)
	floorOf := retention.Classifier(floors, v.index().Label)
	var ended []ID
	for id := range db.Members(StoredSeries) {
		if _, last, _ := w.spans.get(id); last < floors.Latest() && last < floorOf(id) {
			ended = append(ended, id)
		}
	}
	if err := v.Verify(); err != nil {
		return err
	}
	db.publish(func(l *layout) { l.retired = floors })
	db.forgetExpired(func(id ID, _ int64) bool {
		_, found := slices.BinarySearch(ended, id)
		return found
	})
	w.expired = true
	return nil
}

// ResumeRetired takes the floors that the DB had when its loaded checkpoint was cut.
func (db *DB) ResumeRetired(floors *retention.Floors) {
	if floors != nil {
		db.publish(func(l *layout) { l.retired, l.savedRetired = floors, floors })
		db.wakeCompaction()
	}
}

// Retired returns the floors of the last Retire, or nil if Reopen has come since.
func (db *DB) Retired() *retention.Floors { return db.layout.Load().retired }

// FloorOfKey returns a function that gives the floor of the series with some key.
func FloorOfKey(floors *retention.Floors) func(key []byte) int64 {
	return retention.Classifier(floors, func(name string) func([]byte) string {
		return func(key []byte) string { return KeyValue(key, name) }
	})
}

// HideSome has a view that has yet to be read hide each series' samples before its floor too.
func (v *View) HideSome(floors *retention.Floors) { v.hidden = floors }

// Floors returns a function, for one goroutine, that gives the floor to pass to From for reading a series from mint on.
// It returns nil if every series can be read through v itself. The methods Series and Search of a view see to this themselves.
func (v *View) Floors(mint int64) func(ID) int64 {
	if v.hidden == nil && v.retired == nil || v.derived {
		return nil
	}
	from, _ := v.Around(min(mint, native.HintsFrom(mint)), math.MaxInt64)
	if from = max(from, v.floor); max(v.hidden.Latest(), v.retired.Latest()) <= from {
		return nil
	}
	hidden, retired := retention.Classifier(v.hidden, v.index().Label), retention.Classifier(v.retired, v.index().Label)
	return func(id ID) int64 {
		if !v.spans.alive(id) { // Its labels may be gone, while blocks still have its samples.
			return max(v.hidden.Latest(), v.retired.Latest())
		}
		if floor := max(hidden(id), retired(id)); floor > from {
			return floor
		}
		return retention.None
	}
}

// From returns the view through which to read the series to which Floors gives some floor. It shares v's samples and pin, and ends with v.
func (v *View) From(floor int64) *View {
	if floor <= v.floor {
		return v
	}
	own := *v
	own.viewState = &viewState{viewFiles: v.viewFiles, floor: floor, derived: true}
	return &own
}

// of returns the view through which to read one series from mint on.
func (v *View) of(id ID, mint int64) *View {
	if floorOf := v.Floors(mint); floorOf != nil {
		return v.From(floorOf(id))
	}
	return v
}

// searchOf returns the search that can tell whether a series has a sample: s, or one that has the series' floor.
func (s *Search) searchOf(id ID) *Search {
	floor := s.floorOf(id)
	if floor <= s.view.floor {
		return s
	}
	if s.above[floor] == nil {
		above := s.view.From(floor).Search(s.selectors, s.reader.MinT, s.reader.MaxT, s.account)
		above.RuleState, above.AsStored, above.candidates, above.joinedAll = s.RuleState, s.AsStored, s.candidates, s.joinedAll
		if s.above == nil {
			s.above = map[int64]*Search{}
		}
		s.above[floor] = above
	}
	return s.above[floor]
}

// retiredIn returns a test of whether some floors have retired all that the blocks of one day have of a series.
func retiredIn(day int64, floors *retention.Floors, segments []*index.Segment) func(ID) bool {
	if floors.Latest() <= day {
		return func(ID) bool { return false }
	}
	floorOf := retention.Classifier(floors, indexOf(segments).Label)
	return func(id ID) bool { return floorOf(id) > day }
}

// hasRetired reports whether a block is of a day that the last checkpoint has retired for some series, and has such a series, or a forgotten one.
func (v *View) hasRetired(i int, live *spans) (_ bool, err error) {
	defer v.Catch(debug.SetPanicOnFault(true), &err)
	b := v.block(i)
	isRetired := retiredIn(b.day, v.savedRetired, readSegments(v.segments, &v.lease))
	return !b.words(b.minT, b.maxT, func(base ID, word uint64) bool {
		for id := range members(base, word) {
			if !live.alive(id) || isRetired(id) {
				return false
			}
		}
		return true
	}), v.Verify()
}

// pickRetired looks at one more block, since that takes long. It returns the block if it has retired samples, and whether all had been looked at.
// It passes over those that have expired samples, which will soon be dropped whole.
func (v *View) pickRetired(live *spans) (_ *block, done bool, _ error) {
	for i, b := range slices.Backward(v.blocks) {
		if b.IsStub() || b.day >= v.savedRetired.Latest() || b.hasNoneOf == v.savedRetired || b.minT < v.deleted {
			continue
		}
		if has, err := v.hasRetired(i, live); has || err != nil {
			return b, false, err
		}
		b.hasNoneOf = v.savedRetired
		return nil, false, nil
	}
	return nil, true, nil
}

// dropRetired is dropDeleted for retired samples. clean has the blocks that are known to have none.
func (db *DB) dropRetired(clean map[*block]bool) (done bool, err error) {
	v := db.View()
	defer v.Close()
	i := slices.IndexFunc(v.blocks, func(b *block) bool { return b.day < v.savedRetired.Latest() && !clean[b] })
	if i < 0 {
		return true, nil
	}
	has, err := v.hasRetired(i, v.spans)
	if clean[v.blocks[i]] = !has; has && err == nil {
		job := rewrite{blocks: v.blocks[i : i+1], mint: math.MinInt64, live: v.spans, retired: v.savedRetired, segments: v.segments, next: v.next}
		err = db.mergeBlocks(context.Background(), job)
	}
	v.Report(err)
	return false, err
}
