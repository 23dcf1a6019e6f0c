package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/typed"
)

// A topologyGuard runs before the Helm chart makes its pods from some topology. Kubernetes would stop
// the stores which that lacks in all zones at once, whether or not the nodes accept it.
type topologyGuard struct {
	version int      // of that topology
	stores  []string // likewise
	running string   // the path of the one from which the present pods were made
}

func (g *topologyGuard) add(cmd *kingpin.CmdClause) {
	cmd.Flag("topology-at-most", "Check only that a topology of this version can take the place of the cluster's.").PlaceHolder("N").IntVar(&g.version)
	cmd.Flag("keeping-stores", "The stores of that topology. The others of --running-topology must hold nothing.").PlaceHolder("NAME,...").
		SetValue(list(&g.stores, typed.List(func(name string) (string, error) { return name, nil })))
	cmd.Flag("running-topology", "The file from which the running stores were started, if it exists.").PlaceHolder("FILE").SetValue(optional(&g.running, typed.Path))
}

// check goes by the running file if the cluster does not answer. It then lets through a change that removes no store, since that may be what mends it.
func (g *topologyGuard) check(ctx context.Context, ask func(context.Context) (api.ClusterStatus, error)) error {
	removed := g.removedStores()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := ask(ctx)
	if err != nil {
		if len(removed) > 0 {
			return fmt.Errorf("this would stop the stores %v, and the cluster cannot say whether they have shards: %w", removed, err)
		}
		fmt.Println("Cannot see the cluster's topology:", err)
		return nil
	}
	if status.TopologyVersion > g.version {
		return fmt.Errorf("the cluster has version %d of the topology, and cannot go back to %d: that would stop stores that have shards", status.TopologyVersion, g.version)
	}
	for _, store := range status.Stores {
		if len(store.Replicas) > 0 && slices.Contains(removed, store.Name) {
			return fmt.Errorf("this would stop %s, which has shards: retire it in the topology that is in use, and wait until they have moved", store.Name)
		}
	}
	return nil
}

// removedStores returns none if the file is missing or bad, since the change may be what replaces it.
func (g *topologyGuard) removedStores() []string {
	if g.running == "" {
		return nil
	}
	t, err := topology.Load(g.running)
	if err != nil {
		fmt.Println("Cannot read --running-topology:", err)
		return nil
	}
	return slices.DeleteFunc(t.Stores(), func(name string) bool { return slices.Contains(g.stores, name) })
}
