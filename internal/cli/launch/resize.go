package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/client"
)

// A resizer changes the number of stores of a running cluster. The topology has all that it has decided, so the
// next request takes up one that was cut short.
type resizer struct {
	*run
	folder *Folder
	cfg    Config
	ports  *Ports
}

// begin saves a topology with so many active stores, and starts those that are new.
func (r *resizer) begin(ctx context.Context, stores int) error {
	if most := portCount/2 - len(r.cluster.Role(topology.Query)); stores < topology.Replicas || stores > most {
		return fmt.Errorf("a cluster on this machine can have from %d to %d stores, not %d", topology.Replicas, most, stores)
	}
	t, err := r.folder.loadTopology()
	if err != nil {
		return err
	}
	edited := *t
	if edited.Nodes, err = r.withStores(slices.Clone(t.Nodes), stores); err != nil {
		return err
	}
	if !slices.Equal(edited.Nodes, t.Nodes) {
		if t, err = edited.RebalancedWithSplits(); err != nil {
			return err
		}
		r.log.Info("resizing", "stores", stores, "shards", len(t.Shards))
	}
	if err := r.adopt(t); err != nil {
		return err
	}
	for _, n := range t.WithRole(topology.Store) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if r.cluster.Node(n.Name) == nil && checkIdle(r.folder.Data(n.Name)) == nil { // or somebody has started it by hand
			err = errors.Join(err, r.startStore(ctx, n))
		}
	}
	return errors.Join(err, r.cluster.write(r.folder.Path))
}

func (r *resizer) adopt(t *topology.Topology) error {
	if err := t.Save(r.folder.topologyPath()); err != nil {
		return err
	}
	r.folder.Topology = t
	return nil
}

// withStores retires or adds stores, so that the zones stay as equal as they can.
func (r *resizer) withStores(nodes []topology.Node, stores int) (_ []topology.Node, err error) {
	sizes, active := map[string]int{}, 0
	for _, n := range nodes {
		if n.Role == topology.Store && !n.Retired {
			sizes[n.Zone], active = sizes[n.Zone]+1, active+1
		}
	}
	zones := slices.Sorted(maps.Keys(sizes))
	bySize := func(a, b string) int { return cmp.Or(cmp.Compare(sizes[a], sizes[b]), cmp.Compare(a, b)) }
	last := func(zone string, retired bool) int {
		for i, n := range slices.Backward(nodes) {
			if n.Role == topology.Store && n.Zone == zone && n.Retired == retired {
				return i
			}
		}
		return -1
	}
	for ; active > stores; active-- {
		zone := slices.MaxFunc(zones, bySize)
		nodes[last(zone, false)].Retired = true
		sizes[zone]--
	}
	for number := 0; active < stores; active++ {
		zone := slices.MinFunc(zones, bySize)
		sizes[zone]++
		if i := last(zone, true); i >= 0 {
			nodes[i].Retired = false
			continue
		}
		n := topology.Node{Role: topology.Store, Zone: zone}
		for ; !r.isFree(n.Name, nodes); number++ {
			n.Name = fmt.Sprint("store-", number)
		}
		if err := r.ports.claimFor(&n); err != nil {
			return nil, err
		}
		nodes = append(nodes, n)
	}
	return nodes, nil
}

// isFree reports whether a new store may have a name. One that was removed comes back with its folder, unless it still runs.
func (r *resizer) isFree(name string, nodes []topology.Node) bool {
	return name != "" && !slices.ContainsFunc(nodes, func(n topology.Node) bool { return n.Name == name }) && checkIdle(r.folder.Data(name)) == nil
}

func (r *resizer) startStore(ctx context.Context, listed topology.Node) error {
	n := r.folder.describe(r.cfg, listed, listed.HTTP)
	p, err := n.Start()
	if err != nil {
		return err
	}
	go r.watch(ctx, n, p)
	at := len(r.cluster.Role(topology.Store))
	r.cluster.Nodes, r.processes = slices.Insert(r.cluster.Nodes, at, n), slices.Insert(r.processes, at, p)
	return nil
}

// finish waits for the shards to split and move, and then removes the retired stores.
func (r *resizer) finish(ctx context.Context, show func(progress string)) error {
	var queries []*client.Client
	for _, n := range r.cluster.Role(topology.Query) {
		queries = append(queries, n.Client())
	}
	t := r.folder.Topology
	if err := client.AwaitDeparture(ctx, t, show, queries...); err != nil {
		return err
	}
	r.cluster.Shards = t.Shards
	kept := slices.DeleteFunc(slices.Clone(t.Nodes), func(n topology.Node) bool { return n.Retired })
	if len(kept) == len(t.Nodes) {
		return r.cluster.write(r.folder.Path)
	}
	if err := r.adopt(t.WithNodes(kept)); err != nil {
		return err
	}
	err := client.AwaitPlacement(ctx, r.folder.Topology, show, queries...) // so that nobody misses them
	r.stopUnlisted()
	return errors.Join(err, r.cluster.write(r.folder.Path))
}

func (r *resizer) stopUnlisted() {
	var unlisted []*Process
	for i := len(r.processes) - 1; i >= 0; i-- {
		if _, listed := r.folder.Topology.Node(r.cluster.Nodes[i].Name); !listed {
			unlisted = append(unlisted, r.processes[i])
			r.cluster.Nodes, r.processes = slices.Delete(r.cluster.Nodes, i, i+1), slices.Delete(r.processes, i, i+1)
		}
	}
	stopAll(unlisted)
}
