package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/api"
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
	return withClient(cmd, func(ctx context.Context, c *client.Client) error {
		if wait == 0 {
			return showStatus(ctx, c, os.Stdout)
		}
		return awaitWhole(ctx, c, wait)
	})
}

func showStatus(ctx context.Context, c *client.Client, out io.Writer) error {
	var status api.ClusterStatus
	if _, err := c.Get(ctx, "status/cluster", nil, &status); err != nil {
		return err
	}
	if !terminal.PrintStatus(out, status) {
		return errors.New("the cluster is not whole: do not restart a store that is serving")
	}
	return nil
}

// awaitWhole prints only the last status that it saw.
func awaitWhole(ctx context.Context, c *client.Client, limit time.Duration) error {
	var shown bytes.Buffer
	defer func() { fmt.Print(&shown) }()
	began := time.Now()
	lastFailed := began
	for {
		shown.Reset()
		try, cancel := context.WithTimeout(ctx, statusTimeout)
		err := showStatus(try, c, &shown)
		cancel()
		switch {
		case err == nil && time.Since(lastFailed) >= wholeFor:
			return nil
		case err != nil && time.Since(began) >= limit:
			return fmt.Errorf("after %s: %w", limit, err)
		case err != nil:
			lastFailed = time.Now()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(statusEvery):
		}
	}
}
