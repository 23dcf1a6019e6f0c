package metadata

import "github.com/cespare/xxhash/v2"

// A deletion that is cut short may have taken the last series of a family, which no selector can then find. So it first
// doubts its families. A doubt is a mark with an odd count, and is saved and passed on like any. Its key is a hash
// of the family, whose last bits tell the nodes apart, so that none settles another's doubt.

const nodeBits = 1<<16 - 1

func familyKey(owner, name string) uint64 { return xxhash.Sum64String(owner+"\xfe"+name) &^ nodeBits }

// Doubt marks those of an owner's families that have one of some names, while the table has ample room. It returns
// nil if it has marked none, and otherwise a function that ends the doubts which no other deletion shares.
func (t *Table) Doubt(owner string, names map[string]bool) (settle func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	own, node := map[uint64]int64{}, xxhash.Sum64String(t.config.Name)&nodeBits
	for _, e := range t.list {
		if e.Owner != owner || !names[e.Name] || t.room() < t.config.Bytes/4 {
			continue
		}
		key := familyKey(owner, e.Name) | node
		if _, marked := own[key]; !marked {
			t.turn(key)
			if own[key] = t.marks[key].Turns; !t.marks[key].erased() { // It was doubted already, so neither deletion finds its own count.
				t.turn(key)
			}
		}
	}
	if len(own) == 0 {
		return nil
	}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		for key, turns := range own {
			if t.marks[key].Turns == turns {
				t.turn(key)
			}
		}
	}
}

// Doubted returns the names of an owner's families that any node has doubted.
func (t *Table) Doubted(owner string) map[string]bool {
	t.mu.RLock()
	list, families := t.list, map[uint64]bool{}
	for key, m := range t.marks {
		if m.erased() {
			families[key&^nodeBits] = true
		}
	}
	t.mu.RUnlock()
	names := map[string]bool{}
	for _, e := range list {
		if e.Owner == owner && families[familyKey(owner, e.Name)] {
			names[e.Name] = true
		}
	}
	return names
}

// endDoubts ends all nodes' doubts of some families. The caller holds mu.
func (t *Table) endDoubts(families map[uint64]bool) {
	for key, m := range t.marks {
		if m.erased() && families[key&^nodeBits] {
			t.turn(key)
		}
	}
}
