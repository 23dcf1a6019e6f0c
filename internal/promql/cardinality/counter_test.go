package cardinality

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
)

func TestAnExplosionIsCountedInBoundedMemory(t *testing.T) {
	const runaway = 100_000
	for name, c := range map[string]struct {
		label   func(i int) (name, value string)
		culprit string
	}{
		"values":      {func(i int) (string, string) { return "request_id", fmt.Sprint(i) }, "request_id"},
		"long values": {func(i int) (string, string) { return "sql", fmt.Sprint(strings.Repeat("x", 500), i) }, "sql"},
		"metrics":     {func(i int) (string, string) { return "__name__", fmt.Sprint("m", i) }, "__name__"},
		"names":       {func(i int) (string, string) { return fmt.Sprint("user_", i), "1" }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			counter := NewCounter(10, budget.NewPool("store-0", 8<<20).Open())
			add := func(series labels.Labels) {
				series.Range(func(l labels.Label) { require.NoError(t, counter.Add(l.Name, l.Value, 1)) })
			}
			for i := range runaway {
				add(labels.NewBuilder(labels.FromStrings("__name__", "requests", "job", "web")).Set(c.label(i)).Labels())
				if i%100 == 0 {
					add(labels.FromStrings("__name__", "up", "job", "node", "instance", fmt.Sprint(i%3000)))
				}
			}
			encoded, err := counter.Encode(runaway + runaway/100)
			require.NoError(t, err)
			tally := NewTally()
			require.NoError(t, tally.Merge(encoded, 10, nil))
			require.Equal(t, Counts{"web": runaway, "node": runaway / 100}, tally.Jobs)
			require.EqualValues(t, runaway/100, tally.Metrics["up"])
			values, estimated := tally.ValuesByLabel()
			require.Equal(t, c.culprit == "", tally.LacksLabels)
			require.EqualValues(t, 30, values["instance"])
			if c.culprit != "" {
				require.InEpsilon(t, runaway, values[c.culprit], 0.15)
				require.Contains(t, estimated, c.culprit)
			}
		})
	}
}

// The plain twin counts everything in maps. Whatever a tally does not own up to must be as that says.
func TestATallyIsExactOrSaysWhereItIsNot(t *testing.T) {
	var exact, inexact int
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		sent, memory := []int{20, 1000, 1 << 20}[r.IntN(3)], []int64{16 << 20, 1 << 30}[r.IntN(2)]
		spreads := map[string]int{"__name__": 1 << r.IntN(14), "job": 1 << r.IntN(8), "a=b": 3, "id": 1 << r.IntN(16), "user_%d": 2}
		names, pairs, values, tally := 1<<r.IntN(14), Counts{}, Counts{}, NewTally()
		for range 1 + r.IntN(3) {
			counter, series := NewCounter(sent, budget.NewPool("store", memory).Open()), 1<<r.IntN(15)
			for range series {
				for _, name := range slices.Sorted(maps.Keys(spreads)) {
					value := fmt.Sprint("v=", r.IntN(spreads[name]))
					if name == "user_%d" {
						name = fmt.Sprintf(name, r.IntN(names))
					}
					if pairs[name+"="+value]++; pairs[name+"="+value] == 1 {
						values[name]++
					}
					require.NoError(t, counter.Add(name, value, 1))
				}
			}
			encoded, err := counter.Encode(series)
			require.NoError(t, err)
			require.NoError(t, tally.Merge(encoded, sent, nil))
		}
		got, estimated := tally.ValuesByLabel()
		if sent == 1<<20 && memory == 1<<30 {
			require.False(t, tally.LacksLabels || len(estimated) > 0, "seed %d: all of it fits", seed)
		}
		if tally.LacksLabels || len(estimated) > 0 {
			inexact++
		} else {
			exact++
		}
		for pair, series := range pairs {
			name, _, _ := strings.Cut(pair, "=v=")
			if _, owned := slices.BinarySearch(estimated, name); !owned && !tally.LacksLabels {
				require.Equal(t, [2]int64{values[name], series}, [2]int64{got[name], tally.Pairs[pair]}, "seed %d: %s", seed, pair)
			}
		}
	}
	require.Greater(t, min(exact, inexact), 10)
}
