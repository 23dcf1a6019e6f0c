package samples

import (
	"iter"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// This file reads series as package placement sees them. It covers every tenant, and each series that has
// not been forgotten, even if all its samples are hidden. Its methods panic on damage.

const jobLabel = "job"

// Placed is all that decides on which shards a series may be. Kin have equal ones.
type Placed struct {
	Key  placement.Key // without a job, the series is placed by its hash alone
	Hash topology.Hash
}

// PlacedOf reads a series' key. The result shares the key's memory.
func PlacedOf(key []byte) Placed {
	return Placed{PlacementKeyOf(key), topology.HashOfPairs(KeyPairs(key))}
}

// PlacementKeyOf is PlacedOf without the hash, which takes most of its time.
func PlacementKeyOf(key []byte) (k placement.Key) {
	for name, value := range KeyPairs(key) {
		if setPlacing(&k, name, value); name == placement.NamespaceLabel { // the last of the three
			break
		}
	}
	return k
}

func setPlacing(k *placement.Key, name, value string) {
	switch name {
	case tenant.StoredLabel:
		k.Tenant = value
	case jobLabel:
		k.Job = value
	case placement.NamespaceLabel:
		k.Namespace = value
	}
}

// PlacementKeys returns a function, for one goroutine, that gives a series' key. It shares the view's memory.
func (v *View) PlacementKeys() func(ID) placement.Key {
	x := v.index()
	owner, job, namespace := x.Label(tenant.StoredLabel), x.Label(jobLabel), x.Label(placement.NamespaceLabel)
	return func(id ID) placement.Key {
		return placement.Key{Tenant: owner(id), Job: job(id), Namespace: namespace(id)}
	}
}

// Stored yields all series, in order.
func (v *View) Stored() iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for base, p := range v.spans.table.pages() {
			for id := range members(base, p.alive.Load()) {
				if id >= v.next || !yield(id) {
					return
				}
			}
		}
	}
}

// Hashes yields, in order, the series from an id on, with their hashes.
func (v *View) Hashes(from ID) iter.Seq2[ID, topology.Hash] {
	return func(yield func(ID, topology.Hash) bool) {
		for id, hash := range v.index().Hashes(from) {
			if id >= v.next || v.spans.alive(id) && !yield(id, hash) {
				return
			}
		}
	}
}

// FindKin maps each of some hashes to a series of a key that has it, if there is one. job is the key's.
func (v *View) FindKin(key placement.ID, job string, hashes []topology.Hash) map[topology.Hash]ID {
	keyOf := v.PlacementKeys()
	return v.index().FindHashes(jobLabel, job, hashes, func(id ID) bool { return id < v.next && v.spans.alive(id) && keyOf(id).ID() == key })
}

// Active returns the active series. It is the writer's.
func (db *DB) Active() *index.Set {
	s := db.writer.spans
	return index.NewSet(ID(s.next.Load()), func(yield func(ID, uint64) bool) {
		for base, p := range s.table.pages() {
			if word := p.marks.active(); word != 0 && !yield(base, word) {
				return
			}
		}
	})
}

// Exists is the writer's way to ask whether a series has been created, and not forgotten.
func (db *DB) Exists(id ID) bool { return db.writer.spans.alive(id) }
