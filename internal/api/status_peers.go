package api

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

const methodFitness = "query-node-fitness"

// A fitness is what a query node says of whether it could serve while another zone restarts.
type fitness struct {
	Problem   string   // why it is not ready
	Unreached []string // stores
}

func (s *server) serveFitness(context.Context, []byte) ([]byte, error) {
	var f fitness
	if err := s.Query.Readiness(); err != nil {
		f.Problem = err.Error()
	}
	for _, store := range s.Query.Stores() {
		if !store.Reachable {
			f.Unreached = append(f.Unreached, store.Name)
		}
	}
	return json.Marshal(f)
}

// peerProblems returns ClusterStatus.PeerProblems.
func (s *server) peerProblems(ctx context.Context, status ClusterStatus) map[string]string {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	nodes := s.Topology().WithRole(topology.Query)
	found := make([]string, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		peer := s.Peers.Get(node.Name)
		if node.Name == s.Name || peer == nil || slices.Contains(status.SilentQueryNodes, node.Name) {
			continue
		}
		calls.Go(func() {
			var f fitness
			if reply, err := peer.Call(ctx, methodFitness, nil); err == nil && json.Unmarshal(reply, &f) == nil {
				found[i] = f.describe(status.Stores)
			} else if ctx.Err() != nil || !peer.Linked() { // Or else it is of a release that lacks the call.
				found[i] = "it does not say whether it is ready"
			}
		})
	}
	calls.Wait()
	problems := map[string]string{}
	for i, problem := range found {
		if problem != "" {
			problems[nodes[i].Name] = problem
		}
	}
	return problems
}

// describe leaves out the stores that have no shard, and those that this node does not reach either.
func (f fitness) describe(stores []StoreStatus) string {
	var cut []string
	for _, store := range stores {
		if store.Reachable && len(store.Replicas) > 0 && slices.Contains(f.Unreached, store.Name) {
			cut = append(cut, store.Name)
		}
	}
	if f.Problem != "" || len(cut) == 0 {
		return f.Problem
	}
	return "it does not reach " + strings.Join(cut, ", ")
}
