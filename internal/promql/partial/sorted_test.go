package partial

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// However series are spread over partials, and whatever their lengths, they come out in Prometheus's order.
func TestLabelSetsMergeInOrder(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	texts := []string{"a", "aa", "ab", "b", "\x00", "\x01a", "aaaaaaa", "aaaaaaaaaaaaaaaab", strings.Repeat("a", 127), strings.Repeat("a", 128), strings.Repeat("a", 300)}
	for range 300 {
		spec := Spec{Op: LabelSets, Limit: rng.IntN(2) * rng.IntN(40)}
		whole := New(spec, nil)
		var want []labels.Labels
		for range rng.IntN(12) {
			part := New(spec, nil)
			for range rng.IntN(1 + rng.IntN(60)) {
				b := labels.NewBuilder(labels.EmptyLabels())
				for range 1 + rng.IntN(3) {
					b.Set(texts[rng.IntN(3)], texts[rng.IntN(len(texts))])
				}
				var key wire.Encoder
				b.Labels().Range(func(l labels.Label) { key.String(l.Name); key.String(l.Value) })
				require.NoError(t, part.AddLabelSet(key.B))
				want = append(want, b.Labels())
			}
			require.NoError(t, whole.Merge(part))
		}
		slices.SortFunc(want, labels.Compare)
		if want = slices.CompactFunc(want, labels.Equal); spec.Limit > 0 {
			want = want[:min(len(want), spec.Limit)]
		}
		got, err := whole.LabelSets()
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(want, got, labels.Equal), "want %v, got %v", want, got)
	}
}
