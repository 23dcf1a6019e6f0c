package load

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/inject"
	"github.com/fanoutdb/fanout/internal/launch"
	"github.com/fanoutdb/fanout/internal/topology"
)

// Faults lists what can befall the cluster. An external fault is one that
// something else injects, at about Config.FaultAt.
var Faults = []string{"pause-zone", "cut-zone", "stragglers", "none", "external"}

func (c Config) injects() bool { return c.Fault != "none" && c.Fault != "external" }

// checkFault refuses, before anything is sent, a run that could not go on.
func (r *run) checkFault() error {
	switch {
	case r.FaultAt >= r.Duration:
		return errors.New("--fault-at must be less than --duration")
	case r.Cluster == nil && (r.injects() || r.Restart > 0):
		return errors.New("faults and restarts need a cluster that `fanout up` runs on this machine: use --fault none or --fault external")
	case r.injects() && len(inject.Zone(r.Cluster, r.Zone)) == 0:
		return fmt.Errorf("the cluster has no stores in zone %q", r.Zone)
	case r.Restart > 0 && len(r.Cluster.Role(topology.Query)) < 2:
		return errors.New("--restart needs a second query node, to serve meanwhile")
	case r.Fault == "cut-zone":
		return inject.CanCut()
	}
	return nil
}

// wound starts the fault at its time, and keeps it up to the end of the run.
func (r *run) wound(ctx context.Context) error {
	if !r.injects() || !r.until(ctx, r.WarmUp+r.FaultAt) {
		return nil
	}
	fmt.Fprintln(r.Progress, "the fault begins:", r.Fault)
	switch r.Fault {
	case "pause-zone":
		return inject.Pause(ctx, inject.Zone(r.Cluster, r.Zone)...)
	case "cut-zone":
		return inject.Cut(ctx, r.Cluster, inject.Zone(r.Cluster, r.Zone)...)
	}
	return inject.Stragglers(ctx, r.Cluster, r.Seed)
}

// restart replaces the last query node with a cold one, once the measurement is
// over. As a load balancer would, it sends the node nothing until it is ready.
// The new process is a child of this one, and ends with it.
func (r *run) restart(ctx context.Context) error {
	end := r.WarmUp + r.Duration
	if r.Restart == 0 || !r.until(ctx, end) {
		return nil
	}
	nodes := r.Cluster.Role(topology.Query)
	node := nodes[len(nodes)-1]
	var others []string
	for _, n := range nodes[:len(nodes)-1] {
		others = append(others, n.URL())
	}
	all := r.client.Swap(client.New(others...))
	r.until(ctx, end+2*time.Second) // its requests drain, and its counters are read
	if err := kill(ctx, node); err != nil {
		return err
	}
	killed := time.Since(r.began)
	if _, err := node.Start(); err != nil {
		return err
	}
	if err := node.WaitReady(ctx); err != nil {
		return err
	}
	all.Close()
	r.client.Swap(all).Close()
	r.report.Restart = &Restart{Node: node.Name, At: Latency(killed), Ready: Latency(time.Since(r.began) - killed)}
	fmt.Fprintf(r.Progress, "%s is back, cold, and will end with this run\n", node.Name)
	return nil
}

func kill(ctx context.Context, node *launch.Node) error {
	err := node.Signal(syscall.SIGKILL)
	for err == nil && ctx.Err() == nil && node.Signal(0) == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return err
}
