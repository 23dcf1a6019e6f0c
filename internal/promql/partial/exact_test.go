package partial

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

func TestSumIsTheNearestFloat(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		sums, want := exactSums{meter: &meter{}}, make([]big.Rat, 9)
		sums.grow(len(want))
		for range 1 + r.IntN(40) {
			row := steps.Blank(len(want))
			for i := range row {
				if r.IntN(4) > 0 {
					row[i], _ = []source{ordinary, awkward}[seed%2](r, 0)
					want[i].Add(&want[i], new(big.Rat).SetFloat64(row[i]))
				}
			}
			sums.addRow(0, row)
		}
		for i := range want {
			nearest, _ := want[i].Float64()
			require.Equal(t, nearest, sums.quotient(i, 1), "seed %d", seed)
		}
	}
}

func TestVectorLoopEqualsPlain(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		n := r.IntN(20)
		hi, lo := slices.Repeat([]float64{negativeZero}, n), make([]float64, n)
		plainHi, plainLo := slices.Clone(hi), slices.Clone(lo)
		for range 8 {
			row := make([]float64, n)
			for i := range row {
				row[i] = []float64{steps.Absent, negativeZero, r.NormFloat64(), r.NormFloat64()}[r.IntN(4)]
				if r.IntN(30) == 0 {
					row[i], _ = []source{awkward, ties}[r.IntN(2)](r, 0)
				}
			}
			require.Equal(t, addPairsPlain(plainHi, plainLo, row), addPairs(hi, lo, row), "seed %d", seed)
			require.Equal(t, fmt.Sprint(plainHi, plainLo), fmt.Sprint(hi, lo), "seed %d", seed)
		}
	}
}

func TestRowsEqualSingleSteps(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		spec := Spec{Op: []Op{Min, Max, Count}[seed%3], Grid: steps.Grid{Step: 1, Len: 1 + r.IntN(40)}}
		whole, single := New(spec, nil), New(spec, nil)
		g, _ := whole.Group(labels.EmptyLabels())
		_, _ = single.Group(labels.EmptyLabels())
		for range 8 {
			row := make([]float64, spec.Grid.Len)
			for i := range row {
				if row[i] = r.NormFloat64(); r.IntN(1+int(seed%7)) == 0 {
					row[i] = []float64{steps.Absent, negativeZero, 0, math.NaN(), math.Inf(-1)}[r.IntN(5)]
				}
				require.NoError(t, single.AddFloats(g, i, row[i:i+1]))
			}
			require.NoError(t, whole.AddFloats(g, 0, row))
			require.Equal(t, single.Encode(nil), whole.Encode(nil), "seed %d", seed)
		}
	}
}

// rates returns rows like those of rate(): half zero, the rest over four decades.
func rates(series, length int) [][]float64 {
	r := rand.New(rand.NewPCG(1, 0))
	rows := make([][]float64, series)
	for i := range rows {
		scale := math.Pow(10, 4*r.Float64())
		for range length {
			rows[i] = append(rows[i], float64(r.IntN(2))*math.Ceil(scale*r.ExpFloat64())/285)
		}
	}
	return rows
}

func filled(spec Spec, rows [][]float64) *Partial {
	p := New(spec, nil)
	for i, row := range rows {
		g, _ := p.Group(labels.FromStrings("region", fmt.Sprint(i%12)))
		_ = p.Add(g, steps.Row{Labels: labels.FromStrings("i", fmt.Sprint(i)), Floats: row})
	}
	return p
}

func TestOrdinarySumsDoNotSpill(t *testing.T) {
	p := filled(Spec{Op: Sum, Grid: steps.Grid{Step: 1, Len: 8}}, rates(200_000, 8))
	require.Empty(t, p.state.(*total).floats.spill)
}

func BenchmarkAdd(b *testing.B) {
	for _, op := range []Op{Sum, Avg, Max, Count, Stddev, TopK} {
		for _, length := range []int{1, 1008} {
			b.Run(fmt.Sprintf("%v/%d", op, length), func(b *testing.B) {
				rows := rates(120, length)
				p := filled(Spec{Op: op, Grid: steps.Grid{Step: 1, Len: length}, Param: []float64{5}}, rows)
				for b.Loop() {
					for i, row := range rows {
						_ = p.AddFloats(Handle(i%12), 0, row)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(rows)*length), "ns/point")
			})
		}
	}
}

func BenchmarkShip(b *testing.B) {
	for _, length := range []int{1, 1008} {
		p := filled(Spec{Op: Sum, Grid: steps.Grid{Step: 1, Len: length}}, rates(2400, length))
		encoded := p.Encode(nil)
		b.Run(fmt.Sprint("encode/", length), func(b *testing.B) {
			for b.Loop() {
				encoded = p.Encode(encoded[:0])
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
		})
		b.Run(fmt.Sprint("merge/", length), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_ = p.MergeEncoded(encoded)
			}
		})
	}
}
