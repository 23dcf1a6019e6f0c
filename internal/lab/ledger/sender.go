package ledger

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

// A Sender sends each of the fleet's samples, with its time later by Delay milliseconds. It is no HA sender if it has no Replica.
type Sender struct {
	Replica string
	Delay   int64
}

// ReplicaLabel has a Sender's Replica.
const ReplicaLabel = "__replica__"

// Pair is a healthy HA pair. The first leads, so queries must see the fleet's samples as they are, and none of the second's.
var Pair = []Sender{{"a", 0}, {"b", 7_000}}

// Floats is Series.Append for the samples that the sender has in [mint, maxt].
func (s Sender) Floats(of dataset.Series, ts []int64, vs []float64, mint, maxt int64) ([]int64, []float64) {
	ts, vs = of.Append(ts[:0], vs[:0], max(mint, math.MinInt64+s.Delay)-s.Delay, maxt-s.Delay)
	return s.delayed(ts), vs
}

// Histograms is Floats for a native series.
func (s Sender) Histograms(of dataset.Series, mint, maxt int64) ([]int64, []*histogram.Histogram) {
	ts, hs := of.Histograms(max(mint, math.MinInt64+s.Delay)-s.Delay, maxt-s.Delay)
	return s.delayed(ts), hs
}

func (s Sender) delayed(ts []int64) []int64 {
	for i := 0; s.Delay != 0 && i < len(ts); i++ {
		ts[i] += s.Delay
	}
	return ts
}
