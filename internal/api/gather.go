package api

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// offer lets other query nodes gather what this one has for some tenants.
func offer[T any](s *server, method string, own func(tenant.Scope) T) {
	s.Server.Handle(method, func(ctx context.Context, request []byte) ([]byte, error) {
		tenants, err := tenant.FromKey(string(request))
		if err != nil {
			return nil, wire.ErrMalformed
		}
		return s.Pool.ReplyJSON(ctx, own(tenants))
	})
	s.Server.InTurn(method)
}

// gather calls a method of every other query node, and returns what they have for the call's tenants together with this node's own.
// For each node that does not answer in time there is a warning, which says what is missing.
// It reserves replyBytes for each node beforehand, and the rest of a longer reply when that arrives.
func gather[T any](s *server, c *call, method, what string, replyBytes int, own func(tenant.Scope) T) (all []T, warnings []string, err error) {
	return gatherFor(s, c, method, []byte(c.tenants.Key()), what, replyBytes, func(context.Context) (T, error) { return own(c.tenants), nil })
}

// gatherFor is gather for any request.
func gatherFor[T any](s *server, c *call, method string, request []byte, what string, replyBytes int, own func(context.Context) (T, error)) (all []T, warnings []string, err error) {
	const patience = 2 * time.Second
	nodes := s.Topology().WithRole(topology.Query)
	if err := c.account.Reserve(int64(len(nodes) * replyBytes)); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	all, failures := make([]T, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		if node.Name == s.Name {
			all[i], failures[i] = own(ctx)
			continue
		}
		calls.Go(func() {
			reply, err := s.Peers.Get(node.Name).Call(ctx, method, request)
			if err == nil && len(reply) > replyBytes {
				err = c.account.Reserve(int64(len(reply) - replyBytes))
			}
			if err == nil {
				err = json.Unmarshal(reply, &all[i])
			}
			failures[i] = err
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
