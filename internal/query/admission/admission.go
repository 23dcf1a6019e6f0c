// Package admission holds a request to its budgets before its work reaches the stores.
//
// Nearly all fragments are small, and estimating each one first would double its cost.
// So a fragment is sent optimistically, with a quota for each shard. Only one that
// exceeds it is estimated from the stores' indexes. It is then refused, made to wait
// at the node's gate, or handed back as TooLarge, for the root to cut into tasks.
package admission

import (
	"context"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

const (
	// optimisticPoints is the quota of a fragment that has not been estimated: about half a second of one core.
	optimisticPoints = 32 << 20
	// lightPoints is a week of a few thousand series. Up to there, the calls cost
	// more than the points do, unless a build side of over lightSide bytes goes with each.
	lightPoints, lightSide = optimisticPoints / 8, 64 << 10
	// A stage of up to so many tasks' bytes is not cut.
	wholeTasks = 4
	// leastFanout is the fewest shards that answer a fragment of unknown size at once.
	leastFanout = 6
)

// pointsQuota returns the points that a fragment may have without an estimate. Over a few
// steps, most series come from the stores' caches, and a point costs less.
func pointsQuota(g steps.Grid) int64 {
	if g.Len >= plan.WideSteps {
		return optimisticPoints
	}
	return optimisticPoints * int64(1+g.Len/8)
}

// Stores is where admitted fragments go: a *dispatch.Read, but for tests.
type Stores interface {
	Scatter(ctx context.Context, f *plan.Fragment) (dispatch.Result, error)
	Shards() int
}

// A Controller admits the fragments of one request. It is safe for concurrent use.
type Controller struct {
	stores  Stores
	account *budget.Account
	limits  budget.Limits
	*history
	// admitted says that the work has passed the gate. If it waited there again, it
	// could be waiting for itself.
	admitted bool
}

// history is what a request has learnt about its stages.
type history struct {
	mu    sync.Mutex
	costs map[plan.Exchange]Cost // counted against the budgets already
	whole map[int]bool           // by ID: nothing could cut these into tasks
}

// New returns the Controller of a request.
func New(stores Stores, account *budget.Account) *Controller {
	return &Controller{stores: stores, account: account, limits: account.Limits(), history: new(history)}
}

// Admitted returns the Controller for work that holds a place at the gate.
func (c *Controller) Admitted() *Controller {
	admitted := *c
	admitted.admitted = true
	return &admitted
}

// IsAdmitted reports whether c comes from Admitted.
func (c *Controller) IsAdmitted() bool { return c.admitted }

// Enter waits for a place at the gate, unless the work has one. The caller must call leave.
func (c *Controller) Enter(ctx context.Context, work budget.Work, need budget.Need) (leave func(), err error) {
	if c.admitted {
		return func() {}, nil
	}
	return c.account.Enter(ctx, work, need)
}

// StageBytes returns the most bytes that a stage should have in one place.
func (c *Controller) StageBytes() int64 { return wholeTasks * c.limits.TaskBytes }

func (c *Controller) perShard(total int64) int64 { return max(total/int64(c.stores.Shards()), 1) }

// TooLarge says that a node's value does not fit in one place, and asks the
// operators above it to run it as tasks.
type TooLarge struct{ Node *plan.Node }

func (TooLarge) Error() string { return budget.ErrOversize.Error() }
func (TooLarge) Unwrap() error { return budget.ErrOversize }

func oversize(err error) bool { return failure.KindOf(err) == failure.Oversize }

// Scatter runs f on every shard, or fails with TooLarge.
func (c *Controller) Scatter(ctx context.Context, f *plan.Fragment) (dispatch.Result, error) {
	f.Quota = plan.Quota{
		Series: c.perShard(c.limits.Series), Points: c.perShard(min(c.limits.Points, pointsQuota(f.Grid))), Bytes: c.perShard(c.StageBytes()),
	}
	result, err := c.optimistic(ctx, f)
	switch {
	case err == nil:
		if err = c.account.Spend(budget.Work{Points: result.Series * int64(f.Grid.Len)}); err != nil {
			result.Release()
			return dispatch.Result{}, err
		}
		return result, nil
	case !oversize(err):
		return dispatch.Result{}, err
	case f.Output > plan.SendSamples:
		return c.unknownSize(ctx, f, budget.Work{Transfer: c.StageBytes()})
	}

	cost, err := c.Charge(ctx, f)
	if err != nil {
		return dispatch.Result{}, err
	}
	if f.Root == nil || c.StaysWhole(f.Root) || cost.Memory <= c.StageBytes() {
		return c.inOneTask(ctx, f, cost)
	}
	// Rows may be filtered out, or have long runs, and so be small after all.
	if f.Output != plan.SendState {
		result, err = c.throughGate(ctx, f.With(plan.Quota{Bytes: f.Quota.Bytes}), cost.Work, c.StageBytes())
		if !oversize(err) {
			return result, err
		}
	}
	return dispatch.Result{}, TooLarge{f.Root}
}

// optimistic sends f without an estimate. A long range is first sent with a smaller quota,
// because most are a new filter on one job, and need not wait behind scans of the fleet.
func (c *Controller) optimistic(ctx context.Context, f *plan.Fragment) (dispatch.Result, error) {
	largeSide := func(in plan.Input) bool { return in.BuildSide != nil && in.BuildSide.Size() > lightSide }
	if f.Wide() && !slices.ContainsFunc(f.Inputs, largeSide) {
		light := f.With(f.Quota)
		light.Light, light.Quota.Points = true, min(f.Quota.Points, c.perShard(lightPoints))
		if result, err := c.stores.Scatter(ctx, light); !oversize(err) {
			return result, err
		}
	}
	return c.stores.Scatter(ctx, f)
}

// ScatterTask runs a fragment of a task, whose stage has been estimated and charged already.
func (c *Controller) ScatterTask(ctx context.Context, f *plan.Fragment) (dispatch.Result, error) {
	f.Quota.Bytes = c.perShard(c.StageBytes())
	return c.estimatedSize(ctx, f, budget.Work{}, 0)
}

// inOneTask runs f on as many shards at once as keeps the replies that are on
// their way within bounds.
func (c *Controller) inOneTask(ctx context.Context, f *plan.Fragment, cost Cost) (dispatch.Result, error) {
	if f.Output == plan.SendState || f.Output == plan.SendSamples {
		if err := c.account.Fits(cost.Memory); err != nil {
			return dispatch.Result{}, err
		}
	}
	f = f.With(plan.Quota{Bytes: c.perShard(max(c.StageBytes(), 2*cost.OnStores))})
	if cost.Transfer > c.StageBytes() {
		f.MaxFanout = max(c.stores.Shards()/int(cost.Transfer/c.StageBytes()+1), 1)
	}
	return c.estimatedSize(ctx, f, cost.Work, cost.Memory+min(cost.Transfer, c.StageBytes()))
}

// estimatedSize runs a fragment whose quota comes from an estimate. That can be too
// low: the index knows nothing of histograms, of the values in count_values, or of skew.
func (c *Controller) estimatedSize(ctx context.Context, f *plan.Fragment, work budget.Work, memory int64) (dispatch.Result, error) {
	result, err := c.throughGate(ctx, f, work, memory)
	if oversize(err) {
		return c.unknownSize(ctx, f, work)
	}
	return result, err
}

// unknownSize runs a fragment on ever fewer shards at a time, each with a larger
// quota, until it is done or one shard's part is too large for the account.
func (c *Controller) unknownSize(ctx context.Context, f *plan.Fragment, work budget.Work) (dispatch.Result, error) {
	for fanout := c.stores.Shards(); ; fanout = max(fanout/leastFanout, leastFanout) {
		f = f.With(plan.Quota{Bytes: max(c.account.Spare()/int64(2*fanout), 1)})
		f.MaxFanout = fanout
		if result, err := c.throughGate(ctx, f, work, 2*c.StageBytes()); !oversize(err) {
			return result, err
		}
		if fanout <= leastFanout {
			return dispatch.Result{}, failure.New(failure.Execution,
				"query needs over %s of memory for one shard's part, which is all that a query node can take: select fewer series or steps, or raise --memory-limit",
				humanize.IBytes(uint64(f.Quota.Bytes)))
		}
	}
}

func (c *Controller) throughGate(ctx context.Context, f *plan.Fragment, work budget.Work, memory int64) (dispatch.Result, error) {
	leave, err := c.Enter(ctx, work, budget.Need{Memory: memory, Points: work.Points})
	if err != nil {
		return dispatch.Result{}, err
	}
	defer leave()
	f.Heavy = work.Points > pointsQuota(f.Grid)
	return c.stores.Scatter(ctx, f)
}

// Charge estimates f's cost, and counts it against the budgets once.
func (c *Controller) Charge(ctx context.Context, f *plan.Fragment) (Cost, error) {
	exchange := plan.Exchange{Node: f.Root, Grid: f.Grid}
	if cost, ok := c.Charged(exchange); ok {
		return cost, nil
	}
	cost, err := estimate(ctx, c.stores, f, c.account)
	if err == nil {
		err = c.account.Spend(cost.Work)
	}
	if err == nil && f.Root != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.costs == nil {
			c.costs = map[plan.Exchange]Cost{}
		}
		c.costs[exchange] = cost
	}
	return cost, err
}

// Charged returns the cost that Charge has found for an exchange, if any.
func (h *history) Charged(e plan.Exchange) (Cost, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	cost, ok := h.costs[e]
	return cost, ok
}

// KeepWhole has n run in one task from now on, as far as memory allows. It reports
// whether that is new.
func (h *history) KeepWhole(n *plan.Node) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.whole == nil {
		h.whole = map[int]bool{}
	}
	was := h.whole[n.ID]
	h.whole[n.ID] = true
	return !was
}

// StaysWhole reports whether KeepWhole was called for n.
func (h *history) StaysWhole(n *plan.Node) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.whole[n.ID]
}
