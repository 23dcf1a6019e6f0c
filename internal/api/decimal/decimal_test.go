package decimal

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"

	jsoniter "github.com/json-iterator/go"
	"github.com/prometheus/prometheus/util/jsonutil"
)

var rounds = flag.Int("rounds", 20_000, "how many random floats of each kind to compare")

// check compares v and its two neighbours with what Prometheus's codec writes.
func check(t *testing.T, s *jsoniter.Stream, v float64) {
	values := []float64{v, math.Nextafter(v, math.Inf(1)), math.Nextafter(v, math.Inf(-1))}
	var batch Batch
	batch.Fill(values)
	for i, v := range values {
		s.Reset(nil)
		jsonutil.MarshalFloat(v, s)
		if got := append(Append([]byte{'"'}, v), '"'); string(got) != string(s.Buffer()) {
			t.Fatalf("%x: got %s, want %s", v, got, s.Buffer())
		}
		var out [Room]byte
		if batch.Has(i) && `"`+string(out[:batch.Put(&out, i)])+`"` != string(s.Buffer()) {
			t.Fatalf("%x: a batch has %s, want %s", v, out[:batch.Put(&out, i)], s.Buffer())
		}
	}
}

func newStream() *jsoniter.Stream { return jsoniter.NewStream(jsoniter.ConfigDefault, nil, 0) }

func TestEveryKindOfFloatHasPrometheussBytes(t *testing.T) {
	s, r := newStream(), rand.New(rand.NewPCG(1, 2))
	for _, v := range []float64{0, math.Copysign(0, -1), math.NaN(), math.Inf(1), math.Inf(-1)} {
		check(t, s, v)
	}
	for exponent := -80; exponent <= 80; exponent++ {
		for n := -100.0; n <= 100; n++ {
			check(t, s, math.Ldexp(n, exponent))
			check(t, s, n*math.Pow10(exponent))
		}
	}
	for range *rounds {
		check(t, s, math.Float64frombits(r.Uint64()))
		check(t, s, math.Ldexp(1+r.Float64(), r.IntN(80)-23))
		check(t, s, float64(r.Int64()>>r.IntN(64))/math.Pow10(r.IntN(23)))   // few digits
		check(t, s, math.Ldexp(float64(r.Int64()>>r.IntN(64)), -r.IntN(30))) // exact, and often a tie
	}
}

func FuzzAppend(f *testing.F) {
	f.Add(0.3)
	f.Fuzz(func(t *testing.T, v float64) { check(t, newStream(), v) })
}

func BenchmarkPut(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	values := make([]float64, 1<<16)
	for i := range values {
		values[i] = 1000 * r.Float64()
	}
	var out [Room]byte
	for i := 0; b.Loop(); i++ {
		Put(&out, values[uint16(i)])
	}
}
