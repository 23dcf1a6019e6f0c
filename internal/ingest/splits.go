package ingest

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Each batch, and each call of package ha, names the hashes that it was cut for. A shard that has since split does
// nothing with it, and says so. The router then waits until the feed tells of the split, and cuts the work again.

// Splits tells which shard owns each hash.
type Splits interface {
	Layout() *topology.Layout
	// AwaitSplit returns once the Layout no longer gives a shard that range, or ctx has ended.
	AwaitSplit(ctx context.Context, shard int, had topology.Range) error
	// SplitBy returns an index of the parent's log by which it has made a split.
	SplitBy(topology.Birth) uint64
}

type noSplits struct{ layout *topology.Layout }

func (s noSplits) Layout() *topology.Layout      { return s.layout }
func (noSplits) SplitBy(b topology.Birth) uint64 { return b.Index }
func (noSplits) AwaitSplit(context.Context, int, topology.Range) error {
	return errors.New("a shard has split, and this node does not follow splits")
}

// An owner is a shard, with the hashes that some layout gives it.
type owner struct {
	shard  int
	hashes topology.Range
}

func ownerIn(layout *topology.Layout, shard int) owner { return owner{shard, layout.Range(shard)} }

func (o owner) isIn(layout *topology.Layout) bool {
	return layout.Has(o.shard) && layout.Range(o.shard) == o.hashes
}

// cutAgain deals the samples of the parts whose shards have split, or that were held for a grant, into new parts, and returns those.
func (r *request) cutAgain(layout *topology.Layout) []part {
	isMoved := func(p part) bool { return p.receipt.Moved || p.held }
	if !slices.ContainsFunc(r.parts, isMoved) {
		return nil
	}
	moved := slices.DeleteFunc(slices.Clone(r.parts), func(p part) bool { return !isMoved(p) })
	r.parts = slices.DeleteFunc(r.parts, isMoved)
	done := len(r.parts)
	r.cutBy(layout)
	for _, p := range moved {
		for n, i := 0, p.first; n < p.records; n++ {
			next := r.samples[i].next
			r.dealAgain(layout, i)
			i = next
		}
	}
	r.openPartsForExemplars()
	return r.parts[done:]
}

func (r *request) dealAgain(layout *topology.Layout, i int32) {
	s := &r.samples[i]
	series := &r.series[s.series]
	if series.grant == denied {
		r.leaveOut(s, overTenantLimit, &part{request: r})
		return
	}
	p := r.openPart(layout.Owner(series.hash))
	if series.unknown && (p.records == 0 || r.samples[p.last].series != s.series) {
		p.unknown++
	}
	p.link(i)
}

// A splitError says that a call was cut for a shard that has split, and has a layout which knows of that.
type splitError struct{ layout *topology.Layout }

func (splitError) Error() string { return "the shard has split" }

// byOwner deals items to the shards that own their hashes, and does each shard's work, for
// callsAtOnce shards at a time. The items of a shard that has split are dealt again.
func byOwner[T any](layout *topology.Layout, items []T, hash func(T) topology.Hash, do func(to owner, own []T) error) error {
	work := map[int][]T{}
	for _, item := range items {
		shard := layout.Owner(hash(item))
		work[shard] = append(work[shard], item)
	}
	var calls errgroup.Group
	calls.SetLimit(callsAtOnce)
	for shard, own := range work {
		calls.Go(func() error {
			err := do(ownerIn(layout, shard), own)
			if split, ok := errors.AsType[splitError](err); ok {
				return byOwner(split.layout, own, hash, do)
			}
			return err
		})
	}
	return calls.Wait()
}

// everyOwner does some work for each shard that has any of the hashes. For one that has split, it does so for all its parts.
func everyOwner(layout *topology.Layout, hashes topology.Range, do func(owner) error) error {
	var calls errgroup.Group
	calls.SetLimit(4 * callsAtOnce)
	for shard := range layout.All() {
		to := ownerIn(layout, shard)
		if to.hashes.Last < hashes.First || to.hashes.First > hashes.Last {
			continue
		}
		calls.Go(func() error {
			err := do(to)
			if split, ok := errors.AsType[splitError](err); ok {
				return everyOwner(split.layout, to.hashes, do)
			}
			return err
		})
	}
	return calls.Wait()
}
