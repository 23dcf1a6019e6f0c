package root

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/evidence"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

// maxForks bounds how many of one query's inputs are evaluated beside the first.
const maxForks = 8

// A root evaluates one query. It is safe for concurrent use, and is copied to evaluate
// a part of the query: a value for the cache, or a task of a large stage.
type root struct {
	operator.Evaluator
	plan        *plan.Plan
	from        Sources
	stores      *stages // the only way to from.Stores
	forks       chan struct{}
	cachedSteps *atomic.Int64
	doubted     *sync.Map    // has, by ID, the matches that the shards have failed to make by themselves
	unshared    *atomic.Bool // shared rows have failed the query once
	hasRoom     bool         // it works for a task, which has waited for memory

	// read has the version of all that this root has taken from the stores or the cache.
	read *cache.Dependencies
	// only, if not nil, narrows its selectors: see computeApart.
	only *labels.Matcher
	// here has the operators that run on this node though they are placed on the shards, with the rows that each Scan shares.
	here map[*plan.Node]*choice
	// given has the values of the aggregations that have come from subtotals.
	given map[*plan.Node]*steps.Table

	// isPiece says that it evaluates one of several ranges of time, and leaves it to its caller which error comes first.
	isPiece bool

	// A root that runs a task evaluates only what has been estimated for it, on
	// the task's partition. It leaves all else to the root whose stage it is.
	whole     *root
	partition plan.Partition
	sample    int
	shared    *shared
}

func newRoot(p *plan.Plan, from Sources, account *budget.Account) *root {
	return &root{
		Evaluator: operator.Evaluator{Lookback: p.Lookback, Account: account},
		plan:      p, from: from, stores: newStages(from.Stores, account),
		forks: make(chan struct{}, maxForks), cachedSteps: new(atomic.Int64), doubted: new(sync.Map), unshared: new(atomic.Bool), read: cache.NewDependencies(),
	}
}

// eval returns n's value on g, sorted by labels unless n is Ordered. The table
// is read only, and is reserved from the account until it is released.
func (r *root) eval(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	if r.partition.Count > 0 && !n.Keeps(r.partition.Key) {
		return r.filterPartition(ctx, n, g)
	}
	return r.OnGrid(n, g, func(g steps.Grid) (*steps.Table, error) {
		if n.Key == nil || r.from.Cache == nil {
			return r.compute(ctx, n, g)
		}
		return r.cached(ctx, n, g)
	})
}

// cached takes what it can of n's value from the cache, and computes the other steps.
func (r *root) cached(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	key := *n.Key
	if r.fuses(g) { // Its value may lack annotations, so only others that fuse may have it.
		key.Text = "#fused " + key.Text
	}
	reader := r.from.Reader
	reader.Role = r.plan.RoleOf(n)
	value, reused, err := r.from.Cache.Reuse(ctx, reader, key, g, func(ctx context.Context, g steps.Grid) (cache.Value, error) {
		if n == r.plan.Root && r.from.Owner != nil {
			if part, err := r.from.Owner(ctx, g); part.Table != nil || err != nil {
				r.cachedSteps.Add(part.CachedSteps)
				return part.Value, err
			}
		}
		missing := *r
		missing.read, missing.from.Reader = cache.NewDependencies(), reader
		missing.from.Reader.Refreshing = true
		t, err := missing.computeMissing(ctx, n, g)
		return cache.Value{Table: t.Renumber(-n.First), Version: missing.read.Version()}, err
	})
	if errors.Is(err, cache.ErrTooLarge) { // Without the cache, the rows need not all be in memory at once.
		return r.compute(ctx, n, g)
	}
	if err != nil {
		return nil, err
	}
	r.read.Add(value.Version)
	r.cachedSteps.Add(int64(reused))
	return value.Renumber(n.First), nil
}

// received takes the partial out of the stores' result, and records its version.
func (r *root) received(result dispatch.Result, err error) (*partial.Partial, error) {
	if err != nil {
		return nil, err
	}
	r.read.Add(result.Version)
	return result.Partial, nil
}

func (r *root) compute(ctx context.Context, n *plan.Node, g steps.Grid) (_ *steps.Table, err error) {
	defer upstream.Recover(&err)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if t, err := r.fused(ctx, n, g); t != nil || err != nil {
		return t, err
	}
	t, err := r.computeAtOnce(ctx, n, g)
	if large, ok := errors.AsType[tooLarge](err); ok && r.whole == nil && n.Kind == plan.Aggregate && large.node != n {
		t, err := r.aggregateByPartition(ctx, n, g, large)
		return t, r.firstErrorOfPieces(ctx, n, g, err)
	}
	return t, err
}

func (r *root) computeAtOnce(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	if t := r.given[n]; t != nil {
		return t, nil
	}
	pushes := (n.Place != plan.Root || n.Merges()) && r.pushes(n)
	if t, err := r.fromShared(ctx, n, g, pushes); t != nil || err != nil {
		return t, err
	}
	if pushes {
		// If the pushdown is unsafe on this data, the operator runs here instead, and
		// each of its inputs gets its own chance on the shards.
		if t, err := r.push(ctx, n, g); !errors.Is(err, evidence.ErrUnsafe) {
			return t, err
		}
	}
	return r.applyHere(ctx, n, g)
}

