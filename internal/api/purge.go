package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
)

// Each node is asked every leftoversEvery, and has leftoversPatience to answer.
const leftoversEvery, leftoversPatience = 200 * time.Millisecond, 5 * time.Second

// awaitPurge stands for clean_tombstones.
func (s *server) awaitPurge(c *call) error {
	timeout := min(s.Timeout, c.timeout())
	if c.err != nil {
		return c.err
	}
	ctx, cancel := context.WithTimeout(c.Context(), timeout)
	defer cancel()
	c.body.Status = http.StatusNoContent
	if err := s.Admin.AwaitPurge(ctx); err != nil {
		return err
	}
	if err := s.awaitNodes(ctx, c.tenants); err != nil {
		return err
	}
	erased, err := s.eraseMetadata(ctx, c) // now that each node is known to be in reach with its own
	if err != nil {
		return failure.New(failure.Unavailable, "metadata without series may be left, so send the request again: %v", err)
	} else if !erased {
		return nil
	}
	return s.awaitNodes(ctx, c.tenants)
}

func (s *server) awaitNodes(ctx context.Context, of tenant.Scope) error {
	s.Query.CatchUp(ctx)
	view := s.Query.View()
	deletedAt := max(view.DeletedAt, view.Latest) // A deletion that finds no stored series leaves no stamp.
	var nodes errgroup.Group
	for _, node := range s.Topology().Nodes {
		nodes.Go(func() error { return s.awaitNode(ctx, node, of, deletedAt) })
	}
	if err := nodes.Wait(); err != nil {
		return failure.New(failure.Unavailable, "the purge goes on in the background: %v", err)
	}
	return nil
}

// awaitNode returns once a node has no leftovers, or is known not to run. A retired store need not answer.
func (s *server) awaitNode(ctx context.Context, node topology.Node, of tenant.Scope, deletedAt int64) (problem error) {
	for refused := false; ; {
		left, err := s.leftoversOf(ctx, node.Name, of, deletedAt)
		refusedBefore := refused // The first refusal may be of a connection from before the call.
		refused = err != nil && s.Peers.Apart(node.Name).Refused()
		switch {
		case err == nil && left == "", err != nil && ctx.Err() == nil && (node.Retired || refused && refusedBefore):
			return nil
		case err == nil:
			problem = errors.New(node.Name + " has yet to purge " + left)
		case problem == nil || ctx.Err() == nil:
			problem = fmt.Errorf("%s does not confirm it: %w", node.Name, err)
		}
		if !sleep.For(ctx, leftoversEvery) {
			return problem
		}
	}
}

func (s *server) leftoversOf(ctx context.Context, node string, of tenant.Scope, deletedAt int64) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, leftoversPatience)
	defer cancel()
	if node == s.Name {
		return s.leftovers(ctx, of, deletedAt)
	}
	return deletion.Leftovers(ctx, s.Peers.Apart(node), of, deletedAt)
}

// leftovers is this node's answer to deletion.Leftovers.
func (s *server) leftovers(ctx context.Context, of tenant.Scope, deletedAt int64) (string, error) {
	s.costs.forgetQueries(of) // This node may have been out of reach during the deletion.
	s.Ingest.DoubtExemplars()
	if s.Query.CatchUp(ctx); !s.Query.PurgeCache(deletedAt) {
		return "its cache", nil
	}
	if s.Ingest.SettleExemplars(ctx) != nil {
		return "its exemplars", nil
	}
	if !s.Rules.Purge(ctx) {
		return "its copies of alerts", nil
	}
	if !s.Metadata.Sync(ctx) {
		return "its metadata", nil
	}
	return "", nil
}
