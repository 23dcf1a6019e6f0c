package kernel

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
)

// A panel is a scraped series, its visible samples, and windows that cover much of it. FuzzFuncs has few that suit a chunk.Pairs.
type panel struct {
	series *chunk.Series
	ts     []int64
	vs     []float64
	at     Windows
}

func drawPanel(rng *rand.Rand) panel {
	ts, vs := chunktest.Counter(rng, chunktest.Pick[int64](rng, -1e6, 1_700_000_000_000), 2+rng.IntN(chunktest.Pick(rng, 12, 72, 300)))
	if interval := chunktest.Pick[int64](rng, 0, 0, 5000, 15_000); interval > 0 { // punctual, but some scrapes are missing
		for i := 1; i < len(ts); i++ {
			ts[i] = ts[i-1] + interval*int64(1+int(oneIf(rng.IntN(300) == 0))*rng.IntN(20))
		}
	}
	if rng.IntN(3) == 0 {
		_, vs = chunktest.Samples(rng, len(ts), 1000)
	}
	p := panel{series: chunktest.Series(rng, ts, vs), ts: ts, vs: vs}
	if encoded := len(ts) - len(p.series.T); rng.IntN(6) == 0 && encoded > 0 {
		hidden := rng.IntN(1 + encoded/8)
		p.series.Floor, p.ts, p.vs = ts[hidden], ts[hidden:], vs[hidden:]
	}
	length := ts[len(ts)-1] - ts[0] + 1
	step := chunktest.Pick[int64](rng, 5000, 15_000, 15_000, 20_000, 30_000, minute, 2*minute, 3*minute, 10*minute, 1000+rng.Int64N(2*minute))
	for step > 15_000 && length/step < 2*chunk.MinPairs {
		step /= 2
	}
	start := ts[0] + chunktest.Pick(rng, 0, -3*step, rng.Int64N(1+length/4))
	start -= start%step + chunktest.Pick(rng, 0, 0, 1, -1, rng.Int64N(step))
	p.at.Grid = steps.Range(start, start+min(2000*step, chunktest.Pick(rng, length+5*step, length*3/4)), step)
	p.at.Width = chunktest.Pick(rng, 30_000, minute, minute, step+15_000, step+minute, 5*minute, 60*minute, 1+rng.Int64N(5*minute))
	return p
}

func FuzzPairs(f *testing.F) {
	for seed := range uint64(150) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var w Scratch
		for range 3 {
			p := drawPanel(rng)
			for try := 0; try < 4 && !w.pairs.Find(p.series, p.at.Grid, p.at.Width, chunk.Choice(try)); try++ {
				p = drawPanel(rng)
			}
			data := fixture{}.add("x", p.ts, p.vs)
			check := func(f Func, query string) {
				row := make([]float64, p.at.Len)
				f(&w, p.series, &p.at, row)
				data.requireSame(t, query, p.at.Grid, p.at.Width, row)
				eachVersion(func() { requireRepeats(t, query, f, &w, p.series, &p.at, row) })
			}
			check(Select, "x")
			for _, name := range []string{"rate", "increase", "delta", "irate", "idelta"} {
				check(Lookup(name), fmt.Sprintf("%s(x[%dms])", name, p.at.Width))
			}
		}
	})
}

func TestDrawnPanelsSuitPairs(t *testing.T) {
	var pairs chunk.Pairs
	found := map[bool]int{}
	rng := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		if p := drawPanel(rng); pairs.Find(p.series, p.at.Grid, p.at.Width, chunk.WithDrops) {
			found[pairs.Even]++
		}
	}
	require.Greater(t, found[true], 50, "even")
	require.Greater(t, found[false], 50, "uneven")
}
