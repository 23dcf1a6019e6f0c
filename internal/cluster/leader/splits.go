package leader

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Each batch, and each call to a leader, names the hashes that it was cut for. A shard that has since split does
// nothing with it, and says so. The caller then waits until the feed tells of the split, and cuts the work again.

// Splits tells which shard owns each hash.
type Splits interface {
	Layout() *topology.Layout
	// AwaitSplit returns once the Layout no longer gives a shard that range, or ctx has ended.
	AwaitSplit(ctx context.Context, shard int, had topology.Range) error
	// SplitBy returns an index of the parent's log by which it has made a split.
	SplitBy(topology.Birth) uint64
}

// Fixed returns the Splits of a layout that never changes.
func Fixed(layout *topology.Layout) Splits { return noSplits{layout} }

type noSplits struct{ layout *topology.Layout }

func (s noSplits) Layout() *topology.Layout      { return s.layout }
func (noSplits) SplitBy(b topology.Birth) uint64 { return b.Index }
func (noSplits) AwaitSplit(context.Context, int, topology.Range) error {
	return errors.New("a shard has split, and this node does not follow splits")
}

// An Owner is a shard, with the hashes that some layout gives it.
type Owner struct {
	Shard  int
	Hashes topology.Range
}

// OwnerIn returns a shard with the hashes that it has in a layout.
func OwnerIn(layout *topology.Layout, shard int) Owner { return Owner{shard, layout.Range(shard)} }

// IsIn reports whether a layout still gives the shard just those hashes.
func (o Owner) IsIn(layout *topology.Layout) bool {
	return layout.Has(o.Shard) && layout.Range(o.Shard) == o.Hashes
}

// CallsAtOnce is how many shards one request or one sweep calls at a time.
const CallsAtOnce = 16

// A SplitError says that a call was cut for a shard that has split, and has a layout which knows of that.
type SplitError struct{ Layout *topology.Layout }

func (SplitError) Error() string { return "the shard has split" }

// ByOwner deals items to the shards that own their hashes, and does each shard's work, for
// CallsAtOnce shards at a time. The items of a shard that has split are dealt again.
func ByOwner[T any](layout *topology.Layout, items []T, hash func(T) topology.Hash, do func(to Owner, own []T) error) error {
	work := map[int][]T{}
	for _, item := range items {
		shard := layout.Owner(hash(item))
		work[shard] = append(work[shard], item)
	}
	var calls errgroup.Group
	calls.SetLimit(CallsAtOnce)
	for shard, own := range work {
		calls.Go(func() error {
			err := do(OwnerIn(layout, shard), own)
			if split, ok := errors.AsType[SplitError](err); ok {
				return ByOwner(split.Layout, own, hash, do)
			}
			return err
		})
	}
	return calls.Wait()
}

// EveryOwner does some work for each shard that has any of the hashes. For one that has split, it does so for all its parts.
func EveryOwner(layout *topology.Layout, hashes topology.Range, do func(Owner) error) error {
	var calls errgroup.Group
	calls.SetLimit(4 * CallsAtOnce)
	for shard := range layout.All() {
		to := OwnerIn(layout, shard)
		if to.Hashes.Last < hashes.First || to.Hashes.First > hashes.Last {
			continue
		}
		calls.Go(func() error {
			err := do(to)
			if split, ok := errors.AsType[SplitError](err); ok {
				return EveryOwner(split.Layout, to.Hashes, do)
			}
			return err
		})
	}
	return calls.Wait()
}
