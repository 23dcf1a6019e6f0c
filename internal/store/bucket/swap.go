package bucket

import (
	"errors"
	"path"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A swapper gives the store's replicas the stubs that their shards list.
//
// It goes by the state in the very checkpoint whose blocks it replaces. If a period is clean there, those have just the objects' samples, and
// no entry that is replayed from there reads them. Whatever has been written since is in other blocks, or in a head.
type swapper struct {
	*Worker
	pauses map[[2]int64]pause // by shard and period
}

func newSwapper(k *Worker) *swapper { return &swapper{Worker: k} }

// awaitsSwap reports whether a period is clean, and the replica has anything else of it than its stubs.
func awaitsSwap(r *shard.Replica, p *shardpb.ColdPeriod) bool {
	if !shard.IsClean(p) {
		return false
	}
	var keys []string
	for _, d := range p.Days {
		keys = append(keys, d.Block.Key)
	}
	for _, f := range p.Cells {
		keys = append(keys, f.Cells.Key)
	}
	return !r.Samples().HasJust(p.Start, p.Through, keys)
}

func (s *swapper) look() {
	pauses := map[[2]int64]pause{}
	for _, r := range s.Replicas() {
		c, failed := r.Cold(), false
		for _, p := range c.GetPeriods() {
			if !awaitsSwap(r, p) || !r.Status().Serving {
				continue
			}
			key := [2]int64{int64(r.ID), p.Start}
			if pauses[key] = s.pauses[key]; failed || !pauses[key].isOver() {
				continue
			}
			if err := s.swap(r, p.Start, max(p.ListedAt, c.Fence)); err != nil && !errors.Is(err, samples.ErrChanged) {
				pauses[key], failed = pauses[key].longer(longestShardPause), true
				s.fail("swap", "a replica keeps its own copy of cold days for now", err, "shard", r.ID, "from", dateOf(p.Start))
			}
		}
	}
	s.pauses = pauses
}

func (s *swapper) swap(r *shard.Replica, start int64, index uint64) error {
	w, err := s.open(s.ctx, r, start, index)
	if err != nil {
		return err
	}
	defer w.close()
	if !awaitsSwap(r, w.old) {
		return nil
	}
	var names []string
	var lacking []samples.Object
	has := r.Samples().Stubs()
	add := func(whole, stub *shardpb.Object) {
		if names = append(names, path.Base(stub.Key)); !slices.Contains(has, objectOf(whole)) {
			lacking = append(lacking, objectOf(stub))
		}
	}
	for _, d := range w.old.Days {
		add(d.Block, d.Stub)
	}
	for _, f := range w.old.Cells {
		add(f.Cells, f.Stub)
	}
	if err := w.get(s.ctx, lacking...); err != nil {
		return err
	}
	for _, o := range lacking {
		if err := fsync.Path(w.pathOf(o.Key)); err != nil {
			return err
		}
	}
	return w.Swap(w.old.Through, names, w.dir)
}
