package rules

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Each query node asks the others whether they are ready, and which groups they have. A group's
// owner is found by rendezvous hashing among the ready nodes that have it. Nodes need not agree:
// one that cannot hear another evaluates that one's groups too.
const (
	methodHello = "rules/hello"
	helloPeriod = time.Second
	// deadAfter is the silence after which a node's groups move.
	deadAfter = 5 * time.Second
)

// A hello is both the request, which has only the version that the caller knows, and the reply.
type hello struct {
	Version uint64
	Ready   bool     `json:",omitempty"`
	IDs     []uint64 `json:",omitempty"` // left out if the caller knows this version
}

// A member is another query node, as it was last heard.
type member struct {
	hello
	heard time.Time
}

func (m *member) alive() bool { return time.Since(m.heard) < deadAfter }

func (r *Ruler) serveHello(_ context.Context, request []byte) ([]byte, error) {
	var known hello
	if err := decodeRequest(request, &known); err != nil {
		return nil, err
	}
	r.mu.Lock()
	set := r.loaded
	r.mu.Unlock()
	reply := hello{Version: set.version, Ready: r.Query.Readiness() == nil}
	if known.Version != set.version {
		reply.IDs = set.ids
	}
	return json.Marshal(reply)
}

func decodeRequest(request []byte, into any) error {
	const longest = 64 << 10
	if len(request) > longest || json.Unmarshal(request, into) != nil {
		return failure.New(failure.BadData, "a request about rules is malformed, or over %d bytes", longest)
	}
	return nil
}

// greet hears from the other query nodes.
func (r *Ruler) greet(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, helloPeriod)
	defer cancel()
	members := map[string]*member{}
	var calls sync.WaitGroup
	for _, node := range r.Topology().WithRole(topology.Query) {
		peer := r.Peers.Get(node.Name)
		if node.Name == r.Name || peer == nil {
			continue
		}
		m := r.members[node.Name]
		if m == nil {
			m = new(member)
		}
		members[node.Name] = m
		calls.Go(func() {
			request, _ := json.Marshal(hello{Version: m.Version}) // Numbers always marshal.
			var reply hello
			if b, err := peer.Call(ctx, methodHello, request); err != nil || json.Unmarshal(b, &reply) != nil {
				return
			}
			if reply.Version == m.Version {
				reply.IDs = m.IDs
			}
			m.hello, m.heard = reply, time.Now()
		})
	}
	calls.Wait()
	r.members = members
}

// owner returns the node that should evaluate a group, or "" if none can. It counts this node if self is set.
func (r *Ruler) owner(id uint64, self bool) (owner string) {
	var best uint64
	consider := func(name string) {
		var d xxhash.Digest
		d.ResetWithSeed(id)
		_, _ = d.WriteString(name) // It never fails.
		if rank := d.Sum64(); owner == "" || rank > best {
			owner, best = name, rank
		}
	}
	if self {
		consider(r.Name)
	}
	for _, name := range r.live {
		m := r.members[name]
		if _, has := slices.BinarySearch(m.IDs, id); has && m.Ready {
			consider(name)
		}
	}
	return owner
}
