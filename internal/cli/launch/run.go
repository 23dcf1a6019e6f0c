package launch

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// stopGrace is how long a node may take to end by itself. A node that is
// killed instead loses nothing that it has acknowledged.
const stopGrace = 8 * time.Second

// A run is the processes of one cluster, in the order of its nodes.
type run struct {
	cluster   *Cluster
	processes []*Process
	log       *slog.Logger
}

// start returns once every node is ready, or one has died.
func (r *run) start(ctx context.Context) error {
	r.log.Info("starting nodes", "stores", len(r.cluster.Role(topology.Store)), "queries", len(r.cluster.Role(topology.Query)))
	for i := range r.cluster.Nodes {
		p, err := r.cluster.Nodes[i].Start()
		if err != nil {
			return err
		}
		r.processes = append(r.processes, p)
	}

	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var g errgroup.Group
	for i, p := range r.processes {
		n := &r.cluster.Nodes[i]
		go func() {
			select {
			case <-p.Done():
				fail(fmt.Errorf("%s did not start (%s). %s ends with:\n%s", n.Name, p.Outcome(), n.Log, p.Tail(5)))
			case <-ctx.Done():
			}
		}()
		g.Go(func() error { return r.await(ctx, n) })
	}
	return g.Wait()
}

// await has no deadline, since a large store may need minutes, but it says what it waits for.
func (r *run) await(ctx context.Context, n *Node) error {
	for {
		round, cancel := context.WithTimeout(ctx, 30*time.Second)
		err := n.WaitReady(round)
		if err == nil && n.Role == topology.Query {
			err = n.waitFor(round, strongProbe)
		}
		cancel()
		if err == nil || ctx.Err() != nil {
			return context.Cause(ctx)
		}
		r.log.Warn("still waiting", "reason", err, "log", n.Log)
	}
}

// watch reports the death of a node's process, unless ctx has ended.
func (r *run) watch(ctx context.Context, n Node, p *Process) {
	// Ctrl-C reaches the nodes too, and may reach them first.
	if outcome := p.Outcome(); ctx.Err() == nil && !outcome.Success() {
		r.log.Warn("a node has died; its argv in cluster.json starts it again", "node", n.Name, "outcome", outcome, "log", n.Log)
	}
}

func (r *run) stop() {
	r.log.Info("stopping nodes")
	stopAll(r.processes)
}

func stopAll(processes []*Process) {
	var wg sync.WaitGroup
	for _, p := range processes {
		wg.Go(func() { p.Stop(stopGrace) })
	}
	wg.Wait()
}
