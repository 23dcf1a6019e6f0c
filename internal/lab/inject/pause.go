// Package inject wounds a cluster on this machine for as long as a context lasts.
//
// A wound touches only the cluster's own processes and ports, and is undone
// before its function returns.
package inject

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
)

// Zone returns the stores of one zone: one replica of every shard.
func Zone(c *launch.Cluster, zone string) (stores []*launch.Node) {
	for _, n := range c.Role(topology.Store) {
		if n.Zone == zone {
			stores = append(stores, n)
		}
	}
	return stores
}

// Pause stops the nodes' processes until ctx ends.
func Pause(ctx context.Context, nodes ...*launch.Node) error {
	err := signal(nodes, syscall.SIGSTOP)
	if err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, signal(nodes, syscall.SIGCONT))
}

func signal(nodes []*launch.Node, sig syscall.Signal) (err error) {
	for _, n := range nodes {
		err = errors.Join(err, n.Signal(sig))
	}
	return err
}

const stragglerPause = 2 * time.Second

// Stragglers keeps a changing 1% of the stores, and at least one, in a pause of
// two seconds until ctx ends.
func Stragglers(ctx context.Context, c *launch.Cluster, seed uint64) error {
	stores, random := c.Role(topology.Store), rand.New(rand.NewPCG(seed, 0))
	for ctx.Err() == nil {
		random.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
		pause, cancel := context.WithTimeout(ctx, stragglerPause)
		err := Pause(pause, stores[:(len(stores)+99)/100]...)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}
