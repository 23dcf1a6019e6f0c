package root

import (
	"context"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

// Stores is where fragments go: a *dispatch.Read, but for tests.
type Stores interface {
	Scatter(ctx context.Context, f *plan.Fragment) (dispatch.Result, error)
	Shards() int
	AwaitMemory(ctx context.Context, bytes int64) (leave func(), err error)
}

// A stage of up to so many tasks' bytes is not cut.
const wholeTasks = 4

// stages holds the stages of one request to its budgets. It is safe for concurrent use.
//
// A fragment goes out at once, with each shard's share of the budgets as its cap, and nearly
// all come back answered. A store that finds it over the cap answers with its size
// instead. The stage is then refused, sent again with more room, or cut into tasks.
type stages struct {
	Stores
	account *budget.Account
	limits  budget.Limits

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

func (s *stages) perShard(total int64) int64 { return max(total/int64(s.Shards()), 1) }

// firstBytes returns a shard's cap on bytes, for a fragment of unknown size. Among hundreds of shards, an equal
// share of one stage would not hold a week of thirty groups, though merged they take no more than on one store.
func (s *stages) firstBytes() int64 {
	const leastShare = 24 // of a task's bytes
	return max(s.perShard(s.bytes()), min(s.limits.TaskBytes/leastShare, s.perShard(s.account.Spare()/3)))
}

func (s *stages) firstCap() plan.Cap {
	return plan.Cap{Series: s.perShard(s.limits.Series), CPU: s.limits.CPU.Seconds() / float64(s.Shards()), Bytes: s.firstBytes()}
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

// run runs f on every shard, or fails with tooLarge. hasRoom says that the caller has
// waited for memory already. If it waited again, it could be waiting for itself.
func (s *stages) run(ctx context.Context, f *plan.Fragment, hasRoom bool) (dispatch.Result, error) {
	f.Cap = s.firstCap()
	result, err := s.Scatter(ctx, f)
	if err != nil {
		return result, err
	}
	if result.Count == nil {
		if err = s.spend(result); err != nil {
			result.Release()
			return dispatch.Result{}, err
		}
		return result, nil
	}

	if (f.Root != nil || f.Output == plan.SendSamples) && result.Count.Shards.Len() < s.Shards() {
		// The stores that have answered are not in the count, and their price may have series that are only near the window.
		exact := *f
		exact.SizeOnly, exact.Inputs = true, nil
		if result, err = s.Scatter(ctx, &exact); err != nil {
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
	return s.runCharged(ctx, f)
}

// runCharged runs a fragment that has been counted against the budgets, and has waited for
// memory. Its size may still be wrong: the index knows nothing of the values in count_values,
// say. The replies may add up to twice what the account can hold, since they are merged as they come.
func (s *stages) runCharged(ctx context.Context, f *plan.Fragment) (dispatch.Result, error) {
	again := *f
	again.Cap = plan.Cap{Bytes: 2 * s.perShard(s.account.Spare())}
	result, err := s.Scatter(ctx, &again)
	if err == nil && result.Count != nil {
		return dispatch.Result{}, failure.New(failure.Execution,
			"query needs over %s of memory for one shard's part, which is all that a query node can take: select fewer series or steps, or raise --memory-limit",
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
	f := sizeOnly(p, x, s.perShard(s.limits.Series))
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
