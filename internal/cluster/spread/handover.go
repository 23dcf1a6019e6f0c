package spread

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/spread/spreadpb"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// A hand-over has two phases. Every node in reach first checks the topology, and promises to consider no other.
// Only if none refuses do they take it. So of two hand-overs at once at most one succeeds, if any node hears of both.
//
// A higher version mends any two that succeed on two sides of a partition, unless they have different splits, which cannot be
// taken back. So new splits need the promises of most stores, and a promise of splits does not lapse (promises.go).

const (
	methodPropose = "topology/propose"
	methodDecide  = "topology/decide"

	// patience is how long a node has to answer a call.
	patience = 10 * time.Second
	// promiseLasts frees the nodes if the one that leads a hand-over dies between its phases.
	promiseLasts = 3 * patience
)

type proposal struct {
	*Document // nil if there is none
	at        time.Time
}

// An Outcome says how far a hand-over has got.
type Outcome struct {
	Version int `json:"version"`
	Taken   int `json:"taken"` // by so many nodes
	// Behind has the other nodes. Each fetches the topology once it runs and reaches a peer.
	Behind []Straggler `json:"behind,omitempty"`
}

// A Straggler is a node that has not taken a topology.
type Straggler struct {
	Name     string `json:"name"`
	Problem  string `json:"problem"`
	refused  bool   // as opposed to silent
	rivalled bool   // see errRivalled
}

// HandOver gives the result of Propose to every node of the topology in use and of the new one. It can be repeated.
func (k *Keeper) HandOver(ctx context.Context, request []byte) (Outcome, error) {
	p, err := unpack(request)
	if err != nil {
		return Outcome{}, failure.New(failure.BadData, "nothing was changed: %w", err)
	}
	p.WeighsRivals = true
	d, objection := k.promise(p)
	if d == nil {
		return Outcome{}, failure.New(failure.BadData, "nothing was changed: %w", objection)
	}
	ctx = context.WithoutCancel(ctx) // or a client that hangs up would leave promises behind
	others := k.othersWith(d.Nodes)
	peers := k.config.Peers.Visiting(others...)
	defer peers.Close()

	willing, behind := callAll(ctx, peers, others, methodPropose, packProposal(p))
	if objection != nil {
		behind = append(behind, Straggler{k.config.Name, objection.Error(), true, true})
	}
	for _, n := range others {
		if slices.ContainsFunc(behind, func(s Straggler) bool { return s.rivalled && s.Name == n.Name }) {
			willing = append(willing, n)
		}
	}
	if !slices.ContainsFunc(behind, k.mayHaveOtherSplits) {
		behind = slices.DeleteFunc(behind, func(s Straggler) bool { return s.rivalled })
	}
	refusals := slices.DeleteFunc(slices.Clone(behind), func(s Straggler) bool { return !s.refused })
	if err := k.checkMajority(d, willing); err != nil {
		refusals = append(refusals, Straggler{Name: k.config.Name, Problem: err.Error()})
	}
	decision := &spreadpb.Decision{Digest: d.Digest(), Take: len(refusals) == 0}
	if err := k.decide(wire.Marshal(decision)); err != nil {
		decision.Take = false
		refusals = append(refusals, Straggler{Name: k.config.Name, Problem: err.Error()})
	}
	done, failed := callAll(ctx, peers, willing, methodDecide, wire.Marshal(decision))
	if !decision.Take {
		return Outcome{}, failure.New(failure.BadData, "nothing was changed, since %d node(s) refused; %s says: %s", len(refusals), refusals[0].Name, refusals[0].Problem)
	}
	return Outcome{Version: d.Version, Taken: len(done) + 1, Behind: append(behind, failed...)}, nil
}

// mayHaveOtherSplits is false of a node that has promised, and of one that has yet to be added, and so has no shard to split.
func (k *Keeper) mayHaveOtherSplits(s Straggler) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	_, listed := k.current.Node(s.Name)
	return listed && !s.rivalled
}

