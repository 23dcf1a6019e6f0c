package eval

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/failure"
	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/steps"
)

// Nearly all fragments are small, and asking first would double their cost. So
// each goes out on trust, with an allowance for every shard. Only one that
// exceeds it is sized up from the index, and then refused, cut into pieces, or
// made to wait its turn.
const (
	// trustedPoints is about half a second of one core.
	trustedPoints = 32 << 20
	// lightPoints is a week of a few thousand series. Up to there, the calls cost
	// more than the points do, unless a side of over lightSide bytes goes with each.
	lightPoints, lightSide = trustedPoints / 8, 64 << 10
	// A stage of up to so many pieces' bytes still runs in one.
	wholePieces = 4
	// blindWave is how many shards at once answer a fragment of unknown size.
	blindWave = 6
)

// trusted returns the points that a fragment may have on trust. Over a few steps,
// finding a series costs more than its points do, and most series are settled.
func trusted(g steps.Grid) int64 {
	if g.Len >= plan.WideSteps {
		return trustedPoints
	}
	return trustedPoints * int64(1+g.Len/8)
}

// A governor is a Cluster that holds one request to its budgets.
type governor struct {
	Cluster
	account *budget.Account
	limits  budget.Limits

	mu       sync.Mutex
	costs    map[plan.Exchange]cost // counted against the budgets already
	unbroken map[int]bool           // by ID: nothing could cut these into pieces
}

func govern(c Cluster, account *budget.Account) *governor {
	return &governor{Cluster: c, account: account, limits: account.Limits()}
}

// whole returns the most bytes that a stage should have in one place.
func (g *governor) whole() int64 { return wholePieces * g.limits.Piece }

func (g *governor) share(total int64) int64 { return max(total/int64(g.Shards()), 1) }

// A tooLarge error asks the operators above a node to run it in pieces.
type tooLarge struct {
	error
	node *plan.Node
}

func (e tooLarge) Unwrap() error { return e.error }

func oversize(err error) bool { return failure.KindOf(err) == failure.Oversize }

// Scatter runs f, or fails with tooLarge.
func (g *governor) Scatter(ctx context.Context, f *plan.Fragment) (*partial.Partial, error) {
	f.Allowance = plan.Allowance{
		Series: g.share(g.limits.Series), Points: g.share(min(g.limits.Points, trusted(f.Grid))), Bytes: g.share(g.whole()),
	}
	merged, err := g.lightFirst(ctx, f)
	switch {
	case err == nil:
		if err = g.account.Spend(budget.Work{Points: merged.Series * int64(f.Grid.Len)}); err != nil {
			merged.Release()
			return nil, err
		}
		return merged, nil
	case !oversize(err):
		return nil, err
	case f.Task > plan.SendSamples:
		return g.blind(ctx, f, budget.Work{Transfer: g.whole()})
	}

	c, err := g.charge(ctx, f)
	if err != nil {
		return nil, err
	}
	if f.Root == nil || g.isUnbroken(f.Root) || c.memory <= g.whole() {
		return g.inOnePiece(ctx, f, c)
	}
	// Rows may be filtered out, or have long runs, and so be small after all.
	if f.Task != plan.SendState {
		merged, err = g.heavy(ctx, f.With(plan.Allowance{Bytes: f.Allowance.Bytes}), c.Work, g.whole())
		if !oversize(err) {
			return merged, err
		}
	}
	return nil, tooLarge{budget.ErrOversize, f.Root}
}

// lightFirst tries a wide fragment on a small allowance before its own. Most are
// a new filter on one job, and need not travel or queue as large ones do.
func (g *governor) lightFirst(ctx context.Context, f *plan.Fragment) (*partial.Partial, error) {
	largeSide := func(in plan.Input) bool { return in.Side != nil && in.Side.Size() > lightSide }
	if f.Wide() && !slices.ContainsFunc(f.Inputs, largeSide) {
		light := f.With(f.Allowance)
		light.Light, light.Allowance.Points = true, min(f.Allowance.Points, g.share(lightPoints))
		if merged, err := g.Cluster.Scatter(ctx, light); !oversize(err) {
			return merged, err
		}
	}
	return g.Cluster.Scatter(ctx, f)
}

