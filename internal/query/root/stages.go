package root

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

// Stores is where fragments go: a *dispatch.Read, but for tests.
type Stores interface {
	Scatter(ctx context.Context, f *plan.Fragment) (dispatch.Result, error)
	Shards() int
	Asked(f *plan.Fragment) topology.ShardSet
	Bearing(f *plan.Fragment) int
	AwaitMemory(ctx context.Context, bytes int64) (leave func(), err error)
}

// A stage of up to so many tasks' bytes is not cut.
const wholeTasks = 4

// stages holds the stages of one request to its budgets. It is safe for concurrent use.
//
// A fragment goes out at once, with each asked shard's share of the budgets as its cap, and nearly
// all come back answered. A store that finds it over the cap answers with its size
// instead. The stage is then refused, sent again with more room, or cut into tasks.
//
// A size knows neither how much memory the stores have, nor what operators make of the labels.
// So a stage that runs out of memory is cut too, whatever its size (overflow.go).
type stages struct {
	Stores
	account *budget.Account
	limits  budget.Limits
	// cramped says that some node has run out of memory. Tasks may then only just fit, so they run one at a time.
	cramped atomic.Bool

	mu    sync.Mutex
	sizes map[plan.Exchange]size // counted against the budgets already
	whole map[int]bool           // by ID: nothing could cut these into tasks
}

func newStages(stores Stores, account *budget.Account) *stages {
	return &stages{Stores: stores, account: account, limits: account.Limits()}
}

// bytes returns the most that a stage should have in one place.
func (s *stages) bytes() int64 { return wholeTasks * s.limits.TaskBytes }

func (s *stages) fitsOneTask(z size) bool { return z.memory <= s.bytes() && z.Transfer <= 2*s.bytes() }

// shares returns into how many equal parts a budget is cut among some shards. No store gets more than one of a small cluster would.
func (s *stages) shares(shards int) int { return max(shards, min(topology.Replicas, s.Shards())) }

// sharesOf is shares for the shards that f asks.
func (s *stages) sharesOf(f *plan.Fragment) int { return s.shares(s.Asked(f).Len()) }

// askedBy is sharesOf for the fragment of a node.
func (s *stages) askedBy(p *plan.Plan, n *plan.Node, g steps.Grid) int {
	return s.sharesOf(&plan.Fragment{Program: n.Program(p.Lookback), Grid: g})
}

func perShard(total int64, shares int) int64 { return max(total/int64(shares), 1) }

// firstBytes returns a shard's cap on bytes, for a fragment of unknown size. Among hundreds of shards, an equal
// share of one stage would not hold a week of thirty groups, though merged they take no more than on one store.
func (s *stages) firstBytes(shares int) int64 {
	const leastShare = 24 // of a task's bytes
	return max(perShard(s.bytes(), shares), min(s.limits.TaskBytes/leastShare, perShard(s.account.Spare()/3, shares)))
}

// evenCap returns the cap under which so many shards stay within the budgets together.
func (s *stages) evenCap(shares int) plan.Cap {
	return plan.Cap{Series: perShard(s.limits.Series, shares), CPU: s.limits.CPU.Seconds() / float64(shares), Bytes: s.firstBytes(shares)}
}

// firstCap is evenCap for a fragment that asks so many shards. If its series are on only some of the cluster's, those
// seldom have equal shares, since a job's older windows have few. Each may then have twice its share of the work.
func (s *stages) firstCap(f *plan.Fragment, asked int) (_ plan.Cap, uneven bool) {
	shares := s.shares(min(asked, cmp.Or(s.Bearing(f), asked)))
	c := s.evenCap(shares)
	if uneven = min(asked, shares) < s.Shards(); uneven {
		c.Series, c.CPU = 2*min(c.Series, math.MaxInt64/2), 2*c.CPU
	}
	return c, uneven
}

// spend counts a fragment that has fitted its first cap against the budgets.
func (s *stages) spend(result dispatch.Result) error {
	work := result.Price.Work()
	work.Transfer = result.Moved // a small stage has no estimate
	return s.account.Spend(work)
}

// tooLarge says that a node's value does not fit in one place. The nearest operator
// above it that can runs it as tasks (shuffle.go).
type tooLarge struct{ node *plan.Node }

func (tooLarge) Error() string { return "a stage is too large for one task" }

