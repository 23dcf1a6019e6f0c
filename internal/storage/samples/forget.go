package samples

import "github.com/fanoutdb/fanout/internal/storage/samples/index"

// Forget ends some series, whatever samples they have. It is the writer's. One that is created again gets a new id.
//
// Open views keep the series. Later ones have other Contents and a new epoch, since an id that was selected earlier
// would still read its samples. Those and the labels leave the files once a checkpoint has forgotten them: see Purging.
func (db *DB) Forget(ids *index.Set) {
	db.former.dropAll()
	db.forget(ids, func(l *layout) {
		damage := l.contents.damage.Load()
		l.contents = new(Contents)
		l.contents.damage.Store(damage)
	})
}

// forget publishes a layout without some series, and with one more change.
func (db *DB) forget(ids *index.Set, change func(*layout)) {
	w := &db.writer
	w.spans, w.forgot = w.spans.keeping(func(base ID) uint64 { return ^ids.Word(base) }), true
	db.publish(func(l *layout) {
		l.spans, l.epoch, l.purging = w.spans, epochs.Add(1), true
		change(l)
	})
}

// keeping returns a copy of the spans with only some series of each page. It shares their times, as freeze does.
func (s *spans) keeping(word func(base ID) uint64) *spans {
	kept := &spans{forgetting: epochs.Add(1)}
	kept.next.Store(s.next.Load())
	for base, p := range s.table.pages() {
		if alive := p.alive.Load() & word(base); alive != 0 {
			kept.setMarks(kept.sharePage(base, alive, p), marks{p.marks.current & alive, p.marks.previous & alive})
		}
	}
	return kept
}
