package eval

import (
	"context"
	"fmt"

	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/plan"
)

// A cost is what the index says of a fragment, if no series is filtered out.
type cost struct {
	budget.Work
	rows          int64
	memory, table int64 // bytes of the merged partial, and of its result
	onStores      int64 // bytes of all stores' partials
	sample        int   // for a quantile in brackets, as Piece.Sample; Transfer counts on it
}

// An Estimate is what a query would cost without the cache, by the index alone.
type Estimate struct {
	budget.Work
	Rows        int64  `json:"rows"`              // the most that any stage has
	MemoryBytes int64  `json:"memoryBytes"`       // of the largest stage, if in one piece
	Pieces      int64  `json:"pieces"`            // into which that stage is cut, if it can be
	Refusal     string `json:"refusal,omitempty"` // by a budget
}

// SizeUp estimates a whole plan, and reads no samples.
func SizeUp(ctx context.Context, p *plan.Plan, c Cluster, account *budget.Account) (Estimate, error) {
	e, limits := Estimate{Pieces: 1}, account.Limits()
	for _, x := range p.Root.Exchanges(p.Grid, plan.Partition{}) {
		stage, err := estimate(ctx, c, plan.NewFragment(programOf(x.Node, p.Lookback), x.Grid, nil), account)
		if err != nil {
			return e, err
		}
		e.Work = sumWork(e.Work, stage.Work)
		e.Rows, e.MemoryBytes = max(e.Rows, stage.rows), max(e.MemoryBytes, stage.memory)
		if stage.memory > wholePieces*limits.Piece {
			e.Pieces = max(e.Pieces, max(stage.memory, stage.Transfer)/limits.Piece+1)
		}
	}
	if err := account.Spend(e.Work); err != nil {
		e.Refusal = err.Error()
	}
	return e, nil
}

func sumWork(a, b budget.Work) budget.Work {
	return budget.Work{Series: max(a.Series, b.Series), Points: a.Points + b.Points, Transfer: a.Transfer + b.Transfer}
}

// estimate asks every store for a census of f.
func estimate(ctx context.Context, c Cluster, f *plan.Fragment, account *budget.Account) (cost, error) {
	leave, err := account.EnterSizing(ctx)
	if err != nil {
		return cost{}, err
	}
	defer leave()
	// A shard with far more than its share of series need not count their groups.
	f = f.With(plan.Allowance{Series: account.Limits().Series / int64(c.Shards()) * 3 / 2})
	f.Inputs, f.Estimate = nil, true
	merged, err := c.Scatter(ctx, f)
	if err != nil {
		return cost{}, err
	}
	defer merged.Release()

	var all census
	var onStores, transfer float64
	for _, record := range merged.Records() {
		store, err := decodeCensus(record)
		if err != nil {
			return cost{}, fmt.Errorf("decoding a census: %w", err)
		}
		held, sent, _ := store.bytes(f)
		onStores, transfer = onStores+held, transfer+sent
		all.add(&store)
	}
	memory, _, table := all.bytes(f)
	sample, share := planBrackets(f, all.series, all.rows(f))
	transfer -= (1 - share) * 8 * all.series * float64(f.Grid.Len)
	return cost{
		sample: sample,
		Work:   budget.Work{Series: clamp(all.series), Points: clamp(all.points), Transfer: clamp(transfer)},
		rows:   clamp(all.rows(f)), memory: clamp(memory), table: clamp(table), onStores: clamp(onStores),
	}, nil
}
