package cardinality

import (
	"fmt"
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
			counter := NewCounter(budget.NewPool("store-0", 8<<20).Open())
			add := func(series labels.Labels) {
				series.Range(func(l labels.Label) { require.NoError(t, counter.Add(l.Name, l.Value, 1)) })
			}
			for i := range runaway {
				add(labels.NewBuilder(labels.FromStrings("__name__", "requests", "job", "web")).Set(c.label(i)).Labels())
				if i%100 == 0 {
					add(labels.FromStrings("__name__", "up", "job", "node", "instance", fmt.Sprint(i%3000)))
				}
			}
			encoded, err := counter.Encode(runaway+runaway/100, 10)
			require.NoError(t, err)
			tally := NewTally()
			require.NoError(t, tally.Merge(encoded, nil))
			require.Equal(t, Counts{"web": runaway, "node": runaway / 100}, tally.Jobs)
			require.EqualValues(t, runaway/100, tally.Metrics["up"])
			values := tally.ValuesByLabel()
			require.EqualValues(t, 30, values["instance"])
			if c.culprit != "" {
				require.InEpsilon(t, runaway, values[c.culprit], 0.15)
			}
		})
	}
}
