package ha

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkSteadyPair is all that a deciding leader does for a pair's scrapes: it looks them up, applies their news, and keeps house.
func BenchmarkSteadyPair(b *testing.B) {
	const targets, atOnce = 2000, 100
	book, n := fleetOf(targets), int64(8)
	var claims []*Claim
	for target := range targets {
		up, others := upOf(target, 0), upOf(target, 0)
		up.Packed, others.Packed, others.Up, others.Series = false, false, false, make([]uint64, 50)
		claims = append(claims, up, others)
	}
	for b.Loop() {
		t := epoch + n*7500
		book.moveTo(t)
		for _, c := range claims {
			c.Times[0] = t
		}
		for i := 0; i < len(claims); i += atOnce {
			reply, news := book.Lookup(requestOf(uint64(1+n%2), claims[i:i+atOnce]...))
			require.NotNil(b, reply)
			book.Apply(&Request{News: news})
		}
		n++
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/targets, "ns/scrape")
}
