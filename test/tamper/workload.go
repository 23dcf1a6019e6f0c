package tamper

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"

	"github.com/fanoutdb/fanout/test/harness"
)

// Epoch is when the cluster's history begins. It is the same in every process of a fuzzer, so that they can share messages.
var Epoch = time.Now().Add(-48 * time.Hour).Truncate(24 * time.Hour)

func history(from time.Time, samples int) (all []prompb.TimeSeries) {
	for i := range 6 {
		value := func(j int) float64 { return float64(j*(i+1)) / 2 }
		pod, job := fmt.Sprint(i), fmt.Sprint(i%2)
		h := harness.Series(from, time.Minute, 0, nil, "h", "pod", pod, "job", job)
		for j := range samples {
			h.Histograms = append(h.Histograms, prompb.FromIntHistogram(from.Add(time.Duration(j)*time.Minute).UnixMilli(), tsdbutil.GenerateTestHistogram(int64(j))))
		}
		all = append(all, h,
			harness.Series(from, time.Minute, samples, value, "x", "pod", pod, "job", job),
			harness.Series(from, time.Minute, samples, value, "y", "pod", pod, "zone", job))
	}
	return all
}

func (c *Cluster) populate() {
	series := history(Epoch, 70)
	for i := range 4000 {
		series = append(series, harness.Sample(Epoch, 1, "wide", "i", fmt.Sprint(i)))
	}
	harness.Eventually(c.t, func() error { return c.Client("query-0").Backfill(series...).Err() })
}

// A step is one request of a client.
type step func(*Cluster) harness.Response

func instant(query string) step {
	return func(c *Cluster) harness.Response {
		return c.Client("query-0").Uncached().Query(query, Epoch.Add(10*time.Minute))
	}
}

func ranged(query string, steps int) step {
	return func(c *Cluster) harness.Response {
		return c.Client("query-0").Uncached().QueryRange(query, Epoch, Epoch.Add(time.Duration(steps-1)*time.Minute), time.Minute)
	}
}

func get(path string, params ...string) step {
	return func(c *Cluster) harness.Response { return c.Client("query-0").Get("/api/v1/"+path, params...) }
}

var serial atomic.Int64

// peerFilled asks both query nodes for a long range that neither has cached, so one fills its cache from the other.
func peerFilled(query string) step {
	return func(c *Cluster) (r harness.Response) {
		text := fmt.Sprintf("%s * %d", query, serial.Add(1))
		for _, node := range []string{"query-0", "query-1", "query-0"} {
			if r = c.Client(node).QueryRange(text, Epoch, Epoch.Add(64*time.Minute), time.Minute); r.Code == 0 {
				break
			}
		}
		return r
	}
}

// The workload has a step for each kind of fragment and of partial, and for each other call that a client can cause.
var workload = []step{
	ranged("sum by (job) (rate(x[5m]))", 3),
	ranged("avg(h)", 2),
	ranged("stddev(x) + max(x) + count(x)", 2),
	ranged("topk(2, x)", 3),
	ranged("quantile(0.5, x)", 3),
	ranged(`count_values("v", x)`, 2),
	ranged("histogram_quantile(0.5, sum(rate(h[5m])))", 3),
	ranged("x * on (pod) group_left (zone) y", 3),
	ranged("sum by (zone) (rate(x[5m]) * on (pod) group_left (zone) y)", 3),
	ranged("sum(x unless on (pod) y > 2)", 3),
	ranged("sum(x / scalar(sum(y)))", 3),
	ranged(`sum(rate({job="1"}[5m]) or x)`, 2),
	ranged(`max(label_replace(abs(x), "pod", "$1", "job", "(.)1"))`, 2),
	ranged("max_over_time(sum(x)[3m:1m] @ end()) + absent_over_time(none[5m])", 2),
	ranged("count(sum by (i) (last_over_time(wide[1d])))", 400), // too large for one task
	instant(`{pod="1"}[3m]`),
	instant("sort(x)"),
	peerFilled("sum(rate(x[5m]))"),
	peerFilled("sum(h)"),
	get("series", "match[]", "x", "match[]", `{zone=~"0|2"}`),
	get("labels"),
	get("label/pod/values", "limit", "2"),
	get("explain", "query", "sum(x)", "time", harness.Seconds(Epoch)),
	func(c *Cluster) harness.Response { return c.Client("query-0").Strong().Query("sum(x)", Epoch) },
	func(c *Cluster) harness.Response { return c.Client("query-0").Backfill(history(Epoch, 1)...) },
	func(c *Cluster) harness.Response { return c.Client("query-1").Write(history(time.Now(), 1)...) },
	func(c *Cluster) harness.Response {
		return c.Client("query-1").Write(harness.Sample(time.Now(), 1, "paired", "__replica__", "a", "cluster", "pair"))
	},
	func(c *Cluster) harness.Response {
		return c.Client("query-0").Do(http.MethodPatch, fmt.Sprint("/api/v1/settings?max-series=", 1e6+serial.Add(1)), nil)
	},
	func(c *Cluster) harness.Response {
		time.Sleep(400 * time.Millisecond) // for what nodes say to each other unasked
		return c.Client("query-0").Get("/-/ready")
	},
}

// Mutate returns a copy of b with one of the changes that decoders tend to miss.
func Mutate(b []byte, random *rand.Rand) []byte {
	at := random.IntN(min(len(b), 16<<random.IntN(12)) + 1)
	head, tail := b[:at], b[min(at+1, len(b)):]
	switch random.IntN(8) {
	case 0:
		return head
	case 1:
		return slices.Concat(head, tail)
	case 2:
		return slices.Concat(head, []byte{byte(random.Uint32())}, tail)
	case 3, 4:
		numbers := []uint64{1 << 14, 1 << 24, math.MaxInt32, math.MaxUint32, math.MaxInt64, math.MaxUint64 - 1, math.MaxUint64}
		return append(binary.AppendUvarint(slices.Clone(head), numbers[random.IntN(len(numbers))]), tail...)
	}
	return slices.Concat(head, []byte{byte(random.IntN(10))}, tail)
}
