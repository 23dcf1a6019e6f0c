package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// gather calls a method of every other query node, and returns what they say in JSON together with this node's own.
// For each node that does not answer in time there is a warning, which says what is missing.
func gather[T any](s *server, c *call, method, what string, longestReply int, own T) (all []T, warnings []string, err error) {
	const patience = 2 * time.Second
	nodes := s.Topology().WithRole(topology.Query)
	if err := c.account.Reserve(int64(len(nodes) * longestReply)); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	all, failures := make([]T, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		if node.Name == s.Name {
			all[i] = own
			continue
		}
		calls.Go(func() {
			reply, err := s.Peers.Get(node.Name).Call(ctx, method, nil)
			failures[i] = cmp.Or(err, json.Unmarshal(reply[:min(len(reply), longestReply)], &all[i]))
		})
	}
	calls.Wait()
	for i, failure := range failures {
		if failure != nil {
			warnings = append(warnings, fmt.Sprintf("the %s of %s are missing: %v", what, nodes[i].Name, failure))
		}
	}
	return all, warnings, nil
}
