package query

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

// A client's read first catches up with the stores (feed.Watcher.CatchUp), and takes no cached step that lacks
// one of the writes so far. It then has every sample that was acknowledged, or that any reply had, before it came.
//
// That costs a poll of every store, and new reads of the steps that senders are writing into. A busy node cannot
// afford either. So reads catch up only while all of them together cost less than a share of one core.
const (
	catchUpShare = 8 // an eighth
	// Nor may all query nodes together take more than a twelfth of a core for each store.
	storeShare = 12
	// catchUpBurst is how far their cost may run ahead of that share.
	catchUpBurst = time.Second
	// A round is taken to cost pollPrice for each shard that it polls, viewPrice for each other, and at least leastPrice. Reads add what they compute for the cache.
	pollPrice, viewPrice, leastPrice = 50 * time.Microsecond, 2 * time.Microsecond, 500 * time.Microsecond
	// From largeCluster shards on, to ask them all costs many times what a small read does.
	largeCluster = 100
)

// A tally is a leaky bucket of what reads have cost. Those that did not catch up count too, so
// it stays full under a steady load, and then none does.
type tally struct {
	mu      sync.Mutex
	emptyAt time.Time
	roundAt time.Time     // when the last round was counted
	share   time.Duration // of a core, as catchUpShare
}

func (t *tally) fit(layout *topology.Topology) {
	t.mu.Lock()
	defer t.mu.Unlock()
	queries, stores := len(layout.WithRole(topology.Query)), len(layout.WithRole(topology.Store))
	t.share = time.Duration(max(catchUpShare, storeShare*queries/max(stores, 1)))
}

// add counts a cost, and reports whether there is room for more.
func (t *tally) add(cost time.Duration) bool {
	const full = catchUpBurst * catchUpShare
	t.mu.Lock()
	defer t.mu.Unlock()
	now := monotonic.Now()
	level := min(max(t.emptyAt.Sub(now), 0)+min(cost, 2*catchUpBurst)*t.share, 2*full)
	t.emptyAt = now.Add(level)
	return level < full
}

// addRound is add for the round of one more read. That is free if reads come so fast that they share their rounds.
func (t *tally) addRound(price time.Duration) bool {
	t.mu.Lock()
	if now := monotonic.Now(); now.Sub(t.roundAt) >= feed.RoundGap {
		t.roundAt = now
	} else {
		price = 0
	}
	t.mu.Unlock()
	return t.add(price)
}

// catchUpIfAffordable counts one more read. In a large cluster, a query of few shards catches up only with those.
// One whose series no shard is known to have needs them all, since it may be for a job that has just begun. p may be nil.
func (n *Node) catchUpIfAffordable(ctx context.Context, p *plan.Plan, tenants tenant.Scope) feed.Mark {
	var only topology.ShardSet
	if p != nil && n.isLarge() {
		view := n.View()
		read := dispatch.Read{Dispatcher: n.dispatcher, Tenants: tenants, View: view, Pin: view.LastPin()}
		if matching := read.Matching(p.Selects()); scatter.IsNarrow(matching.Len(), view.Layout.Len()) {
			only = matching
		}
	}
	if !n.affordsCatchUp(only.Len()) {
		return feed.Mark{}
	}
	return n.CatchUpWith(ctx, only)
}

// affordsCatchUp takes the number of shards to poll, or 0 for all.
func (n *Node) affordsCatchUp(polled int) bool {
	all := len(n.topology.Load().Shards)
	polled = cmp.Or(polled, all)
	return n.spent.addRound(max(pollPrice*time.Duration(polled)+viewPrice*time.Duration(all-polled), leastPrice)) && !n.pressed()
}

func (n *Node) isLarge() bool { return n.Layout().Len() >= largeCluster }

// pressedMemory is how long a sign counts that the stores have no room to spare.
const pressedMemory = 2 * time.Second

func (n *Node) pressed() bool { return n.queue.PressedWithin(pressedMemory) }
