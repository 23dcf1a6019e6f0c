package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/inject"
	"github.com/fanoutdb/fanout/internal/lab/workload"
)

// Faults lists what can befall the cluster. An external fault is one that
// something else injects, from about Config.FaultAt to about Config.HealAt.
var Faults = []string{"pause-zone", "cut-zone", "stragglers", "none", "external"}

func (c Config) injects() bool { return c.Fault != "none" && c.Fault != "external" }

// checkFault refuses, before anything is sent, a run that could not go on.
func (r *run) checkFault() error {
	switch {
	case r.Fault != "none" && (r.FaultAt >= r.HealAt || r.HealAt > r.Duration):
		return errors.New("--fault-at must be less than --heal-at, and that at most --duration")
	case slices.ContainsFunc(r.Bursts, func(b workload.Burst) bool { return b.At+b.Length > r.Duration }):
		return errors.New("a burst must end within --duration")
	case r.Share.Of > 1 && (r.Begin.IsZero() || r.Cluster != nil):
		return errors.New("generators that share a run need the same --begin, and --topology or --url")
	case r.Share.Index == 0 && len(r.Peers) != r.Share.Of-1 || r.Share.Index > 0 && r.Listener == nil:
		return errors.New("the first generator needs a --peer for each other one, and those need --listen")
	case r.Cold && (r.WarmUp > 0 || r.Prime):
		return errors.New("a cold run has no warm-up")
	case r.Cluster == nil && (r.injects() || r.Restart):
		return errors.New("faults and restarts need a cluster that `fanout up` runs on this machine: use --fault none or --fault external")
	case r.injects() && len(inject.Zone(r.Cluster, r.Zone)) == 0:
		return fmt.Errorf("the cluster has no stores in zone %q", r.Zone)
	case r.Fault == "cut-zone":
		return inject.CanCut()
	}
	return nil
}

// wound starts the fault at its time, and keeps it up until it is time to heal.
func (r *run) wound(ctx context.Context) error {
	if !r.injects() || !r.until(ctx, r.WarmUp+r.FaultAt) {
		return nil
	}
	fmt.Fprintln(r.Progress, "the fault begins:", r.Fault)
	defer fmt.Fprintln(r.Progress, "the fault ends")
	ctx, heal := context.WithDeadline(ctx, r.began.Add(r.WarmUp+r.HealAt))
	defer heal()
	switch r.Fault {
	case "pause-zone":
		return inject.Pause(ctx, inject.Zone(r.Cluster, r.Zone)...)
	case "cut-zone":
		return inject.Cut(ctx, r.Cluster, inject.Zone(r.Cluster, r.Zone)...)
	}
	return inject.Stragglers(ctx, r.Cluster, r.Seed)
}

// chill makes a cluster on this machine cold. Its nodes then end with this process.
func (r *run) chill(ctx context.Context) error {
	if !r.Cold || r.Fresh || r.Cluster == nil {
		return nil
	}
	fmt.Fprintln(r.Progress, "starting every node anew; they will end with this run")
	return startAnew(ctx, append(r.Cluster.Role(topology.Store), r.Cluster.Role(topology.Query)...), func(n *launch.Node) error {
		if n.Role == topology.Query {
			return os.RemoveAll(n.Data)
		}
		return nil
	})
}

// restart kills all query nodes and starts them again, with their disks. The
// requests that are due meanwhile fail. The nodes then end with this process.
func (r *run) restart(ctx context.Context) error {
	if !r.Restart || ctx.Err() != nil {
		return nil
	}
	killed := time.Since(r.began)
	r.report.Restart = &Recovery{At: Latency(killed), Ready: Failed}
	err := startAnew(ctx, r.Cluster.Role(topology.Query), func(*launch.Node) error { return nil })
	if ctx.Err() != nil {
		return nil
	}
	r.report.Restart.Ready = Latency(time.Since(r.began) - killed)
	fmt.Fprintln(r.Progress, "the query nodes are back, and will end with this run")
	return err
}

// startAnew kills the nodes, calls whileDown for each, and returns once all are ready again.
func startAnew(ctx context.Context, nodes []*launch.Node, whileDown func(*launch.Node) error) error {
	for _, step := range []func(*launch.Node) error{
		func(n *launch.Node) error { return kill(ctx, n) },
		whileDown,
		func(n *launch.Node) error { _, err := n.Start(); return err },
		func(n *launch.Node) error { return n.WaitReady(ctx) },
	} {
		var group errgroup.Group
		for _, n := range nodes {
			group.Go(func() error { return step(n) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func kill(ctx context.Context, node *launch.Node) error {
	err := node.Signal(syscall.SIGKILL)
	for err == nil && ctx.Err() == nil && node.Signal(0) == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return err
}
