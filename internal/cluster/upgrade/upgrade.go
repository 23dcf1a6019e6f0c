// Package upgrade asks every node which versions it runs, and says what that leaves to do.
//
// The cluster's version may rise only if every node of the topology has just said that it can run the new one.
// A node that does not answer may come back with the old build, so it holds the upgrade up.
package upgrade

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/release"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/upgrade/upgradepb"
)

const (
	method = "versions"
	// patience is how long a node has to answer.
	patience = 3 * time.Second
	// mostNamed bounds the nodes that one error names.
	mostNamed = 5
)

// A Node is what one node has said of itself.
type Node struct {
	Name  string `json:"name"`
	Zone  string `json:"zone"`
	Build string `json:"build,omitempty"`
	// InForce is the cluster version that the node goes by, and Newest the highest that its build can run.
	InForce version.Cluster `json:"inForce,omitempty"`
	Newest  version.Cluster `json:"newest,omitempty"`
	// Stored is the lowest version among the last checkpoints of a store's replicas. On a query node it is InForce.
	Stored version.Cluster `json:"stored,omitempty"`
	// Problem says why the node has not answered. The versions are then 0.
	Problem string `json:"problem,omitempty"`
}

// Serve has a node answer Ask. stored returns its Node.Stored.
func Serve(server *transport.Server, inForce *version.InForce, stored func() version.Cluster) {
	server.Share(method)
	server.Handle(method, func(context.Context, []byte) ([]byte, error) {
		return wire.Marshal(&upgradepb.Versions{Build: release.Version(), InForce: uint32(inForce.Get()), Newest: uint32(version.Newest), Stored: uint32(stored())}), nil
	})
}

// A Survey has the answers of some nodes.
type Survey []Node

// Ask asks some nodes at once.
func Ask(ctx context.Context, peers *transport.Peers, nodes []topology.Node) Survey {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	survey := make(Survey, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			var v upgradepb.Versions
			reply, err := peers.Get(node.Name).Call(ctx, method, nil)
			n := Node{Name: node.Name, Zone: node.Zone}
			switch err = cmp.Or(err, wire.Unmarshal(reply, &v)); {
			case err == nil:
				n.Build, n.InForce, n.Newest, n.Stored = v.Build, version.Cluster(v.InForce), version.Cluster(v.Newest), version.Cluster(v.Stored)
			case ctx.Err() != nil:
				n.Problem = "it has not answered in time"
			default:
				n.Problem = err.Error()
			}
			survey[i] = n
		})
	}
	calls.Wait()
	return survey
}

// Version returns the cluster's version, which is the highest that any node goes by.
func (s Survey) Version() (v version.Cluster) {
	for _, n := range s {
		v = max(v, n.InForce)
	}
	return v
}

// Target returns the version that the newest build in the cluster can run.
func (s Survey) Target() (v version.Cluster) {
	for _, n := range s {
		v = max(v, n.Newest)
	}
	return v
}

// CanFinish returns nil if the cluster's version may be raised to Target, and otherwise names the nodes in the way.
func (s Survey) CanFinish() error {
	return cmp.Or(
		s.blame("these nodes do not answer, so start them or remove them from the topology", func(n Node) bool { return n.Problem != "" }),
		s.blame(fmt.Sprintf("these nodes cannot run cluster version %d, so give them the new binary", s.Target()), func(n Node) bool { return n.Newest < s.Target() }))
}

// CanReturnTo reports whether a version that the cluster has reached before may be put in force again. Every node could run it
// then, so only one that shows an older build stands in the way, and not one that is silent.
func (s Survey) CanReturnTo(v version.Cluster) bool {
	return s.Compatible() == nil && !slices.ContainsFunc(s, func(n Node) bool { return n.Problem == "" && n.Newest < v })
}

// Finished returns nil if every node goes by Target and has its data in that version.
func (s Survey) Finished() error {
	return cmp.Or(s.CanFinish(),
		s.blame(fmt.Sprintf("these nodes have yet to move to cluster version %d", s.Target()), func(n Node) bool { return min(n.InForce, n.Stored) < s.Target() }))
}

// blame returns an error that names the nodes with some fault, or nil if there are none.
func (s Survey) blame(fault string, has func(Node) bool) error {
	var names []string
	for _, n := range s {
		if has(n) {
			names = append(names, n.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	if more := len(names) - mostNamed; more > 0 {
		names = append(names[:mostNamed], fmt.Sprintf("and %d more", more))
	}
	return failure.New(failure.Unavailable, "%s: %s", fault, strings.Join(names, ", "))
}

// Compatible returns an error if some node runs a build that cannot talk to this one.
func (s Survey) Compatible() error {
	return s.blame("these nodes run a release that cannot talk to this one", func(n Node) bool { return strings.Contains(n.Problem, transport.VersionAdvice) })
}
