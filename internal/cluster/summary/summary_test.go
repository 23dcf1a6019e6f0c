package summary

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// The plain rule: a shard is asked if some key of its own matches, in a span that the window can reach.
// The clock is fake, since a finder that has taken mostTime asks more shards.
func TestAFinderAgreesWithALookAtEveryKey(t *testing.T) { bubble.Test(t, agreesWithALookAtEveryKey) }

func agreesWithALookAtEveryKey(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		pick := func(values ...string) string { return values[r.IntN(len(values))] }
		const shards = 70
		layout, finder := topology.FirstLayout(shards), NewFinder(16<<20)
		builders, times, summaries := make([]Builder, shards), make([]map[placement.Key]int64, shards), make([]*Summary, shards)
		var directories []*Directory
		var truths [][]map[placement.Key]int64
		for range 30 {
			for range 10 {
				shard := r.IntN(shards)
				builders[shard], times[shard] = Builder{}, map[placement.Key]int64{}
				for at := r.Int64N(10*Grain) - 5*Grain; r.IntN(4) > 0; {
					k := placement.Key{Tenant: pick("", "t", "tt"), Job: pick("", "a", "a\x00", "ab", "b"), Namespace: pick("", "x", "y")}
					builders[shard].Add(k, Span{at, at})
					times[shard][k] = at
				}
				var err error
				summaries[shard], err = Decode(builders[shard].Summary(0).Encode())
				require.NoError(t, err)
				require.Equal(t, builders[shard].Summary(0).Version, summaries[shard].Version)
			}
			directories, truths = append(directories, NewDirectory(layout, slices.Clone(summaries), nil)), append(truths, slices.Clone(times))
			for range 100 {
				scope, err := tenant.Parse(pick("heir", "t", "tt", "heir|t", "t|tt"), "heir")
				require.NoError(t, err)
				var matchers []*labels.Matcher
				for range r.IntN(3) {
					name := pick("job", "job", "namespace", tenant.ShownLabel, "pod")
					matchers = append(matchers, labels.MustNewMatcher(labels.MatchType(r.IntN(4)), name, pick("", "a", "a.*", "a|x", "t", "heir", ".+")))
				}
				ofKeys := slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool {
					return m.Name == "pod" || m.Name == tenant.ShownLabel && !scope.Several()
				})
				selects, at, state := pattern.AnyOf([][]*labels.Matcher{scope.Select(ofKeys)}), r.Int64N(10*Grain)-5*Grain, r.IntN(len(truths))
				var want topology.ShardSet
				for shard, keys := range truths[state] {
					if keys == nil {
						want.Add(shard)
					}
					for k, last := range keys {
						near := Span{last, last}.Rounded().overlaps(Span{at - pairs.Foresight, at + pairs.Hindsight})
						if near && selects(labels.FromStrings(tenant.StoredLabel, k.Tenant, "job", k.Job, "namespace", k.Namespace)) {
							want.Add(shard)
						}
					}
				}
				got := finder.Shards(directories[state], scope, [][]*labels.Matcher{matchers}, at, at)
				require.Equal(t, want.Runs(), got.Runs(), "seed %d: %s %v", seed, scope, matchers)
			}
		}
	}
}

func TestOnlyTheTenantThatFloodsASummaryGivesUpItsKeys(t *testing.T) {
	var b, copied Builder
	always := Span{math.MinInt64, math.MaxInt64}
	b.Add(placement.Key{Tenant: "calm", Job: "a"}, always)
	b.Add(placement.Key{Tenant: "long", Job: strings.Repeat("a", longestKey+1)}, always)
	for i := range 10_000 {
		b.Add(placement.Key{Tenant: "flood", Job: fmt.Sprint(i)}, always)
	}
	require.False(t, b.Add(placement.Key{Tenant: "flood", Job: "one more"}, always))
	copied.AddAll(&b)
	require.Equal(t, b.Summary(0).Version, copied.Summary(0).Version)
	require.Less(t, len(b.Summary(0).Encode()), 200)

	d := NewDirectory(topology.FirstLayout(1), []*Summary{b.Summary(0)}, nil)
	for name, want := range map[string]int{"calm": 0, "long": 1, "flood": 1, "other": 0} {
		scope, err := tenant.Parse(name, "")
		require.NoError(t, err)
		require.Equal(t, want, NewFinder(16<<20).Shards(d, scope, [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "job", "b")}}, 0, 0).Len(), name)
	}
	for i := range 10_000 {
		b.Add(placement.Key{Tenant: fmt.Sprint(i)}, always)
	}
	require.Nil(t, b.Summary(0), "with too many tenants")
}

func BenchmarkShards(b *testing.B) {
	const shards, jobs = 1200, 600
	summaries := make([]*Summary, shards)
	for shard := range summaries {
		var keys Builder
		for i := range 30 {
			keys.Add(placement.Key{Job: fmt.Sprint("job-", (shard/2+i*i)%jobs), Namespace: "n"}, Span{0, math.MaxInt64})
		}
		summaries[shard] = keys.Summary(0)
	}
	layout := topology.FirstLayout(shards)
	d := NewDirectory(layout, summaries, nil)
	changed := NewDirectory(layout, append(slices.Clone(summaries[:shards-1]), new(Builder).Summary(0)), nil)
	for name, m := range map[string]*labels.Matcher{
		"job": labels.MustNewMatcher(labels.MatchEqual, "job", "job-7"), "regex": labels.MustNewMatcher(labels.MatchRegexp, "job", "job-7.*"), "all": labels.MustNewMatcher(labels.MatchEqual, "a", "b"),
	} {
		selectors, finder := [][]*labels.Matcher{{m}}, NewFinder(16<<20)
		b.Run(name+"/first", func(b *testing.B) {
			for b.Loop() {
				NewFinder(16<<20).Shards(d, tenant.Scope{}, selectors, 0, 1)
			}
		})
		b.Run(name+"/again", func(b *testing.B) {
			for b.Loop() {
				finder.Shards(d, tenant.Scope{}, selectors, 0, 1)
			}
		})
		b.Run(name+"/after a change", func(b *testing.B) {
			for b.Loop() {
				d, changed = changed, d
				finder.Shards(d, tenant.Scope{}, selectors, 0, 1)
			}
		})
	}
}
