package scan

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/sched"
)

// A mine is a context that panics once, when it has been looked at so often.
type mine struct {
	context.Context
	looks atomic.Int64
}

func (m *mine) Err() error {
	if m.looks.Add(-1) == 0 {
		var none []error
		return none[0]
	}
	return nil
}

// A scan looks at its context as it selects and as it runs, and whenever it reserves. The panic is planted at each such place in turn.
func TestAPanicCostsOneScan(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	db, err := samples.Open(t.TempDir(), samples.Options{})
	require.NoError(t, err)
	defer db.Close()
	for i := range 10 {
		id, err := db.Create(samples.AppendKey(nil, labels.FromStrings("__name__", "x", "i", fmt.Sprint(i))))
		require.NoError(t, err)
		_, err = db.Append(id, 0, 1)
		require.NoError(t, err)
	}
	queue := sched.New(sched.Config[*Scan]{Cores: 2, Run: Morsel})
	defer queue.Close()
	p, err := plan.New(`abs(sum_over_time(x{i=~"\\d+"}[5m]))`, 0, 60_000, 1000, plan.Options{Lookback: 5 * time.Minute})
	require.NoError(t, err)
	selector := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "i", `\d+`)}}
	for _, f := range []*plan.Fragment{
		plan.NewFragment(&plan.Program{Output: plan.SendRows, Root: p.Root, Lookback: p.Lookback}, p.Grid, nil),
		plan.NewLookup(plan.SendSamples, plan.Lookup{Matchers: selector, MaxT: 1}),
	} {
		for _, class := range []scatter.Class{scatter.Rule, scatter.Heaviest} { // where it arrives, and on a worker
			for looks := int64(1); ; looks++ {
				ctx, pool := &mine{Context: t.Context()}, budget.NewPool("the store", 1<<30)
				ctx.looks.Store(looks)
				account := pool.Open()
				answer, err := Answer(ctx, f, []Shard{{Samples: db, Selections: NewSelections(0)}}, account, func(prepare func() (Work, error)) error {
					_, err := queue.Do(t.Context(), scatter.Ticket{Class: class}, prepare)
					return err
				})
				if ctx.looks.Swap(0) > 0 { // It has outlived all the panics before it.
					require.NoError(t, err)
					require.Positive(t, answer.Partial.Size())
					require.Greater(t, looks, int64(10))
					break
				}
				require.ErrorContains(t, err, "index out of range", "look %d", looks)
				account.Close()
				require.Zero(t, pool.Used())
			}
		}
	}
}