// scatterPiece runs a fragment of a piece, whose stage has been sized up already.
func (g *governor) scatterPiece(ctx context.Context, f *plan.Fragment) (*partial.Partial, error) {
	f.Allowance.Bytes = g.share(g.whole())
	return g.expected(ctx, f, budget.Work{}, 0)
}

// inOnePiece runs f on as many shards at once as keeps the replies that are on
// their way within bounds.
func (g *governor) inOnePiece(ctx context.Context, f *plan.Fragment, c cost) (*partial.Partial, error) {
	if f.Task == plan.SendState || f.Task == plan.SendSamples {
		if err := g.account.Fits(c.memory); err != nil {
			return nil, err
		}
	}
	f = f.With(plan.Allowance{Bytes: g.share(max(g.whole(), 2*c.onStores))})
	if c.Transfer > g.whole() {
		f.Wave = max(g.Shards()/int(c.Transfer/g.whole()+1), 1)
	}
	return g.expected(ctx, f, c.Work, c.memory+min(c.Transfer, g.whole()))
}

// expected runs a fragment whose allowance comes from an estimate. The index
// knows nothing of histograms, of the values in count_values, or of skew.
func (g *governor) expected(ctx context.Context, f *plan.Fragment, work budget.Work, memory int64) (*partial.Partial, error) {
	merged, err := g.heavy(ctx, f, work, memory)
	if oversize(err) {
		return g.blind(ctx, f, work)
	}
	return merged, err
}

// blind runs a fragment of unknown size on ever fewer shards at a time, until it
// is done or memory is.
func (g *governor) blind(ctx context.Context, f *plan.Fragment, work budget.Work) (*partial.Partial, error) {
	for wave := g.Shards(); ; wave = max(wave/blindWave, blindWave) {
		f = f.With(plan.Allowance{Bytes: max(g.account.Spare()/int64(2*wave), 1)})
		f.Wave = wave
		if merged, err := g.heavy(ctx, f, work, 2*g.whole()); !oversize(err) {
			return merged, err
		}
		if wave <= blindWave {
			return nil, failure.New(failure.Execution,
				"query needs over %s of memory for one shard's part, which is all that a query node can take: select fewer series or steps, or raise --memory-limit",
				humanize.IBytes(uint64(f.Allowance.Bytes)))
		}
	}
}

func (g *governor) heavy(ctx context.Context, f *plan.Fragment, work budget.Work, memory int64) (*partial.Partial, error) {
	if ctx.Value(inPiece{}) == nil {
		leave, err := g.account.Enter(ctx, work, budget.Need{Memory: memory, Points: work.Points})
		if err != nil {
			return nil, err
		}
		defer leave()
	}
	f.Heavy = work.Points > trusted(f.Grid)
	return g.Cluster.Scatter(ctx, f)
}

// inPiece marks the context of work that has passed the gate. Waiting there
// again could be waiting for itself.
type inPiece struct{}

// charge returns f's cost, and counts it against the budgets once.
func (g *governor) charge(ctx context.Context, f *plan.Fragment) (cost, error) {
	exchange := plan.Exchange{Node: f.Root, Grid: f.Grid}
	if c, ok := g.known(exchange); ok {
		return c, nil
	}
	c, err := estimate(ctx, g.Cluster, f, g.account)
	if err == nil {
		err = g.account.Spend(c.Work)
	}
	if err == nil && f.Root != nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.costs == nil {
			g.costs = map[plan.Exchange]cost{}
		}
		g.costs[exchange] = c
	}
	return c, err
}

func (g *governor) known(e plan.Exchange) (cost, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	c, ok := g.costs[e]
	return c, ok
}

func (g *governor) isUnbroken(n *plan.Node) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.unbroken[n.ID]
}

// relent reports whether err asks for pieces for the first time. If so, the
// next try runs that node in one, as far as memory allows.
func (g *governor) relent(err error) bool {
	large, ok := errors.AsType[tooLarge](err)
	g.mu.Lock()
	defer g.mu.Unlock()
	if !ok || g.unbroken[large.node.ID] {
		return false
	}
	if g.unbroken == nil {
		g.unbroken = map[int]bool{}
	}
	g.unbroken[large.node.ID] = true
	return true
}
