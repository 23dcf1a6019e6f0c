package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strconv"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
	"github.com/fanoutdb/fanout/internal/cluster/spread"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/store"
)

// firstTopology returns the topology to start with, which is the newer of --topology and the last one
// that was handed over. It also returns that last one, if there is any.
func (f *nodeFlags) firstTopology(ctx context.Context, role topology.Role, log *slog.Logger) (*topology.Topology, *spread.Document, error) {
	if f.topology == "" && len(f.join) == 0 {
		return nil, nil, errors.New("give --topology, or --join with the RPC address of a running node")
	}
	var t *topology.Topology
	var err error
	if f.topology != "" {
		if t, err = topology.Load(f.topology); err != nil {
			return nil, nil, err
		}
	}
	handed, damage := spread.Saved(f.data)
	if damage != nil {
		log.Warn("starting without the saved topology, which peers will supply again", "err", damage)
	} else if handed != nil {
		if t, err = topology.Newer(t, handed.Topology); err != nil {
			return nil, nil, fmt.Errorf("--topology %s disagrees with %s, which this node was handed (`fanout topology --url` prints the cluster's): %w", f.topology, spread.SavedIn(f.data), err)
		}
	}
	addresses := slices.Clone(f.join)
	if t != nil && (damage != nil || store.HasLaterShards(f.data, t)) {
		for _, peer := range t.Nodes {
			if peer.Name != f.name {
				addresses = append(addresses, peer.RPC)
			}
		}
	}
	if len(addresses) == 0 {
		return t, handed, nil
	}
	fetched, err := f.fetchTopology(ctx, role, t, addresses)
	switch {
	case err == nil:
		return fetched.Topology, fetched, nil
	case t == nil:
		return nil, nil, err
	}
	log.Warn("starting with the topology that the node has", "version", t.Version, "err", err)
	return t, handed, nil
}

// fetchTopology asks some nodes in turn, until one has a topology that suits this node and can replace known, which may be nil.
// If none suits it, it returns one all the same, so that the start can say why.
func (f *nodeFlags) fetchTopology(ctx context.Context, role topology.Role, known *topology.Topology, addresses []string) (*spread.Document, error) {
	var cluster string
	if f.credentials != "" {
		subject, err := certs.File(f.credentials).Subject()
		if err != nil {
			return nil, fmt.Errorf("--credentials %s: %w", f.credentials, err)
		}
		cluster = subject.Cluster
	}
	var failures []error
	var unsuited *spread.Document
	for _, address := range addresses {
		id, err := f.identity(cluster, topology.Node{Name: f.name, Role: role}, address)
		if err != nil {
			return nil, err
		}
		peers := transport.NewPeers(id, new(topology.Topology))
		d, err := spread.Join(ctx, peers, id.Credentials, address)
		peers.Close()
		if err == nil && known != nil {
			err = d.CheckReplaces(known)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("--join %s: %w", address, err))
		} else if _, listed := d.Node(f.name); listed && !store.HasLaterShards(f.data, d.Topology) {
			return d, nil
		} else {
			unsuited = d
		}
	}
	if unsuited != nil {
		return unsuited, nil
	}
	return nil, errors.Join(failures...)
}

// rpcAddress reads an address of --join.
func rpcAddress(text string) (string, error) {
	host, port, err := typed.Address(text, storePort+rpcOffset)
	return net.JoinHostPort(host, strconv.Itoa(port)), err
}

// followTopology adopts the topology file if it has changed since it was last seen.
func (n *node) followTopology(ctx context.Context, seen os.FileInfo) os.FileInfo {
	info, err := os.Stat(n.topology)
	if err != nil || seen != nil && os.SameFile(info, seen) && info.ModTime().Equal(seen.ModTime()) && info.Size() == seen.Size() {
		return seen
	}
	if err := n.reloadTopology(ctx); errors.Is(err, errPutOff) {
		return seen
	} else if err != nil {
		n.log.Error("keeping the topology in use", "version", n.current.Load().Version, "err", err)
		if errors.As(err, new(*os.PathError)) {
			return seen // What could not be read has not been seen.
		}
	}
	return info
}

var errPutOff = errors.New("query nodes have yet to get the topology")

func (n *node) reloadTopology(ctx context.Context) error {
	next, err := topology.Load(n.topology)
	if err != nil {
		return err
	}
	if n.keeper.PutsOff(ctx, next) {
		return errPutOff
	}
	return n.keeper.FollowFile(next)
}

// adoptTopology is for the node's Keeper, which has checked next.
func (n *node) adoptTopology(next *topology.Topology) error {
	n.peers.SetTopology(next)
	if err := n.service.Load().setTopology(next); err != nil {
		return err
	}
	n.current.Store(next)
	return nil
}
