package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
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

// check goes by the running file if the cluster does not tell. It then lets through a change that removes no store, since that may
// be what mends it. Without that file too, it lets a change through only if it reaches no query node.
func (g *topologyGuard) check(ctx context.Context, ask func(context.Context) (api.ClusterStatus, error)) error {
	removed, unknown := g.removedStores()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := ask(ctx)
	if err != nil {
		if len(removed) > 0 {
			return fmt.Errorf("this would stop the stores %v, and the cluster cannot say whether they have shards: %w", removed, err)
		}
		if unknown != nil && !isSilence(err) {
			return fmt.Errorf("cannot tell which stores this would stop (%w), and the cluster runs but does not say: %w", unknown, err)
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

// isSilence tells a request that reached nobody from one that was refused, as for its password or its certificate.
// No node speaks TLS yet before the change that turns it on.
func isSilence(err error) bool {
	op, isNetwork := errors.AsType[*net.OpError](err)
	return isNetwork && op.Op == "dial" || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, http.ErrSchemeMismatch)
}

// removedStores fails if the running file is missing or bad. That alone refuses nothing, since the change may be what replaces it.
func (g *topologyGuard) removedStores() ([]string, error) {
	if g.running == "" {
		return nil, errors.New("there is no --running-topology")
	}
	t, err := topology.Load(g.running)
	if err != nil {
		fmt.Println("Cannot read --running-topology:", err)
		return nil, err
	}
	return slices.DeleteFunc(t.Stores(), func(name string) bool { return slices.Contains(g.stores, name) }), nil
}
