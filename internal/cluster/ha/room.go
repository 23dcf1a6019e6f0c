package ha

import "slices"

// What each part of a book takes in bytes, with its copies while a checkpoint is cut.
const senderBytes, familyBytes, targetBytes, memberBytes, itemBytes, copies = 3584, 288, 448, 576, 160, 3

// bytes leaves out the family's targets.
func (f *Family) bytes() int {
	n := familyBytes + copies*len(f.Key) + bytesOf(f.Released) + singleBytes*len(f.Singles)
	for _, name := range f.Inner {
		n += itemBytes/2 + copies*len(name)
	}
	return n
}

func (tg *Target) bytes() int {
	n := targetBytes + copies*(len(tg.Labels)+2*len(tg.Mark)) + tg.Common.bytes() + tg.Census.bytes() + itemBytes*(len(tg.Live)+len(tg.Failed)+len(tg.Sweeps))
	n += bytesOf(tg.Parcels) + bytesOf(tg.Doubted)
	for _, m := range tg.Members {
		n += memberBytes + itemBytes*(len(m.Witnesses)+len(m.Barred)) + m.Past.bytes() + m.Sent.bytes()
	}
	return n
}

func (tg *Target) isBusy() bool {
	return tg.Doubt != 0 || len(tg.Sweeps)+len(tg.Parcels)+len(tg.Doubted) > 0
}

// roomy reports whether targets may grow. The last eighth of the room is kept for senders, without which nothing can be ruled.
func (b *Book) roomy() bool { return b.bytes < b.now.Room/8*7 }

// A tab follows the changes to one family, so that only the targets that change are counted again.
type tab struct {
	hash    uint64
	family  *Family
	touched map[*Target]bool
	had     int  // the bytes of the family and of those targets, before they changed
	wasBusy bool // by any of them
}

// openTab must come before a family changes. A family that is not in the book yet had no bytes.
func (b *Book) openTab(hash uint64, f *Family) {
	touched := b.tab.touched
	if touched == nil || len(touched) > fewTargets {
		touched = map[*Target]bool{}
	}
	clear(touched)
	b.tab = tab{hash: hash, family: f, touched: touched, wasBusy: len(f.Released) > 0}
	if b.state.Families[hash] != nil {
		b.tab.had = f.bytes()
	}
}

// touch must come before some targets change, or are removed.
func (t *tab) touch(targets ...*Target) {
	for _, tg := range targets {
		if !t.touched[tg] {
			t.touched[tg] = true
			t.had, t.wasBusy = t.had+tg.bytes(), t.wasBusy || tg.isBusy()
		}
	}
}

func (t *tab) touchNew(tg *Target) { t.touched[tg] = true }

// closeTab takes in the changes.
func (b *Book) closeTab() {
	t, f := &b.tab, b.tab.family
	has, busy := f.bytes(), len(f.Released) > 0
	for tg := range t.touched {
		if f.withID(tg.Id) != nil {
			has, busy = has+tg.bytes(), busy || tg.isBusy()
		}
	}
	b.bytes += int64(has - t.had)
	if busy {
		b.busy[t.hash] = f
	} else if t.wasBusy && !slices.ContainsFunc(f.Targets, (*Target).isBusy) {
		delete(b.busy, t.hash)
	}
}

// account takes in a family that the book has not counted.
func (b *Book) account(hash uint64, f *Family) {
	b.bytes += int64(f.bytes())
	for _, tg := range f.Targets {
		b.bytes += int64(tg.bytes())
	}
	if len(f.Released) > 0 || slices.ContainsFunc(f.Targets, (*Target).isBusy) {
		b.busy[hash] = f
	}
}
