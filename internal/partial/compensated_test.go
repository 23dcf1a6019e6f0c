package partial

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/fanoutdb/fanout/internal/steps"
)

// compensated is the other way to the same bytes: Prometheus's pairs, which
// must then be added and merged in one fixed order.
type compensated struct{ sum, c []float64 }

func newCompensated(n int) *compensated { return &compensated{steps.Blank(n), make([]float64, n)} }

func (k *compensated) addRow(values []float64) {
	sum, c := k.sum[:len(values)], k.c[:len(values)]
	for i, v := range values {
		switch {
		case steps.IsAbsent(v):
		case steps.IsAbsent(sum[i]):
			sum[i] = v
		default:
			sum[i], c[i] = kahansum.Inc(v, sum[i], c[i])
		}
	}
}

func (k *compensated) merge(other *compensated) {
	k.addRow(other.sum)
	k.addRow(other.c)
}

func BenchmarkCandidates(b *testing.B) {
	rows := rates(120, 1008)
	k, s := newCompensated(1008), exactSums{meter: &meter{}}
	s.grow(1008)
	for name, add := range map[string]func([]float64){
		"compensated": k.addRow,
		"exact-plain": func(row []float64) { addPairsPlain(s.hi, s.lo, row) },
		"exact":       func(row []float64) { s.addRow(0, row) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				clear(s.hi)
				clear(s.lo)
				for _, row := range rows {
					add(row)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*120*1008), "ns/point")
		})
	}
}

// TestCandidates counts the cells whose bytes change when series are dealt to
// 30 shards in another order.
func TestCandidates(t *testing.T) {
	const cells = 20000
	r := rand.New(rand.NewPCG(1, 0))
	wide := func(bits int) [][]float64 {
		rows := make([][]float64, 300)
		for i := range rows {
			for range cells {
				rows[i] = append(rows[i], math.Ldexp(r.NormFloat64(), r.IntN(bits)))
			}
		}
		return rows
	}
	cancel := func(by float64, rows [][]float64) [][]float64 {
		for i := range 140 {
			for j, v := range rows[i] {
				rows[i][j], rows[140+i][j] = v*by, -v*by
			}
		}
		return rows
	}
	for name, rows := range map[string][][]float64{"rates": rates(300, cells), "30 octaves": wide(30), "100 octaves": wide(100), "cancelling 1e9": cancel(1e9, wide(30)), "cancelling 1e15": cancel(1e15, wide(30))} {
		var pairs, exact [2][]float64
		spilled := 0
		for run := range 2 {
			whole, s := newCompensated(cells), exactSums{meter: &meter{}}
			s.grow(cells)
			order := r.Perm(len(rows))
			for shard := range 30 {
				part := newCompensated(cells)
				for _, i := range order[10*shard : 10*shard+10] {
					part.addRow(rows[i])
					s.addRow(0, rows[i])
				}
				whole.merge(part)
			}
			for i := range cells {
				pairs[run], exact[run] = append(pairs[run], whole.sum[i]+whole.c[i]), append(exact[run], s.quotient(i, 1))
			}
			spilled = len(s.spill)
		}
		differ := func(runs [2][]float64) (n int) {
			for i := range cells {
				if runs[0][i] != runs[1][i] {
					n++
				}
			}
			return n
		}
		t.Logf("%s: of %d cells, %d compensated and %d exact differ; %d spilled", name, cells, differ(pairs), differ(exact), spilled)
	}
}
