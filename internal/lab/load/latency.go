package load

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"
)

// A Latency is a time that may be infinite. In JSON it is seconds, or "failed".
type Latency time.Duration

// Failed is the latency of a request that got no 200.
const Failed Latency = math.MaxInt64

func (l Latency) String() string {
	switch d := time.Duration(l); {
	case l == Failed:
		return "failed"
	case d < time.Second:
		return fmt.Sprintf("%.1f ms", 1000*d.Seconds())
	default:
		return fmt.Sprintf("%.2f s", d.Seconds())
	}
}

// MarshalJSON implements json.Marshaler.
func (l Latency) MarshalJSON() ([]byte, error) {
	if l == Failed {
		return json.Marshal(l.String())
	}
	return json.Marshal(time.Duration(l).Round(10 * time.Microsecond).Seconds())
}

// A Summary describes some latencies, failures included.
type Summary struct {
	Count  int     `json:"count"`
	Failed int     `json:"failed"`
	P50    Latency `json:"p50"`
	P99    Latency `json:"p99"`
	P999   Latency `json:"p99.9"`
	Max    Latency `json:"max"`
}

// summarize sorts the latencies. Its quantiles are exact, by nearest rank.
func summarize(latencies []Latency) Summary {
	n := len(latencies)
	if n == 0 {
		return Summary{}
	}
	slices.Sort(latencies)
	succeeded, _ := slices.BinarySearch(latencies, Failed)
	perMille := func(q int) Latency { return latencies[(n*q+999)/1000-1] }
	return Summary{n, n - succeeded, perMille(500), perMille(990), perMille(999), latencies[n-1]}
}