// run runs f on the shards, or fails with tooLarge. hasRoom says that the caller has
// waited for memory already. If it waited again, it could be waiting for itself.
func (s *stages) run(ctx context.Context, f *plan.Fragment, hasRoom bool) (dispatch.Result, error) {
	asked, uneven := s.Asked(f).Len(), false
	f.Cap, uneven = s.firstCap(f, asked)
	result, err := s.Scatter(ctx, f)
	if err != nil {
		return result, s.overflowed(ctx, f, err)
	}
	if uneven && result.Count == nil && f.Root != nil && result.Price.Exceeds(s.evenCap(1), 1) { // Only an exact count may refuse it.
		result.Release()
		result.Count = new(cardinality.Count)
	}
	if result.Count == nil {
		if err = s.spend(result); err != nil {
			result.Release()
			return dispatch.Result{}, err
		}
		return result, nil
	}

	if (f.Root != nil || f.Output == plan.SendSamples) && result.Count.Shards.Len() < asked {
		// The stores that have answered are not in the count, and their price may have series that are only near the window.
		if result, err = s.count(ctx, f); err != nil {
			return result, err
		}
	}
	size, err := s.charge(f, result)
	switch {
	case err != nil:
	case f.Root != nil && !s.staysWhole(f.Root) && !s.fitsOneTask(size):
		err = tooLarge{f.Root}
	case f.Output == plan.SendState || f.Output == plan.SendSamples: // other rows may yet be filtered out
		err = s.account.Fits(size.memory)
	}
	if err != nil {
		return dispatch.Result{}, err
	}
	if !hasRoom {
		leave, err := s.AwaitMemory(ctx, max(size.memory+size.Transfer/2, s.limits.TaskBytes))
		if err != nil {
			return dispatch.Result{}, err
		}
		defer leave()
	}
	result, err = s.runCharged(ctx, f)
	return result, s.overflowed(ctx, f, err)
}

// count has every store answer f with its size.
func (s *stages) count(ctx context.Context, f *plan.Fragment) (dispatch.Result, error) {
	exact := *f
	exact.SizeOnly, exact.Inputs = true, nil
	return s.Scatter(ctx, &exact)
}

// runCharged runs a fragment that has been counted against the budgets, and has waited for
// memory. Its size may still be wrong: the index knows nothing of the values in count_values,
// say. The replies may add up to twice what the account can hold, since they are merged as they come.
func (s *stages) runCharged(ctx context.Context, f *plan.Fragment) (dispatch.Result, error) {
	again, asked := *f, s.Asked(f).Len()
	shares := s.shares(min(asked, cmp.Or(s.Bearing(f), asked)))
	again.Cap = plan.Cap{Bytes: 2 * perShard(s.account.Spare(), shares)}
	result, err := s.Scatter(ctx, &again)
	if fewer := s.shares(result.Bearing); err == nil && result.Count != nil && result.Bearing > 0 && fewer < shares {
		again.Cap.Bytes = 2 * perShard(s.account.Spare(), fewer)
		result, err = s.Scatter(ctx, &again)
	}
	if err == nil && result.Count != nil {
		return dispatch.Result{}, failure.New(failure.Execution,
			budget.NeedsMemory+"over %s of memory for one shard's part, which is all that a query node can take: select fewer series or steps, or raise --memory-limit",
			humanize.IBytes(uint64(again.Cap.Bytes)))
	}
	return result, err
}

// charge counts a stage that was too large against the budgets, once, and returns its size.
func (s *stages) charge(f *plan.Fragment, result dispatch.Result) (size, error) {
	x := plan.Exchange{Node: f.Root, Grid: f.Grid}
	if known, ok := s.charged(x); ok {
		return known, nil
	}
	found := sizeOf(f, result, s.limits)
	if err := s.account.Spend(found.Work); err != nil || f.Root == nil {
		return found, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sizes == nil {
		s.sizes = map[plan.Exchange]size{}
	}
	s.sizes[x] = found
	return found, nil
}

// measure is charge for a stage that may not have been sent yet, because another one failed first.
func (s *stages) measure(ctx context.Context, p *plan.Plan, x plan.Exchange) (size, error) {
	if known, ok := s.charged(x); ok {
		return known, nil
	}
	f := s.sizeOnly(p, x)
	result, err := s.Scatter(ctx, f)
	if err != nil {
		return size{}, err
	}
	return s.charge(f, result)
}

func (s *stages) charged(x plan.Exchange) (size, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	known, ok := s.sizes[x]
	return known, ok
}

// keepWhole has n run in one task from now on, as far as memory allows. It reports
// whether that is new.
func (s *stages) keepWhole(n *plan.Node) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.whole == nil {
		s.whole = map[int]bool{}
	}
	was := s.whole[n.ID]
	s.whole[n.ID] = true
	return !was
}

func (s *stages) staysWhole(n *plan.Node) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.whole[n.ID]
}
