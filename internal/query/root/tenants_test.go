package root_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/test/suite"
)

const heir = "old"

// A tenancy is one cluster with several tenants, which use the same names, and what each of some scopes should see of it.
type tenancy struct {
	*querytest.Cluster
	scopes []tenant.Scope
	seen   map[tenant.Scope][]promql.Sample
	late   []promql.Sample // not loaded yet
}

func relabelled(samples []promql.Sample, edit func(*labels.Builder)) []promql.Sample {
	samples = slices.Clone(samples)
	for i := range samples {
		b := labels.NewBuilder(samples[i].Metric)
		edit(b)
		samples[i].Metric = b.Labels()
	}
	return samples
}

func newTenancy(t *testing.T, g generator, seed uint64) *tenancy {
	c := &tenancy{Cluster: querytest.New(t, 3+g.IntN(5), seed), scopes: []tenant.Scope{{}}, seen: map[tenant.Scope][]promql.Sample{}}
	c.Limits.Thresholds, c.Sharer = lowThresholds(g.Rand), root.NewSharer(1, 1<<30, nil)
	c.Skipper = root.NewSkipper(1)
	for _, names := range []string{heir, "a", "b.c", "bxc|a", "a|b.c|" + heir, "nobody"} {
		scope, err := tenant.Parse(names, heir)
		require.NoError(t, err)
		c.scopes = append(c.scopes, scope)
	}
	var stored []promql.Sample
	for _, one := range c.scopes[1:4] {
		own := append(g.samples(), promql.Sample{Metric: labels.FromStrings("__name__", "bare"), T: g.origin, F: 5})
		for _, name := range []string{tenant.ShownLabel, "original_" + tenant.ShownLabel} {
			own = append(own, promql.Sample{Metric: labels.FromStrings("__name__", "forged", name, "a"), T: g.origin, F: g.Float64()})
		}
		stored = append(stored, relabelled(own, func(b *labels.Builder) { b.Set(tenant.StoredLabel, one.Stored()) })...)
		for _, scope := range c.scopes {
			switch {
			case !scope.Sees(one.Stored()):
			case scope.Several():
				c.seen[scope] = append(c.seen[scope], relabelled(own, func(b *labels.Builder) {
					b.Set("original_original___tenant_id__", b.Get("original___tenant_id__"))
					b.Set("original___tenant_id__", b.Get("__tenant_id__")).Set("__tenant_id__", one.String())
				})...)
			default:
				c.seen[scope] = own
			}
		}
	}
	gap := g.origin + g.Int64N(dataSpan)
	stored = slices.DeleteFunc(stored, func(s promql.Sample) bool {
		isLate := gap <= s.T && s.T < gap+60_000
		if isLate {
			c.late = append(c.late, s)
		}
		return isLate
	})
	c.LoadInBlocks(stored)
	return c
}

// loadLate loads each tenant's late samples by themselves, so that their changes name it.
func (c *tenancy) loadLate() {
	for _, one := range c.scopes[1:4] {
		c.Load(slices.DeleteFunc(slices.Clone(c.late), func(s promql.Sample) bool { return s.Metric.Get(tenant.StoredLabel) != one.Stored() }))
	}
}

