package shard

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A copy of a deleted write may arrive at any later moment, from a proxy or from the other sender of an HA
// pair, and looks like any new request. Only its samples' times tell it apart. So remote write is refused up to the
// time of a deleted series' last sample. The seal refuses the same once it has passed that time, which ends the tombstone.
//
// A tombstone has a hash and no label. When one level is full, further series share the tombstones of the next. Those also
// refuse other series of that metric or tenant, but only series that are created later, and only up to that time.

// A tombstone covers the samples up to a time, of the series from some id on. Those with lower ids have outlived the deletion.
type tombstone struct {
	last int64
	from samples.ID
}

var noTombstone = tombstone{math.MinInt64, math.MaxUint32}

func (t tombstone) covers(id samples.ID, at int64) bool { return at <= t.last && id >= t.from }

func (t tombstone) join(other tombstone) tombstone {
	return tombstone{max(t.last, other.last), min(t.from, other.from)}
}

// The levels of tombstones. Their numbers are stored.
const (
	ofSeries = iota
	ofMetric // within one job
	ofTenant
	ofAll
	levels
)

// mostTombstones keeps a shard's within about 3 MB.
var mostTombstones = [levels]int{ofSeries: 1 << 16, ofMetric: 1 << 12, ofTenant: 1 << 12, ofAll: 1}

type tombstones struct {
	byHash [levels]map[uint64]tombstone
	all    tombstone // joins them all, so that nearly every sample passes by one comparison
}

// put adds a tombstone, unless its level is full.
func (ts *tombstones) put(level int, hash uint64, t tombstone) bool {
	if old, has := ts.byHash[level][hash]; has {
		t = t.join(old)
	} else if ts.isFull(level) {
		return false
	} else if ts.byHash[level] == nil {
		ts.byHash[level] = map[uint64]tombstone{}
	}
	ts.byHash[level][hash], ts.all = t, ts.all.join(t)
	return true
}

func (ts *tombstones) isFull(level int) bool { return len(ts.byHash[level]) >= mostTombstones[level] }

// dropThrough drops the tombstones that a seal has passed.
func (ts *tombstones) dropThrough(seal int64) {
	old := ts.byHash
	*ts = tombstones{all: noTombstone}
	for level, some := range old {
		for hash, t := range some {
			if t.last > seal {
				ts.put(level, hash, t)
			}
		}
	}
}

// follow frees all tombstones once a seal has passed the last.
func (ts *tombstones) follow(seal int64) {
	if ts.all.last <= seal {
		*ts = tombstones{all: noTombstone}
	}
}

// hashOfSeries is the same for all HA senders' copies of a series. No tenant can choose labels that have another's hash.
func hashOfSeries(key []byte) uint64 {
	digest := samples.DigestOf(index.DeleteLabel(slices.Clone(key), pairs.StoredLabel))
	return binary.LittleEndian.Uint64(digest[:])
}

// hashOfRivals is the same for all copies that spell one bound. ok is false for any other series.
func hashOfRivals(key []byte) (hash uint64, ok bool) {
	le := samples.KeyValue(key, model.BucketLabel)
	if le == "" || samples.KeyValue(key, pairs.StoredLabel) == "" {
		return 0, false
	}
	return ^hashOfSeries(samples.SetLabel(slices.Clone(key), model.BucketLabel, pairs.Bound(le))), true
}

func (o jobMetric) tombstoneHashes() [levels]uint64 {
	return [levels]uint64{ofMetric: o.hashes[write.JobMetricScope], ofTenant: o.tenant}
}

// isDeleted reports whether a tombstone covers a sample of the current record's series.
func (a *entryWriter) isDeleted(at int64) bool {
	id := samples.ID(math.MaxUint32)
	if a.resolve() {
		id = a.id
	}
	if !a.tombstones.all.covers(id, at) {
		return false
	}
	key := a.key
	if key == nil {
		view := a.db.View()
		defer view.Close()
		if _, _, exists := view.Span(id); !exists {
			return false
		}
		key = view.AppendKey(nil, id)
	}
	return a.tombstones.cover(id, key, at)
}

func (ts *tombstones) cover(id samples.ID, key []byte, at int64) bool {
	if !ts.all.covers(id, at) {
		return false
	}
	has := func(level int, hash uint64) bool {
		t, found := ts.byHash[level][hash]
		return found && t.covers(id, at)
	}
	if hash, ok := hashOfRivals(key); ok && has(ofSeries, hash) {
		return true
	}
	// The tombstones from before cluster version 5 have only the hash of one spelling.
	bound, respelled := pairs.OtherSpelling(samples.KeyValue(key, model.BucketLabel))
	if respelled && samples.KeyValue(key, pairs.StoredLabel) != "" && has(ofSeries, hashOfSeries(samples.SetLabel(slices.Clone(key), model.BucketLabel, bound))) {
		return true
	}
	hashes := jobMetricOfKey(key).tombstoneHashes()
	hashes[ofSeries] = hashOfSeries(key)
	for level, hash := range hashes {
		if has(level, hash) {
			return true
		}
	}
	return false
}

// tombstonesPart gives both halves of a split all tombstones, since no hash tells whose they are.
type tombstonesPart struct {
	sameInBothHalves
	outlivesBackups
}

func (tombstonesPart) reset(m *Machine) { m.tombstones = tombstones{all: noTombstone} }

func (tombstonesPart) save(m *Machine, s *shardpb.State) {
	if m.tombstones.all == noTombstone {
		return
	}
	for _, some := range m.tombstones.byHash {
		p := &shardpb.Tombstones{Hashes: slices.Sorted(maps.Keys(some))}
		for _, hash := range p.Hashes {
			p.Lasts, p.Froms = append(p.Lasts, some[hash].last), append(p.Froms, uint32(some[hash].from))
		}
		s.Tombstones = append(s.Tombstones, p)
	}
}

func (part tombstonesPart) load(m *Machine, s *shardpb.State) error {
	part.reset(m)
	for level, p := range s.Tombstones {
		if level >= levels || len(p.Lasts) != len(p.Hashes) || len(p.Froms) != len(p.Hashes) {
			return wire.ErrMalformed
		}
		for i, hash := range p.Hashes {
			m.tombstones.put(level, hash, tombstone{p.Lasts[i], samples.ID(p.Froms[i])})
		}
	}
	return nil
}

func (tombstonesPart) erase(a *entryWriter, ids *index.Set) {
	if a.version < version.V4 || a.kind == kindStep { // which only moves them
		return
	}
	ts, view, names := &a.tombstones, a.db.View(), a.db.Names()
	defer view.Close()
	defer names.Close()
	ts.dropThrough(a.seal.Through)
	jobMetricOf, next := jobMetricsIn(names), view.Generation().Next
	var key []byte
	for id, more := ids.Next(0); more; id, more = ids.Next(id + 1) {
		_, last, _ := view.Span(id)
		if last <= a.seal.Through {
			continue
		}
		t := tombstone{last, next}
		if !ts.isFull(ofSeries) { // To read millions of keys would hold up the shard's writes.
			key = view.AppendKey(key[:0], id)
			ts.put(ofSeries, hashOfSeries(key), t)
			if hash, ok := hashOfRivals(key); !ok || a.version < version.V5 || ts.put(ofSeries, hash, t) {
				continue
			}
		}
		hashes := jobMetricOf(id).tombstoneHashes()
		for level := ofMetric; !ts.put(level, hashes[level], t); {
			level++
		}
	}
}