// checkMajority refuses new splits unless most of the stores that have shards are willing.
func (k *Keeper) checkMajority(d *Document, willing []topology.Node) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(d.Splits) <= len(k.current.Splits) {
		return nil
	}
	stores := slices.Compact(slices.Sorted(slices.Values(slices.Concat(k.current.Shards...))))
	agreed := 0
	for _, n := range append([]topology.Node{{Name: k.config.Name}}, willing...) {
		if _, found := slices.BinarySearch(stores, n.Name); found {
			agreed++
		}
	}
	if 2*agreed <= len(stores) {
		return fmt.Errorf("only %d of the %d stores have agreed, and it takes most of them to split shards: try again once more are in reach", agreed, len(stores))
	}
	return nil
}

// othersWith returns the given nodes, and the rest of those in use, without this node.
func (k *Keeper) othersWith(nodes []topology.Node) (others []topology.Node) {
	k.mu.Lock()
	defer k.mu.Unlock()
	seen := map[string]bool{k.config.Name: true}
	for _, n := range slices.Concat(nodes, k.current.Nodes) {
		if !seen[n.Name] {
			seen[n.Name] = true
			others = append(others, n)
		}
	}
	return others
}

// callAll sends one request to all the nodes at once, and sorts them by their verdicts.
func callAll(ctx context.Context, peers *transport.Peers, nodes []topology.Node, method string, request []byte) (agreed []topology.Node, others []Straggler) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	results := make([]Straggler, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() {
			var v spreadpb.Verdict
			reply, err := peers.Get(n.Name).Call(ctx, method, request)
			if err = cmp.Or(err, wire.Unmarshal(reply, &v)); err != nil {
				results[i] = Straggler{Name: n.Name, Problem: err.Error()}
			} else {
				results[i] = Straggler{Name: n.Name, Problem: v.Refusal, refused: v.Refusal != "", rivalled: v.Rivalled}
			}
		})
	}
	calls.Wait()
	for i, r := range results {
		if r.Problem == "" {
			agreed = append(agreed, nodes[i])
		} else {
			others = append(others, r)
		}
	}
	return agreed, others
}

// withVerdict sends a step's error as a reply, so that the caller can tell a refusal from a call that failed.
func withVerdict(step func(request []byte) error) transport.Handler {
	return func(_ context.Context, request []byte) ([]byte, error) {
		var v spreadpb.Verdict
		if err := step(request); errors.Is(err, errStopped) {
			return nil, failure.New(failure.Unavailable, "%w", err)
		} else if err != nil {
			v.Refusal, v.Rivalled = fmt.Sprintf("%.900s", err), errors.Is(err, errRivalled)
		}
		return wire.Marshal(&v), nil
	}
}

func (k *Keeper) consider(request []byte) error {
	p, err := unpack(request)
	if err == nil {
		_, err = k.promise(p)
	}
	return err
}

// promise is a node's part in the first phase. It has promised if it returns a document, even beside errRivalled.
func (k *Keeper) promise(asked *spreadpb.Proposal) (*Document, error) {
	d, err := open(asked.Text, k.config.Credentials)
	if err != nil {
		return nil, err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if err := k.check(d.Topology); err != nil {
		return nil, err
	}
	if p := k.proposed; p.Document != nil && p.Version > k.current.Version && time.Since(p.at) < promiseLasts && !bytes.Equal(p.Digest(), d.Digest()) {
		return nil, fmt.Errorf("another topology, of version %d, is being handed over: try again in %s", p.Version, promiseLasts)
	}
	rivalry := k.checkNoRival(d)
	if rivalry != nil && !asked.WeighsRivals {
		return nil, rivalry
	}
	k.proposed = proposal{d, time.Now()}
	k.promiseSplits(d)
	return d, rivalry
}

// decide is its part in the second.
func (k *Keeper) decide(request []byte) error {
	var decision spreadpb.Decision
	if err := wire.Unmarshal(request, &decision); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	d := k.proposed.Document
	if d == nil || !bytes.Equal(d.Digest(), decision.Digest) {
		if decision.Take && !bytes.Equal(k.digest, decision.Digest) {
			return errors.New("it has restarted, or has been handed another topology meanwhile")
		}
		return nil
	}
	k.proposed = proposal{}
	if !decision.Take {
		k.dropPromise(d)
		return nil
	}
	return k.take(d)
}
