package shard

import (
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/placement/placementpb"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A fence keeps kin on one shard: see package placement.
//
// The shard keeps the longest row that it has been shown of each key, and the latest epoch. It creates no series for a
// sender who has a shorter row or an earlier epoch. So once it has told somebody that it lacks some kin, and the newest
// window places those elsewhere, no request that was held up can bring them here.
//
// Only the goroutine that applies entries changes it, so that one reads it without the lock.
type fence struct {
	mu      sync.RWMutex
	epoch   uint64
	rows    map[placement.ID]*placement.Row // without quotas
	graves  map[placement.ID][]grave
	stretch *write.Stretch // nil unless one is in force; is never modified
	standing

	rowBytes, graveBytes int64
	firstGraveEnds       int64
}

// usesRows reports whether the shard knows that series may be anywhere but at their plain hash.
func (m *Machine) usesRows() bool {
	return m.settings.HasRows || m.fence.epoch > 0 || len(m.fence.rows) > 0
}

// latestEpoch is for any goroutine.
func (f *fence) latestEpoch() uint64 {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.epoch
}

func (f *fence) bytes() int64 { return f.rowBytes + f.graveBytes }

func bytesOf(row *placement.Row) (bytes int64) {
	const rowBytes, windowBytes, rangeBytes, copies = 160, 80, 16, 2 // Checkpoints have it too.
	if row == nil {
		return 0
	}
	for _, w := range row.Windows {
		bytes += windowBytes + rangeBytes*int64(len(w))
	}
	return copies * (rowBytes + bytes)
}

// put replaces a key's row. The caller holds the lock.
func (f *fence) put(row *placement.Row) {
	f.rowBytes += bytesOf(row) - bytesOf(f.rows[row.ID])
	f.rows[row.ID] = &placement.Row{ID: row.ID, Windows: row.Windows}
}

// adopt takes in what a sender knows. Rows of an earlier epoch may be from a table that has been lost.
func (f *fence) adopt(epoch uint64, rows map[placement.ID]*placement.Row) {
	if !f.lacks(epoch, rows) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.epoch = epoch
	for _, row := range rows {
		if f.isLonger(row) {
			f.put(row)
		}
	}
}

func (f *fence) isLonger(row *placement.Row) bool {
	own := f.rows[row.ID]
	return row.Generations() > own.Generations() && row.Extends(own)
}

// lacks reports whether adopt would change anything.
func (f *fence) lacks(epoch uint64, rows map[placement.ID]*placement.Row) bool {
	for _, row := range rows {
		if epoch == f.epoch && f.isLonger(row) {
			return true
		}
	}
	return epoch > f.epoch
}

// agrees reports whether a sender's epoch and row are the shard's own. The row is nil if the sender has none.
func (f *fence) agrees(epoch uint64, key placement.ID, row *placement.Row) bool {
	own := f.rows[key]
	return epoch == f.epoch && row.Generations() == own.Generations() && row.Extends(own)
}

// tell adds the shard's row of a key to what a sender is told, unless the sender has that.
func (f *fence) tell(to *write.Fence, key placement.ID, theirs *placement.Row) {
	to.Epoch = f.epoch
	if own := f.rows[key]; own != nil && !f.agrees(f.epoch, key, theirs) {
		to.Rows = append(to.Rows, own.Proto())
	}
}

// placeIn returns where a series is on the ring, given the range of the shard that has it. That is its place in the oldest
// generation that falls into the range. It is the same for all kin, and stays so as the row grows and the shard splits.
func (f *fence) placeIn(owned topology.Range, key placement.ID, hash topology.Hash) topology.Hash {
	if row := f.rows[key]; row != nil {
		for _, w := range row.Windows {
			if place := w.Place(hash); owned.Has(place) {
				return place
			}
		}
	}
	return hash
}

// placer returns placeIn as a function for any goroutine.
func (f *fence) placer(owned topology.Range) samples.Placer {
	return func(hash topology.Hash, keyOf func() placement.Key) topology.Hash {
		f.mu.RLock()
		defer f.mu.RUnlock()
		if len(f.rows) == 0 {
			return hash
		}
		return f.placeIn(owned, keyOf().ID(), hash)
	}
}

// dividedRange returns the range of a parent before a birth, whether or not it has made that yet.
func (m *Machine) dividedRange(b topology.Birth) topology.Range {
	return topology.Range{First: m.owned.Range.First, Last: b.Range.Last}
}

// goesTo reports whether a series goes to the child of a birth.
func (m *Machine) goesTo(b topology.Birth, key []byte) bool {
	p := samples.PlacedOf(key)
	return b.Range.Has(m.fence.placeIn(m.dividedRange(b), p.Key.ID(), p.Hash))
}

// rowsOf decodes some rows.
func rowsOf(list []*placementpb.Row) (map[placement.ID]*placement.Row, error) {
	if len(list) == 0 {
		return nil, nil
	}
	rows := make(map[placement.ID]*placement.Row, len(list))
	for _, p := range list {
		row, err := placement.RowOf(p)
		if err != nil {
			return nil, err
		}
		rows[row.ID] = row
	}
	return rows, nil
}

func protoOf(rows map[placement.ID]*placement.Row) (list []*placementpb.Row) {
	for _, key := range slices.SortedFunc(maps.Keys(rows), placement.ID.Compare) {
		list = append(list, rows[key].Proto())
	}
	return list
}

// fencePart gives both halves of a split all rows, since either may have been asked under any of them.
type fencePart struct{ outlivesBackups }

func (p fencePart) reset(m *Machine) { _ = p.load(m, &shardpb.State{}) } // which cannot fail

func (fencePart) save(m *Machine, s *shardpb.State) {
	if f := &m.fence; f.epoch > 0 || f.bytes() > 0 || len(f.heard) > 0 || f.hasRowsIn != 0 || f.writtenAt != 0 || f.endedAt != 0 || f.ungraved != 0 {
		s.Fence = &shardpb.Fence{Epoch: f.epoch, Rows: protoOf(f.rows), Graves: gravesProto(f.graves), Standing: f.standing.proto(), Stretch: f.stretch}
	}
}

func (fencePart) load(m *Machine, s *shardpb.State) error {
	rows, err := rowsOf(s.Fence.GetRows())
	f := &m.fence
	f.mu.Lock()
	defer f.mu.Unlock()
	f.epoch, f.standing = s.Fence.GetEpoch(), standingOf(s.Fence.GetStanding())
	f.stretch = s.Fence.GetStretch()
	f.rows, f.rowBytes = map[placement.ID]*placement.Row{}, 0
	for _, row := range rows {
		f.put(row)
	}
	f.graves, f.graveBytes, f.firstGraveEnds = map[placement.ID][]grave{}, 0, math.MaxInt64
	for _, p := range s.Fence.GetGraves() {
		f.bury(placement.IDOf(p.Key), grave{p.Until, hashesOf(p.Hashes)})
	}
	return err
}

func (fencePart) bequeath(m *Machine, s *shardpb.State, b topology.Birth) {
	if s.Fence != nil {
		s.Fence.Graves = gravesProto(m.gravesOfHalf(b, true))
	}
}

func (fencePart) shed(m *Machine, b topology.Birth) { m.fence.setGraves(m.gravesOfHalf(b, false)) }

func (fencePart) erase(a *entryWriter, ids *index.Set) { a.digGraves(ids) }