// All tenants ask the same queries of one cache, before and after late samples.
func TestEachTenantGetsTheAnswersOfItsOwnPrometheus(t *testing.T) {
	same := 0
	for seed := *firstWorld; seed < *firstWorld+*worlds/4; seed++ {
		g := newGenerator(seed)
		c, judges := newTenancy(t, g, seed), map[tenant.Scope]judge{}
		for _, scope := range c.scopes {
			seen := c.seen[scope]
			if len(seen) == 0 {
				// Prometheus orders absent's matchers only if an index spans the window (see plan.orderAbsentMatchers). No query reaches these samples.
				const far = 1000 * 24 * 3600_000
				unrelated := labels.FromStrings("__name__", "unrelated")
				seen = []promql.Sample{{Metric: unrelated, T: g.origin - far}, {Metric: unrelated, T: g.origin + far}}
			}
			judges[scope] = newJudge(t, seen)
		}
		if seed%2 == 1 {
			c.Limits.TaskBytes = 512 // so that other nodes help
		}
		queries := append(g.queries(judges[c.scopes[2]])[:80], g.views()...)
		for _, text := range []string{
			`forged`, `{__tenant_id__="a"}`, `count by (__tenant_id__) ({job=~".+", __tenant_id__!~"b.*"})`, `{original___tenant_id__=~"a|b"}`, `forged{__tenant_id__=""}`,
			`{__fanout_tenant__="a"}`, `count by (__fanout_tenant__) ({job=~".+", __fanout_tenant__=""})`, `sum by (original___tenant_id__) (forged)`,
			`sum(bare or vector(1))`, `count({__name__=~"bare|forged"} or vector(1))`, `absent(nothing)`, `forged / ignoring (__tenant_id__) forged{__tenant_id__="a"}`,
		} {
			queries = append(queries, suite.Query{Text: text, Start: g.origin, End: g.origin + dataSpan, Step: 60_000})
		}
		bubble.Test(t, func(t *testing.T) {
			for _, q := range queries {
				for _, c.Options.Tenants = range c.scopes {
					_, _ = c.Ask(q)
				}
			}
			c.loadLate()
			for _, q := range queries {
				for _, c.Options.Tenants = range c.scopes {
					answer, err := c.Ask(q)
					v, problem := judges[c.Options.Tenants].check(q, answer, err)
					require.NoError(t, problem, "seed %d, tenants %q: %+v", seed, c.Options.Tenants, q)
					if v == sameAnswer {
						same++
					}
				}
			}
		})
		c.Close()
	}
	require.Greater(t, same, 250*int(*worlds/4), "too few queries test anything")
}

func TestTheRulesOfTwoTenantsAreNotFused(t *testing.T) {
	g := newGenerator(*firstWorld)
	c, fused := newTenancy(t, g, *firstWorld), 0
	bubble.Test(t, func(t *testing.T) {
		for range 30 {
			var queries []suite.Query
			var askers []tenant.Scope
			for _, q := range g.family() {
				for _, scope := range c.scopes {
					queries, askers = append(queries, q), append(askers, scope)
				}
			}
			c.Uncached = false
			got, _ := c.AskTogether(queries, root.NewFuser(c.Pool(), nil), askers...)
			if slices.ContainsFunc(c.Sent, isFused) {
				fused++
			}
			for i, q := range queries {
				c.Uncached, c.Options.Tenants = true, askers[i]
				want, _ := c.Ask(q)
				require.True(t, bytesOf(want) == bytesOf(got[i]), "tenants %q: %+v:\n%.700v\n\n%.700v", askers[i], q, want.Value, got[i].Value)
			}
		}
	})
	require.Greater(t, fused, 3)
}

func TestEachTenantLooksUpWhatItWouldAlone(t *testing.T) {
	for seed := range uint64(3) {
		c := newTenancy(t, newGenerator(seed), seed)
		c.loadLate()
		for _, c.Options.Tenants = range c.scopes {
			alone := querytest.New(t, len(c.Shards), seed)
			alone.Load(c.seen[c.Options.Tenants])
			for _, selectors := range [][]string{nil, {`{job="x"}`, `forged`}, {`{__tenant_id__=~"a|old"}`}, {`{__fanout_tenant__=~".+"}`}} {
				matchers, err := plan.AllFeatures.Parser().ParseMetricSelectors(selectors)
				require.NoError(t, err)
				for _, name := range []string{"__name__", "instance", tenant.StoredLabel, tenant.ShownLabel, "original_" + tenant.ShownLabel} {
					l := plan.Lookup{Name: name, Matchers: matchers, MinT: math.MinInt64 / 4, MaxT: math.MaxInt64 / 4, Limit: 10_000}
					require.Equal(t, lookUps(t, alone, l), lookUps(t, c.Cluster, l), "tenants %q: %+v", c.Options.Tenants, l)
				}
			}
		}
	}
}

func lookUps(t *testing.T, c *querytest.Cluster, l plan.Lookup) (all []string) {
	for _, output := range []plan.Output{plan.SendSeries, plan.SendLabelNames, plan.SendLabelValues} {
		found, err := root.LookUp(t.Context(), output, l, root.Sources{Stores: c.Stores()}, nil)
		require.NoError(t, err)
		all = append(all, fmt.Sprint(found.Rows))
	}
	tally, err := root.Tally(t.Context(), l, c.Stores(), nil)
	require.NoError(t, err)
	values, estimated := tally.ValuesByLabel()
	require.Empty(t, estimated)
	return append(all, fmt.Sprint(tally.Series, tally.Pairs, tally.BytesByLabel, values))
}
