package upgrade

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/upgrade/upgradepb"
)

// Cluster version 3 stores one sender's samples of an HA group, and version 4 stores every sender's. So
// the stores must have the memory for a second copy of those series before the version rises.

const (
	pairsMethod = "pairs"
	// countPatience is how long a store has to go through its series.
	countPatience = 20 * time.Second
)

// Pairs is what one store knows of HA groups at cluster version 3.
type Pairs struct {
	Store     string
	HasGroups bool // one of its shards decides for some
	// Series counts those that its replicas are being written, and Paired those among them that HA senders write.
	// Room is how many its memory is meant for.
	Series, Paired, Room int64
	// IndexFull says that the copies would take some replica past the stored series that its memory allows.
	IndexFull bool
}

// ServePairs has a store answer AskPairs.
func ServePairs(server *transport.Server, count func() (Pairs, error)) {
	server.Share(pairsMethod)
	server.Handle(pairsMethod, func(context.Context, []byte) ([]byte, error) {
		p, err := count()
		return wire.Marshal(&upgradepb.Pairs{HasGroups: p.HasGroups, Series: p.Series, Paired: p.Paired, Room: p.Room, IndexFull: p.IndexFull}), err
	})
}

// AskPairs asks some stores at once.
func AskPairs(ctx context.Context, peers *transport.Peers, stores []topology.Node) ([]Pairs, error) {
	ctx, cancel := context.WithTimeout(ctx, countPatience)
	defer cancel()
	all := make([]Pairs, len(stores))
	var calls errgroup.Group
	for i, store := range stores {
		calls.Go(func() error {
			var p upgradepb.Pairs
			reply, err := peers.Get(store.Name).Call(ctx, pairsMethod, nil)
			if err = cmp.Or(err, wire.Unmarshal(reply, &p)); err != nil {
				return failure.New(failure.Unavailable, "%s has not counted the series of HA groups: %v", store.Name, err)
			}
			all[i] = Pairs{store.Name, p.HasGroups, p.Series, p.Paired, p.Room, p.IndexFull}
			return nil
		})
	}
	return all, calls.Wait()
}

// need returns how many series the store would be written with a second sender's copies.
func (p Pairs) need() int64 { return p.Series + p.Paired }

// isShort spares a store that the copies would hardly add to, however full it is.
func (p Pairs) isShort() bool {
	const slight = 16
	return p.Paired > 0 && p.IndexFull || p.need() > p.Room && p.Paired > p.Series/slight
}

// CheckRoom returns an error that says which stores lack the memory for copies, and what to do.
func CheckRoom(stores []Pairs) error {
	short := slices.DeleteFunc(slices.Clone(stores), func(p Pairs) bool { return !p.isShort() })
	if len(short) == 0 || !slices.ContainsFunc(stores, func(p Pairs) bool { return p.HasGroups }) {
		return nil
	}
	worst := slices.MaxFunc(short, func(a, b Pairs) int {
		return cmp.Compare(float64(a.need())/float64(max(a.Room, 1)), float64(b.need())/float64(max(b.Room, 1)))
	})
	why := fmt.Sprintf("%s would be written %d series in place of %d, and its --memory-limit is meant for %d", worst.Store, worst.need(), worst.Series, worst.Room)
	if worst.need() <= worst.Room {
		why = fmt.Sprintf("%s would have more series, idle ones included, than its --memory-limit allows", worst.Store)
	}
	return failure.New(failure.Execution, "cluster version 4 stores the samples of both senders of an HA pair, and %d of the stores lack the memory for that: %s. "+
		"Raise --memory-limit to 1 KiB for each series, or add stores, and then finish the upgrade", len(short), why)
}
