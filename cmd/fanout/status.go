package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/terminal"
)

const (
	// wholeFor is longer than a query node takes to notice a loss, so a node that was stopped just before a wait cannot pass for running.
	wholeFor      = 3 * time.Second
	statusEvery   = 500 * time.Millisecond
	statusTimeout = 10 * time.Second
)

func statusCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	var wait time.Duration
	cmd.Flag("wait", "Wait up to this long for the cluster to be whole, and to stay so for 3 s.").PlaceHolder("10m").SetValue(duration{&wait, 0})
	all := cmd.Flag("all", "List every store, shard and problem, even in a cluster of over 30 stores.").Bool()
	version := cmd.Flag("topology-version", "Count the cluster as whole only under this version of the topology, or a later one.").PlaceHolder("N").Int()
	eitherScheme := cmd.Flag("either-scheme", "Ask again by HTTP if the node turns out to have no TLS, and the reverse, as while TLS is turned on or off.").Bool()
	var next topologyGuard
	next.add(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client) error {
		ask := func(ctx context.Context) (api.ClusterStatus, error) { return askStatus(ctx, c, *eitherScheme) }
		if next.version != 0 {
			if wait != 0 || *version != 0 {
				return errors.New("--topology-at-most does not check that the cluster is whole, so it takes neither --wait nor --topology-version")
			}
			return next.check(ctx, ask)
		}
		if next.stores != nil || next.running != "" {
			return errors.New("--keeping-stores and --running-topology need --topology-at-most")
		}
		s := statusAsker{ask, terminal.PrintShortStatus, *version}
		if *all {
			s.print = terminal.PrintStatus
		}
		if wait == 0 {
			return s.show(ctx, os.Stdout)
		}
		return s.awaitWhole(ctx, wait)
	})
}

func askStatus(ctx context.Context, c *client.Client, eitherScheme bool) (status api.ClusterStatus, err error) {
	_, err = c.Get(ctx, "status/cluster", nil, &status)
	refusal, refused := errors.AsType[*client.StatusError](err)
	switch {
	case !eitherScheme:
	case errors.Is(err, http.ErrSchemeMismatch):
		return askStatus(ctx, withScheme(*c, "http"), false)
	case refused && refusal.Code == http.StatusBadRequest && c.URL.Scheme == "http": // That is how a server with TLS answers.
		return askStatus(ctx, withScheme(*c, "https"), false)
	}
	return status, err
}

func withScheme(c client.Client, scheme string) *client.Client {
	c.URL = new(*c.URL)
	c.URL.Scheme = scheme
	return &c
}

type statusAsker struct {
	ask     func(context.Context) (api.ClusterStatus, error)
	print   func(io.Writer, api.ClusterStatus) (whole bool)
	version int // the least of the topology
}

func (s statusAsker) show(ctx context.Context, out io.Writer) error {
	status, err := s.ask(ctx)
	if err != nil {
		return err
	}
	if !s.print(out, status) {
		return errors.New("the cluster is not whole: do not restart a store that is serving")
	}
	if status.TopologyVersion < s.version {
		return fmt.Errorf("%s has yet to take version %d of the topology", status.Node, s.version)
	}
	return nil
}

// awaitWhole prints only the last status that it saw.
func (s statusAsker) awaitWhole(ctx context.Context, limit time.Duration) error {
	var shown bytes.Buffer
	defer func() { fmt.Print(&shown) }()
	began := time.Now()
	lastFailed := began
	for {
		shown.Reset()
		try, cancel := context.WithTimeout(ctx, statusTimeout)
		err := s.show(try, &shown)
		cancel()
		switch {
		case err == nil && time.Since(lastFailed) >= wholeFor:
			return nil
		case err != nil && time.Since(began) >= limit:
			return fmt.Errorf("after %s: %w", limit, err)
		case err != nil:
			lastFailed = time.Now()
		}
		if !sleep.For(ctx, statusEvery) {
			return ctx.Err()
		}
	}
}
