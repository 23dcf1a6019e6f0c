package root_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
)

// BenchmarkSide measures the info metric of the lab's `standin` as a build side, at the root and on a store.
// Its instances are addresses. Names of pods, which end in random letters, have less in common.
func BenchmarkSide(b *testing.B) {
	fleet, err := dataset.New(dataset.Spec{Size: "standin", Seed: 1, End: week.End()})
	require.NoError(b, err)
	for _, g := range []steps.Grid{week.Slice(week.Len-1, week.Len), week} {
		for _, label := range []string{"instance", "pod"} {
			b.Run(fmt.Sprint(g.Len, " steps/", label), func(b *testing.B) { benchmarkSide(b, fleet, g, label) })
		}
	}
}

func benchmarkSide(b *testing.B, fleet *dataset.Fleet, g steps.Grid, label string) {
	m := &parser.VectorMatching{Card: parser.CardManyToOne, On: true, MatchingLabels: []string{label}, Include: []string{"team"}}
	var rows, signatures [][]byte
	var ts []int64
	var vs []float64
	for s := range fleet.Select(g.Start, g.End(), labels.MustNewMatcher(labels.MatchEqual, "__name__", "kube_pod_info")) {
		pod := fmt.Sprintf("%s-7d4b9c6f8-%06x", s.Labels().Get("job"), rand.IntN(1<<24))
		row := steps.Row{Labels: labels.NewBuilder(s.Labels()).Set("pod", pod).Labels(), Floats: steps.Blank(g.Len)}
		for step := range row.Floats {
			if ts, vs = s.Append(ts[:0], vs[:0], g.At(step)-60_000, g.At(step)); len(vs) > 0 {
				row.Floats[step] = vs[len(vs)-1]
			}
		}
		rows, signatures = append(rows, broadcast.AppendRow(nil, m, row)), append(signatures, broadcast.Signature(nil, m, row.Labels))
	}
	rand.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	var sent wire.Encoder
	broadcast.New(rows...).Pack().Encode(&sent)
	unpack := func() *broadcast.BuildSide {
		side, err := broadcast.Decode(wire.NewDecoder(sent.B)).Unpack(func(int) error { return nil })
		require.NoError(b, err)
		return side
	}

	b.Run("root files, checks and packs it", func(b *testing.B) {
		for b.Loop() {
			side := broadcast.New(rows...)
			side.Conflicts(g.Len)
			side.Pack()
		}
		b.ReportMetric(float64(len(rows)), "rows")
		b.ReportMetric(float64(unpack().Size()), "bytes")
		b.ReportMetric(float64(len(sent.B)), "bytes-sent")
	})
	b.Run("store unpacks it", func(b *testing.B) {
		for b.Loop() {
			unpack()
		}
	})
	b.Run("store looks a series up", func(b *testing.B) {
		side, found := unpack(), 0
		for i := 0; b.Loop(); i++ {
			for range side.Match(signatures[i%len(signatures)]) {
				found++
			}
		}
		require.GreaterOrEqual(b, found, b.N)
	})
}
