package scatter

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// A route is the stores that may have a shard, the best first.
type route struct {
	Shard
	stores []*transport.Peer
	fit    int // the first so many are equally good
}

// A routing is the routes of one view.
type routing struct {
	view   *feed.View
	routes []route
}

// routes orders each shard's holders. Most fragments take the view's first choice, so that they share messages.
func (s *Scatterer) routes(view *feed.View) []route {
	if last := s.routing.Load(); last != nil && last.view == view {
		return last.routes
	}
	all := make([]route, 0, view.Layout.Len())
	stores := make([]*transport.Peer, 0, topology.Replicas*cap(all))
	for shard, holders := range view.All() {
		from, fit := len(stores), 0
		for _, holder := range holders {
			if holder.Foreign {
				continue
			}
			stores = append(stores, s.peers.Get(holder.Store))
			if holder.Fit {
				fit++
			}
		}
		all = append(all, route{Shard{ID: shard, History: uint32(view.History(shard)), Children: view.Layout.Children(shard)}, stores[from:], fit})
	}
	s.routing.Store(&routing{view, all})
	return all
}

// routesAsOf returns the routes for the shards of an earlier layout, whose stores also answer for their later children.
func routesAsOf(layout *topology.Layout, newest []route) ([]route, error) {
	all := make([]route, 0, layout.Len())
	for _, r := range newest {
		if layout.Has(r.ID) {
			r.Children = layout.Children(r.ID)
			all = append(all, r)
		}
	}
	if len(all) < layout.Len() {
		return nil, failure.New(failure.Unavailable, "a split was undone by a restore during the query: try again")
	}
	return all, nil
}

// only returns the routes of some shards, or all of them for the empty set. Routes are in the order of their shards.
func only(shards topology.ShardSet, all []route) []route {
	n := shards.Len()
	if n == 0 || n == len(all) {
		return all
	}
	some := make([]route, 0, n)
	for shard := range shards.All() {
		i := min(shard, len(all)-1)
		for all[i].ID > shard { // The numbers have gaps while shards split.
			i--
		}
		some = append(some, all[i])
	}
	return some
}

// lostAlready returns the error for the shards whose stores have all been given up, if there are any. Reads pile up while a loss is
// being noticed. If each then asked those stores again, the last would have its refusal late, and the other stores would work for nothing.
func lostAlready(routes []route) error {
	var lost topology.ShardSet
	var reasons []string
	for i := range routes {
		r := &routes[i]
		if len(r.stores) == 0 || slices.ContainsFunc(r.stores, func(store *transport.Peer) bool { return store.Health() < transport.Lost }) {
			continue
		}
		lost.Add(r.ID)
		for _, store := range r.stores {
			store.Probe() // which dials one that may have come back
			if lost.Len() == 1 {
				reasons = append(reasons, silenceOf(store))
			}
		}
	}
	if lost.Len() == 0 {
		return nil
	}
	return GivenUp{feed.Lost(lost, reasons)}
}

// GivenUp says that no store of some shard has been heard for so long that another try is of no use.
type GivenUp struct{ error }

func (e GivenUp) Unwrap() error { return e.error }

func silenceOf(store *transport.Peer) string {
	if store.Refused() {
		return store.Name() + " refuses connections"
	}
	return store.Name() + " is silent"
}
