package shard

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// Only the shard that deleted a series has its tombstone. So while a late copy of its samples could still be stored,
// that shard must remain its home. A grave keeps the place: it counts as kin.
//
// A grave ends by its own shard's seal, and another's may trail that by any time. So the end of a grave is an ending (endings.go), of which
// every shard hears before the series can begin elsewhere. One that has yet to seal that time takes the broadest of tombstones.

// A grave has the hashes of the series of one key that one entry deleted. It is never modified.
type grave struct {
	until  int64           // it ends once the seal has got there
	hashes []topology.Hash // ascending
}

// sealLagMillis is far more than one shard's seal trails another's, unless that has missed a change of the late window.
const sealLagMillis = int64(time.Hour / time.Millisecond)

func (f *fence) hasGrave(key placement.ID, hash topology.Hash) bool {
	return slices.ContainsFunc(f.graves[key], func(g grave) bool {
		_, found := slices.BinarySearch(g.hashes, hash)
		return found
	})
}

// bury adds a grave. The caller holds the lock.
func (f *fence) bury(key placement.ID, g grave) {
	const graveBytes, hashBytes, copies = 128, 8, 2 // Checkpoints have it too.
	f.graves[key] = append(f.graves[key], g)
	f.graveBytes += copies * (graveBytes + hashBytes*int64(len(g.hashes)))
	f.firstGraveEnds = min(f.firstGraveEnds, g.until)
}

func (f *fence) setGraves(graves map[placement.ID][]grave) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.graves, f.graveBytes, f.firstGraveEnds = map[placement.ID][]grave{}, 0, math.MaxInt64
	for key, some := range graves {
		for _, g := range some {
			f.bury(key, g)
		}
	}
}

// gravesWith returns the graves with only some of their hashes.
func (f *fence) gravesWith(keeps func(key placement.ID, until int64, hash topology.Hash) bool) map[placement.ID][]grave {
	kept := map[placement.ID][]grave{}
	for key, some := range f.graves {
		for _, g := range some {
			goes := func(hash topology.Hash) bool { return !keeps(key, g.until, hash) }
			if slices.ContainsFunc(g.hashes, goes) {
				g.hashes = slices.Clone(slices.DeleteFunc(slices.Clone(g.hashes), goes))
			}
			if len(g.hashes) > 0 {
				kept[key] = append(kept[key], g)
			}
		}
	}
	return kept
}

// endGraves drops those that the seal has passed.
func (m *Machine) endGraves() {
	if f, seal := &m.fence, m.seal.Through; f.firstGraveEnds <= seal {
		m.noteEnding()
		var last int64
		kept := f.gravesWith(func(_ placement.ID, until int64, _ topology.Hash) bool {
			if until <= seal {
				last = max(last, until-sealLagMillis)
			}
			return until > seal
		})
		m.noteUngraved(last)
		f.setGraves(kept)
	}
}

// noteUngraved is told the last time of some deleted series, before they come to have no grave. The cluster may get rows only later.
func (m *Machine) noteUngraved(last int64) {
	if f := &m.fence; last > f.ungraved && m.Version() >= version.V5 {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.ungraved, f.endedAt = last, m.applied+1
	}
}

// hearOfUngraved is noteUngraved for another shard's series.
func (a *entryWriter) hearOfUngraved(last int64, passOn bool) {
	f := &a.fence
	if last <= f.ungraved {
		return
	}
	if last > a.seal.Through {
		view := a.db.View()
		defer view.Close()
		a.tombstones.put(ofAll, 0, tombstone{last, view.Generation().Next})
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ungraved = last; passOn {
		f.endedAt = a.index
	}
}

// latestUngraved is for any goroutine.
func (f *fence) latestUngraved() int64 {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.ungraved
}

// dropGraves takes some hashes out of the graves.
func (f *fence) dropGraves(list []*shardpb.Grave) {
	dropped := map[family]bool{}
	for _, g := range list {
		for _, hash := range hashesOf(g.Hashes) {
			dropped[family{placement.IDOf(g.Key), hash}] = true
		}
	}
	f.setGraves(f.gravesWith(func(key placement.ID, _ int64, hash topology.Hash) bool { return !dropped[family{key, hash}] }))
}

// gravesOfHalf returns those that the child of a birth gets, or else those that stay. A grave goes where its series would have.
func (m *Machine) gravesOfHalf(b topology.Birth, child bool) map[placement.ID][]grave {
	return m.fence.gravesWith(func(key placement.ID, _ int64, hash topology.Hash) bool {
		return b.Range.Has(m.fence.placeIn(m.dividedRange(b), key, hash)) == child
	})
}

// digGraves precedes the erasure of some series. A cluster without rows may be about to get some, but is spared large deletions' graves.
func (a *entryWriter) digGraves(ids *index.Set) {
	if a.version < version.V4 || a.kind == kindStep || !a.usesRows() && ids.Len() > mostTombstones[ofSeries] {
		return
	}
	view := a.db.View()
	defer view.Close()
	dug, until := map[placement.ID][]topology.Hash{}, int64(math.MinInt64)
	var key []byte
	var ungraved int64
	for id, more := ids.Next(0); more; id, more = ids.Next(id + 1) {
		_, last, _ := view.Span(id)
		if last+sealLagMillis <= a.seal.Through {
			ungraved = max(ungraved, last)
			continue
		}
		key = view.AppendKey(key[:0], id)
		if p := samples.PlacedOf(key); p.Key.Job != "" {
			dug[p.Key.ID()], until = append(dug[p.Key.ID()], p.Hash), max(until, last+sealLagMillis)
		}
	}
	a.noteUngraved(ungraved)
	for key, hashes := range dug {
		slices.Sort(hashes)
		dug[key] = slices.Clone(slices.Compact(hashes))
	}
	a.fence.mu.Lock()
	defer a.fence.mu.Unlock()
	for key, hashes := range dug {
		a.fence.bury(key, grave{until, hashes})
	}
}

func gravesProto(graves map[placement.ID][]grave) (list []*shardpb.Grave) {
	for _, key := range slices.SortedFunc(maps.Keys(graves), placement.ID.Compare) {
		for _, g := range graves[key] {
			list = append(list, &shardpb.Grave{Key: key.Proto(), Until: g.until, Hashes: numbersOf(g.hashes)})
		}
	}
	return list
}

func hashesOf(numbers []uint64) []topology.Hash { return convert[topology.Hash](numbers) }
func numbersOf(hashes []topology.Hash) []uint64 { return convert[uint64](hashes) }

func convert[To, From ~uint64](from []From) []To {
	to := make([]To, len(from))
	for i, n := range from {
		to[i] = To(n)
	}
	return to
}
