package root_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/query/root"
)

var week = steps.Grid{Start: 1_800_000_000_000, Step: 600_000, Len: 1009}

// prime puts the table whose name each merged sum has into the cache.
func prime(b *testing.B, from root.Sources, n *plan.Node, g steps.Grid, tables map[string]*steps.Table) {
	for name, t := range tables {
		if n.Merges() && strings.Contains(n.Key.Text, name) {
			_, _, err := from.Cache.Reuse(b.Context(), from.Reader, *n.Key, g, func(context.Context, steps.Grid) (cache.Value, error) {
				return cache.Value{Table: t.Slice(0, g.Len)}, nil
			})
			require.NoError(b, err)
		}
	}
	for _, in := range n.Inputs {
		prime(b, from, in, g, tables)
	}
}

// sums returns a week of so many routes, each with so many cumulative buckets.
func sums(routes, buckets int) *steps.Table {
	t := &steps.Table{Grid: week}
	for route := range routes {
		below := make([]float64, week.Len)
		for bucket := range max(buckets, 1) {
			b := labels.NewBuilder(labels.FromStrings("route", fmt.Sprint("/api/v1/", route)))
			if bucket+1 == buckets {
				b.Set("le", "+Inf")
			} else if buckets > 0 {
				b.Set("le", fmt.Sprint(1<<bucket))
			}
			for i := range below {
				below[i] += rand.Float64()
			}
			t.Rows = append(t.Rows, steps.Row{Labels: b.Labels(), Floats: append([]float64(nil), below...)})
		}
	}
	return t.Sorted()
}

// BenchmarkRoot measures a panel's planning and its operators above the merges.
func BenchmarkRoot(b *testing.B) {
	tables := map[string]*steps.Table{"requests": sums(40, 0), "latency": sums(40, 12), "up": sums(1, 0)}
	for _, panel := range [][2]string{
		{"ratio of 40 rows", `100 * sum by (route) (rate(requests{status=~"5.."}[5m])) / sum by (route) (rate(requests[5m]))`},
		{"quantile of 480 rows", `histogram_quantile(0.99, sum by (le, route) (rate(latency[5m])))`},
		{"top of 40 rows", `topk(5, sum by (route) (rate(requests[5m])))`},
		{"or of 1 row", `sum(up) or vector(0)`},
	} {
		for _, g := range []steps.Grid{week, week.Slice(0, 1)} {
			b.Run(fmt.Sprint(panel[0], "/", g.Len, " steps"), func(b *testing.B) {
				newPlan := func() *plan.Plan {
					p, err := plan.New(panel[1], g.Start, g.End()+1, g.Step, plan.Options{})
					require.NoError(b, err)
					p.Root.Key = nil // or the whole answer would be cached
					return p
				}
				from := root.Sources{Cache: cache.New(1<<30, time.Hour, nil), Reader: cache.Reader{View: &feed.View{}}}
				prime(b, from, newPlan().Root, g, tables)
				b.ReportAllocs()
				for b.Loop() {
					if _, err := root.Query(b.Context(), newPlan(), from, nil); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
