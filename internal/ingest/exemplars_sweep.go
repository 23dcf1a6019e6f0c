package ingest

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Each exemplar is kept with the write.Date at which it came. If its series is gone, or was created later, it has
// been deleted since, or lost to a restore. So a node need not be told what was deleted while it was away.

const sweepEvery, sweptAtOnce = time.Second, 4096

// exemplarSweeps says which deletions the exemplars have been checked against.
type exemplarSweeps struct {
	turn       chan struct{} // is full during a sweep, and guards the next two
	through    map[int]int64 // by shard; nil if a sweep is due anyway
	generation uint64        // of the shards' logs
	latest     atomic.Int64  // the last deletion for which a sweep has begun
	missed     atomic.Bool   // exemplars from before that have been added since
	doubted    atomic.Int64  // see DoubtExemplars
}

func (r *Router) startSweepingExemplars() {
	if r.exemplars.IsEmpty() { // or else the node may have missed a restore
		r.exemplarSweeps.through = map[int]int64{}
	}
	go func() {
		for ; r.ctx.Err() == nil; sleep.For(r.ctx, sweepEvery) {
			_ = r.SweepExemplars(r.ctx) // A read or a purge reports it.
		}
	}()
}

// DoubtExemplars makes a sweep due, once for each stamp of a purge. The node may have missed a deletion that found no stored series.
func (r *Router) DoubtExemplars(stamp int64) {
	if s := &r.exemplarSweeps; stamp > s.doubted.Load() {
		s.missed.Store(true)
		s.doubted.Store(stamp)
	}
}

// SweepExemplars drops the exemplars of the series that were deleted or lost, as far as this node has heard of deletions and restores.
func (r *Router) SweepExemplars(ctx context.Context) error {
	if r.version() < version.V3 {
		return nil
	}
	s := &r.exemplarSweeps
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return fmt.Errorf("they are being checked against a deletion: %w", ctx.Err())
	}
	if s.missed.Swap(false) {
		s.through = nil
	}
	generation, layout, due := r.leaders.Histories.Generation(), r.leaders.Splits.Layout(), map[int]int64{}
	for shard := range layout.All() {
		at, _, err := r.leaders.Histories.LastDeletion(ctx, shard, math.MinInt64)
		if err != nil {
			return err
		}
		if at != 0 {
			due[shard] = at
			s.latest.Store(max(s.latest.Load(), at))
		}
	}
	if s.through != nil && generation == s.generation && maps.Equal(due, s.through) {
		return nil
	}
	doubted := map[int][]labels.Labels{}
	for _, series := range r.exemplars.Series() {
		var hash topology.Hash
		series.Range(func(l labels.Label) { hash.Add(l.Name, l.Value) })
		shard := layout.Owner(hash) // even if that has deleted nothing: it may never have had the series
		doubted[shard] = append(doubted[shard], series)
	}
	var calls errgroup.Group
	calls.SetLimit(leader.CallsAtOnce)
	for shard, all := range doubted {
		for series := range slices.Chunk(all, sweptAtOnce) {
			calls.Go(func() error {
				serials, err := r.serialsOf(ctx, leader.OwnerIn(layout, shard), due[shard], series)
				if err == nil {
					r.exemplars.DropBefore(series, serials)
				}
				return err
			})
		}
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	if generation != s.generation {
		s.doubted.Store(0) // Stamps may have gone back.
	}
	s.through, s.generation = due, generation
	r.exemplars.Purge() // The files may have series that the table has evicted.
	return nil
}

// serialsOf asks one replica after another, until one has the deletion with some stamp.
func (r *Router) serialsOf(ctx context.Context, of leader.Owner, deletedAt int64, series []labels.Labels) (serials []write.Date, err error) {
	census := deletion.Census{Shard: of.Shard, Hashes: of.Hashes, DeletedAt: deletedAt}
	for _, ls := range series {
		census.Series = append(census.Series, samples.DigestOf(samples.AppendKey(nil, ls)))
	}
	holders := slices.DeleteFunc(slices.Clone(r.leaders.Holders(of.Shard)), func(name string) bool { return r.leaders.Histories.Doubts(of.Shard, name) })
	slices.SortStableFunc(holders, func(a, b string) int {
		return int(r.leaders.Peers.Apart(a).Health()) - int(r.leaders.Peers.Apart(b).Health())
	})
	err = fmt.Errorf("no replica of shard %d is in reach", of.Shard)
	for _, name := range holders {
		asking, cancel := context.WithTimeout(ctx, leader.RollCallTimeout)
		serials, err = deletion.Serials(asking, r.leaders.Peers.Apart(name), census)
		if cancel(); err == nil {
			break
		}
	}
	return serials, err
}
