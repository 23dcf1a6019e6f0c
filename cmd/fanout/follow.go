package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strconv"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
	"github.com/fanoutdb/fanout/internal/cluster/spread"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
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
	handed, err := spread.Saved(f.data)
	if err != nil {
		log.Warn("starting without the saved topology, which peers will supply again", "err", err)
	} else if handed != nil {
		if t, err = topology.Newer(t, handed.Topology); err != nil {
			return nil, nil, fmt.Errorf("--topology %s disagrees with %s, which this node was handed (`fanout topology --url` prints the cluster's): %w", f.topology, spread.SavedIn(f.data), err)
		}
	}
	if len(f.join) == 0 {
		return t, handed, nil
	}
	fetched, err := f.fetchTopology(ctx, role, t)
	switch {
	case err == nil:
		return fetched.Topology, fetched, nil
	case t == nil:
		return nil, nil, err
	}
	log.Warn("starting with the topology that the node has", "version", t.Version, "err", err)
	return t, handed, nil
}

// fetchTopology asks the nodes of --join in turn, until one has a topology that can replace known, which may be nil.
func (f *nodeFlags) fetchTopology(ctx context.Context, role topology.Role, known *topology.Topology) (*spread.Document, error) {
	var cluster string
	if f.credentials != "" {
		subject, err := certs.File(f.credentials).Subject()
		if err != nil {
			return nil, fmt.Errorf("--credentials %s: %w", f.credentials, err)
		}
		cluster = subject.Cluster
	}
	var failures []error
	for _, address := range f.join {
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
		if err == nil {
			return d, nil
		}
		failures = append(failures, fmt.Errorf("--join %s: %w", address, err))
	}
	return nil, errors.Join(failures...)
}

// rpcAddress reads an address of --join.
func rpcAddress(text string) (string, error) {
	host, port, err := typed.Address(text, storePort+rpcOffset)
	return net.JoinHostPort(host, strconv.Itoa(port)), err
}

// followTopology adopts the topology file if it has changed since it was last seen.
func (n *node) followTopology(seen os.FileInfo) os.FileInfo {
	info, err := os.Stat(n.topology)
	if err != nil || seen != nil && os.SameFile(info, seen) && info.ModTime().Equal(seen.ModTime()) && info.Size() == seen.Size() {
		return seen
	}
	if err := n.reloadTopology(); err != nil {
		n.log.Error("keeping the topology in use", "version", n.current.Load().Version, "err", err)
		if errors.As(err, new(*os.PathError)) {
			return seen // What could not be read has not been seen.
		}
	}
	return info
}

func (n *node) reloadTopology() error {
	next, err := topology.Load(n.topology)
	if err != nil {
		return err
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