// applyHere evaluates n's inputs, and runs its operator on this node.
func (r *root) applyHere(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	if c := r.here[n]; c != nil {
		return r.sharedRows(ctx, n, g, c)
	}
	inputs, err := r.inputs(ctx, n, g)
	if err != nil {
		return nil, err
	}
	defer r.Release(inputs...)
	if r.partition.Count > 0 {
		if err := r.checkSide(ctx, n, g, inputs); err != nil {
			return nil, err
		}
	}
	if r.needsCore(inputs) {
		done, err := r.from.AwaitCore(ctx)
		if err != nil {
			return nil, err
		}
		defer done()
	}
	t, err := r.Apply(ctx, n, g, r.operands(n, g, inputs))
	if err != nil || n.Ordered {
		return t, err
	}
	return t.Sorted(), nil
}

// operands returns what n reads. It fetches raw samples from the whole cluster, if n needs any.
func (r *root) operands(n *plan.Node, g steps.Grid, inputs []operator.Input) operator.Operands {
	fetch := func(ctx context.Context, matchers []*labels.Matcher, mint, maxt int64) (promql.Matrix, error) {
		l := plan.Lookup{Matchers: [][]*labels.Matcher{matchers}, MinT: mint, MaxT: maxt}
		f := plan.NewLookup(plan.SendSamples, l)
		if n.Kind != plan.Raw { // info needs only the times of the samples that its steps see
			f.Grid = g
			f.Grid.Start -= n.InfoOffset
		}
		merged, err := r.received(r.stores.run(ctx, f, r.hasRoom))
		if err != nil {
			return nil, err
		}
		matrix, err := decodeSamples(merged, r.Account)
		if err != nil || n.Kind != plan.Raw {
			return matrix, err
		}
		return matrix, r.Account.Reserve(operator.RawBytes(n, g, matrix))
	}
	return operator.Operands{Inputs: inputs, Fetch: fetch}
}

// inputs evaluates n's inputs side by side. If several fail, it returns the
// error that Prometheus would have met first. If one is shed, the others stop at once.
func (r *root) inputs(ctx context.Context, n *plan.Node, g steps.Grid) ([]operator.Input, error) {
	inputs, errs := make([]operator.Input, len(n.Inputs)), make([]error, len(n.Inputs))
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var wait sync.WaitGroup
	for i, in := range n.Inputs {
		evaluate := func() {
			if inputs[i], errs[i] = r.input(ctx, n, i, g); failure.KindOf(errs[i]) == failure.Shed {
				stop(errs[i])
			}
		}
		if i+1 < len(n.Inputs) && in.Reads() && n.Inputs[i+1].Reads() && r.fork() {
			wait.Go(func() {
				evaluate()
				<-r.forks
			})
		} else if evaluate(); errs[i] != nil {
			break
		}
	}
	wait.Wait()
	for _, err := range errs {
		if err != nil {
			r.Release(inputs...)
			if cause := context.Cause(ctx); failure.KindOf(cause) == failure.Shed {
				err = cause
			}
			return nil, err
		}
	}
	return inputs, nil
}

func (r *root) fork() bool {
	select {
	case r.forks <- struct{}{}:
		return true
	default:
		return false
	}
}

func (r *root) input(ctx context.Context, n *plan.Node, i int, g steps.Grid) (_ operator.Input, err error) {
	defer upstream.Recover(&err) // it may be on a goroutine of its own
	if r.whole != nil && !n.Splits(i, r.partition.Key) {
		use := byte(asRows)
		if n.IsBuildSide(i) {
			use = asSide
		}
		return r.unsplit(n.Inputs[i], use, n.InputGrid(i, g), func() (operator.Input, error) { return r.whole.input(ctx, n, i, g) })
	}
	if n.IsBuildSide(i) {
		return r.buildSide(ctx, n, n.Steps(g))
	}
	t, err := r.eval(ctx, n.Inputs[i], n.InputGrid(i, g))
	large, ok := errors.AsType[tooLarge](err)
	if ok && r.whole == nil && n.Kind != plan.Aggregate && n.PartitionFor([]*plan.Node{large.node}).Key.Empty() {
		if t, err = r.gather(ctx, n.Inputs[i], n.InputGrid(i, g), large); err == nil {
			err = r.Account.Reserve(t.Size())
		}
	}
	if err != nil {
		return operator.Input{}, err
	}
	return operator.Input{Table: t}, nil
}

// joinSteps computes each part of g in turn, and joins the tables. Those are
// reserved until then; the result is not.
func (r *root) joinSteps(g steps.Grid, parts []steps.Grid, compute func(steps.Grid) (*steps.Table, error)) (*steps.Table, error) {
	var tables []*steps.Table
	defer func() { r.releaseTables(tables...) }()
	for _, part := range parts {
		t, err := compute(part)
		if err == nil {
			err = r.Account.Reserve(t.Size())
		}
		if err != nil {
			return nil, err
		}
		tables = append(tables, t)
	}
	return r.join(g, tables)
}

// join is steps.Join for a result that the caller reserves.
func (r *root) join(g steps.Grid, parts []*steps.Table) (*steps.Table, error) {
	made := r.Account.Scope()
	defer made.Close()
	return steps.Join(made, g, parts...)
}

// annotate adds annotations to others that the caller reserves.
func (r *root) annotate(to *steps.Annotations, more steps.Annotations) error {
	made := r.Account.Scope()
	defer made.Close()
	return to.Add(made, more...)
}

func (r *root) releaseTables(tables ...*steps.Table) {
	for _, t := range tables {
		r.Release(operator.Input{Table: t})
	}
}
