package retention

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

func TestFiltersHaveOneSpelling(t *testing.T) {
	for text, want := range map[string]string{
		`up:1y`:                           `{__name__="up"}:1y`,
		`slo:errors:rate5m:400d`:          `{__name__="slo:errors:rate5m"}:400d`,
		` { job = 'a:b', env=~"p.*" }:7d`: `{env=~"p.*",job="a:b"}:1w`,
		`{"é.x"="1", le!=""}:default`:     `{"é.x"="1",le!=""}:0s`,
	} {
		f, err := ParseFilter(text)
		require.NoError(t, err, text)
		require.Equal(t, want, f.String())
		require.NoError(t, Policy{Filters: []Filter{f}}.Check(0))
	}
	for text, want := range map[string]string{
		`{job="a:1d"}`:               "not SELECTOR:DURATION",
		`{job="a"}:0`:                "0",
		`{job="a"}:soon`:             "soon",
		`{}:1d`:                      "no matcher",
		`rate(x[5m]):1d`:             "selector",
		`{le="0.5"}:1d`:              "buckets",
		`{__fanout_tenant__="a"}:1d`: "__tenant_id__",
		`{a=~"(a{999}b{999}){1}x{999}y{999}z{999}"}:1d`: "too complex",
	} {
		_, err := ParseFilter(text)
		require.ErrorContains(t, err, want, text)
	}
}

// A series is its tenant, and its values of the labels a and b.
type series [3]string

func allSeries(yield func(series) bool) {
	for _, name := range []string{"", "x", "y"} {
		for _, a := range []string{"", "1"} {
			for _, b := range []string{"", "1"} {
				yield(series{name, a, b})
			}
		}
	}
}

func classifier(t *testing.T, hs ...Horizon) func(series) int64 {
	floors, err := Horizons(hs).Compile()
	require.NoError(t, err)
	return classifierOf(floors)
}

func classifierOf(floors *Floors) func(series) int64 {
	return Classifier(floors, func(name string) func(series) string {
		return func(s series) string {
			return labels.FromStrings(tenant.StoredLabel, s[0], "a", s[1], "b", s[2]).Get(name)
		}
	})
}

func drawPolicy(rng *rand.Rand) (Policy, time.Duration) {
	keep := func() time.Duration { return time.Duration(rng.IntN(5)) * time.Hour } // or none
	p := Policy{FromFile: map[string]time.Duration{"y": time.Hour + keep()}}
	return p.With(Change{
		Tenants: map[string]time.Duration{"heir": keep(), "x": keep(), "y": keep()},
		Filters: []Filter{{`{a="1"}`, keep()}, {`{__tenant_id__=~"heir|y",b="1"}`, keep()}},
	}), time.Hour + keep()
}

// plainly is the rule as the manual gives it, for a policy of drawPolicy.
func plainly(p Policy, cluster time.Duration, s series) (keep time.Duration) {
	for _, f := range p.Filters {
		if f.Selector == `{a="1"}` && s[1] == "1" || f.Selector != `{a="1"}` && s[0] != "x" && s[2] == "1" {
			keep = max(keep, f.Keep)
		}
	}
	if s[0] == "" {
		s[0] = "heir"
	}
	for _, next := range []time.Duration{p.Tenants[s[0]], p.FromFile[s[0]], cluster} {
		if keep == 0 {
			keep = next
		}
	}
	return keep
}

func TestTheLongestFilterHoldsOrElseTheTenantsOrElseTheClusters(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		p, cluster := drawPolicy(rng)
		other, otherCluster := drawPolicy(rng)
		p, err := p.Encode().Decode()
		require.NoError(t, err)
		floorOf, longer := classifier(t, p.Horizon(0, time.Hour, cluster, "heir")), Longer(p, cluster, other, otherCluster)
		for s := range allSeries {
			keep := plainly(p, cluster, s)
			require.Equal(t, -keep.Milliseconds(), max(floorOf(s), -max(p.Longest(), cluster).Milliseconds()), "seed %d, %v", seed, s)
			require.GreaterOrEqual(t, plainly(longer, max(cluster, otherCluster), s), max(keep, plainly(other, otherCluster, s)), "seed %d, %v", seed, s)
		}
	}
}

func TestDemandsShowTheSameOutsideTheirDifferences(t *testing.T) {
	const hour = int64(time.Hour / time.Millisecond)
	scope, err := tenant.Parse("heir|x|y", "heir")
	require.NoError(t, err)
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 1))
		p, cluster := drawPolicy(rng)
		var demands [2]Demand
		var floors [2]func(series) int64
		var cuts Horizons
		for i := range demands {
			if rng.IntN(3) == 0 {
				cuts = cuts.With(p.Horizon(-hour, time.Hour, cluster, "heir"))
			}
			if rng.IntN(2) == 0 {
				p, cluster = drawPolicy(rng)
			}
			demands[i] = NewPresent(p.Horizon(int64(i)*hour, time.Hour, cluster, "heir"), cuts, None).For(scope)
			hidden, err := NewResolver().Hidden(demands[i], "", None)
			require.NoError(t, err)
			floors[i] = classifierOf(hidden)
		}
	samples:
		for at := -8 * hour; at < hour; at += hour {
			for _, in := range Differences(demands[0], demands[1]) {
				if in.From <= at && at < in.To {
					continue samples
				}
			}
			for s := range allSeries {
				require.Equal(t, at < floors[0](s), at < floors[1](s), "seed %d, %v at %d", seed, s, at/hour)
			}
		}
	}
}

func TestEveryShorteningIsListed(t *testing.T) {
	for seed := range uint64(3000) {
		rng := rand.New(rand.NewPCG(seed, 2))
		keep := func() time.Duration { return time.Duration(rng.IntN(5)) * time.Hour } // or none
		change := func(r Rules) Rules {
			switch selectors := []string{`{a="1"}`, `{b="1"}`, `{__tenant_id__="x"}`, `{__tenant_id__="heir",a="1"}`, `{__tenant_id__=~"next|y",b="1"}`, `{__tenant_id__!="heir"}`}; rng.IntN(5) {
			case 0:
				r.Cluster = time.Hour + keep()
			case 1:
				r.Policy = r.With(Change{Tenants: map[string]time.Duration{[]string{r.Heir, "x"}[rng.IntN(2)]: keep()}})
			case 2:
				r = r.Renamed([]string{"heir", "next"}[rng.IntN(2)])
			default:
				r.Policy = r.With(Change{Filters: []Filter{{selectors[rng.IntN(len(selectors))], keep()}}})
			}
			return r
		}
		keptBy := func(r Rules) func(series) int64 {
			floorOf := classifier(t, r.Horizon(0, time.Hour, r.Cluster, r.Heir))
			return func(s series) int64 { return -max(floorOf(s), -max(r.Longest(), r.Cluster).Milliseconds()) }
		}
		before := Rules{Cluster: 2 * time.Hour, Heir: "heir"}
		for range rng.IntN(8) {
			before = change(before)
		}
		after := change(before)
		listed, was, is := before.ShortenedIn(after), keptBy(before), keptBy(after)
		require.Empty(t, before.ShortenedIn(before), "seed %d", seed)
		for s := range allSeries {
			covers := func(one Shortening) bool {
				return one.From.Milliseconds() >= was(s) && one.To.Milliseconds() <= is(s) && (one.HoldsIn(after) || after.Heir != before.Heir)
			}
			require.True(t, is(s) >= was(s) || slices.ContainsFunc(listed, covers), "seed %d: %v from %v to %v, but %v", seed, s, before, after, listed)
		}
	}
}
