package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cluster/spread"
)

// topologyPath is under /api/v1/.
const topologyPath = "topology"

func spreadCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	path := localPath(cmd.Flag("topology", "The topology to hand over, as it is.").PlaceHolder("FILE").Required())
	authority := authorityFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client) error {
		t, err := topology.Load(*path)
		if err != nil {
			return err
		}
		h, err := beginHandOver(ctx, c, *path, t)
		if err != nil {
			return err
		}
		return h.finish(ctx, t, *authority)
	})
}

func authorityFlag(cmd *kingpin.CmdClause) *string {
	var path string
	cmd.Flag("authority", "The authority.pem of `fanout certs`, which signs the topology. Nodes with credentials take no other.").PlaceHolder("FILE").SetValue(optional(&path, typed.Path))
	return &path
}

// runningTopology returns the topology that a query node goes by.
func runningTopology(ctx context.Context, c *client.Client) (*topology.Topology, error) {
	var reply api.Topology
	if _, err := c.Get(ctx, topologyPath, nil, &reply); err != nil {
		return nil, err
	}
	t, err := topology.Parse([]byte(reply.YAML))
	if err != nil {
		return nil, c.Misdirected(err)
	}
	return t, nil
}

// A handOver gives a topology to a cluster.
type handOver struct {
	client  *client.Client
	running *topology.Topology
}

// beginHandOver refuses a file that lacks what the cluster has been told since, which a later version made from it would undo.
func beginHandOver(ctx context.Context, c *client.Client, path string, file *topology.Topology) (*handOver, error) {
	running, err := runningTopology(ctx, c)
	if err != nil {
		return nil, err
	}
	if err := file.CheckReplaces(running); err != nil {
		return nil, fmt.Errorf("%s cannot replace the cluster's topology, which `fanout topology --url` prints: %w", path, err)
	}
	return &handOver{c, running}, nil
}

func (h *handOver) finish(ctx context.Context, t *topology.Topology, authority string) error {
	request, err := spread.Propose(t, authority)
	if err != nil {
		return fmt.Errorf("--authority: %w", err)
	}
	var outcome spread.Outcome
	if err := h.client.Send(ctx, topologyPath, request, &outcome); err != nil {
		if status, ok := errors.AsType[*client.StatusError](err); ok && status.Code < http.StatusInternalServerError {
			return err
		}
		return fmt.Errorf("%w; the cluster may have taken version %d all the same, and `fanout topology --url` prints what it has", err, t.Version)
	}
	fmt.Printf("%d nodes have taken version %d.\n", outcome.Taken, outcome.Version)
	const mostNamed = 10
	away := 0
	for _, n := range outcome.Behind {
		if _, listed := h.running.Node(n.Name); !listed {
			continue // A new node is not expected to run yet.
		}
		if away++; away <= mostNamed {
			fmt.Printf("%s has not: %s\n", n.Name, n.Problem)
		}
	}
	if away > 0 {
		fmt.Printf("%d node(s) will fetch it once they reach a peer.\n", away)
	}
	return nil
}
