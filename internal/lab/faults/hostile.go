package faults

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

const (
	hostileMemory = 256 << 20
	// A hostile query has hostileTimeout, and any hostile request must have its reply within hostilePatience.
	hostileTimeout, hostilePatience = 2 * time.Second, 7 * time.Second
)

// A hostile is one request that is made to do harm.
type hostile struct {
	name  string
	send  func(ctx context.Context, c *client.Client) (*client.Reply, error)
	query string // if it is one
}

func hostileForm(name, path string, form url.Values) hostile {
	form.Set("timeout", hostileTimeout.String())
	return hostile{name: name, send: func(ctx context.Context, c *client.Client) (*client.Reply, error) {
		return c.Post(ctx, "/api/v1/"+path, form)
	}}
}

func hostileQuery(name, text string) hostile {
	h := hostileForm(name, "query", url.Values{"query": {text}})
	h.query = text
	return h
}

func hostileOTLP(name, format string, body []byte) hostile {
	return hostile{name: name, send: func(ctx context.Context, c *client.Client) (*client.Reply, error) {
		return c.Send(ctx, "/api/v1/otlp/v1/metrics", http.Header{"Content-Type": {"application/" + format}}, body)
	}}
}

// oddHistograms writes two histograms of one bucket each, ten seconds apart.
func oddHistograms(metric string, zeroThreshold float64, buckets ...int32) hostile {
	return hostile{name: "the histograms " + metric, send: func(ctx context.Context, c *client.Client) (*client.Reply, error) {
		var b client.Batch
		for i, bucket := range buckets {
			h := &histogram.Histogram{ZeroThreshold: zeroThreshold, Count: uint64(i + 1), PositiveSpans: []histogram.Span{{Offset: bucket, Length: 1}}, PositiveBuckets: []int64{int64(i + 1)}}
			b.AddHistogram(floodSeries(metric, 0), witness.Now()+int64(i-1)*10_000, h)
		}
		return c.Write(ctx, b.Take())
	}}
}

// nest puts a text so many times into a format.
func nest(format, text string, times int) string {
	for range times {
		text = fmt.Sprintf(format, text)
	}
	return text
}

// deepOTLP is arrays in arrays, in a field whose number is that of the resources only in its low 32 bits.
func deepOTLP(levels int) []byte {
	var backwards []byte
	wrap := func(field uint64) {
		head := binary.AppendUvarint(binary.AppendUvarint(nil, field<<3|2), uint64(len(backwards)))
		slices.Reverse(head)
		backwards = append(backwards, head...)
	}
	for range levels {
		wrap(1)
		wrap(5)
	}
	for _, field := range []uint64{2, 1, 1, 1<<32 + 1} {
		wrap(field)
	}
	slices.Reverse(backwards)
	return backwards
}

func hostiles() []hostile {
	const x = `probe{kind="on_time"}`
	longLabel := func(of string) string {
		return nest(`label_join(%s, "a", "", "a", "a", "a", "a")`, fmt.Sprintf(`label_replace(%s, "a", %q, "", "")`, of, strings.Repeat("a", 1000)), 5)
	}
	slowMatch := `count(label_replace(%s, "b", "x", "a", "` + strings.Repeat("a*", 20_000) + `b"))`
	var names []string
	for i := range 3400 {
		names = append(names, fmt.Sprint("l", i))
	}
	metric := `{"resourceMetrics":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"a"}},{"key":"os","value":{"stringValue":"b"}}]},"scopeMetrics":[{"metrics":[{"name":"odd",%s}]}]}]}`
	return []hostile{
		hostileQuery("a label that is a keyword", `sum by ("inf") (`+x+`)`),
		hostileForm("the largest limit", "series", url.Values{"match[]": {x}, "limit": {fmt.Sprint(math.MaxInt32)}}),
		oddHistograms("negative", -1, 0, 0), oddHistograms("far", 0, -2, math.MaxInt32), oddHistograms("nan_threshold", math.NaN(), 0, 0),
		hostileQuery("a negative zero threshold", `sum(negative or label_replace(negative * 2, "id", "1", "", ""))`),
		hostileQuery("buckets that are far apart", `far - far offset 10s`),
		hostileQuery("a zero threshold that is NaN", `rate(nan_threshold[5m])`),
		hostileQuery("many operators", "max_over_time(("+nest("sin(%s)", "vector(time())", 900)+")[60d:1s])"),
		hostileQuery("one slow operator", "max_over_time((vector(time() * 1e298) % 3e-300)[30d:1s])"),
		hostileQuery("a slow match on a query node", fmt.Sprintf(slowMatch, longLabel("vector(1)"))),
		hostileQuery("a slow match on the stores", fmt.Sprintf(slowMatch, longLabel(x))),
		hostileQuery("a slow matcher", `count({life=~"`+strings.Repeat("(?:.?.?/?)*", 300)+`[XY]."})`),
		hostileQuery("a fragment that is slow to decode", "sum by ("+strings.Join(names, ",")+") ("+nest("abs(%s)", x, 990)+")"),
		hostileQuery("a query that is slow to plan", nest("sum(x*on()group_left %s)", `x{a!="`+strings.Repeat("x", 230_000)+`"}`, 490)),
		hostileQuery("a label that is copied many times", fmt.Sprintf(`count(%s * on (group, digit) group_left (%s) label_replace(%[1]s, "a", %[3]q, "", ""))`, x, strings.Repeat("a,", 4000), strings.Repeat("z", 150_000))),
		hostileQuery("many groups in a pattern", fmt.Sprintf(`label_replace(%s, "a", "b", "kind", %q)`, x, strings.Repeat("(a?)", 12_000))),
		hostileQuery("a label that grows when it is escaped", nest(`label_join(%s, "a", "", "a", "a")`, `label_replace(vector(1), "a", "`+strings.Repeat(`\x01`, 15)+`", "", "")`, 22)),
		hostileOTLP("a point without a time", "json", fmt.Appendf(nil, metric, fmt.Sprintf(`"gauge":{"dataPoints":[{"asDouble":1},{"asDouble":1,"timeUnixNano":"%d"}]}`, time.Now().UnixNano()))),
		hostileOTLP("points that are null", "json", fmt.Appendf(nil, metric, `"exponentialHistogram":{"dataPoints":[null`+strings.Repeat(",null", 1_500_000)+`]}`)),
		hostileOTLP("a deep body in disguise", "x-protobuf", deepOTLP(1_500_000)),
	}
}

// hostile sends each request to each query node, one at a time. It may be refused, but its reply must come
// in time and blame no fault of the cluster's, and nobody else may notice.
func (t *trial) hostile(time.Duration) error {
	c := client.New(t.urls()...)
	defer c.Close()
	return t.during(named("hostile requests"), func() (failed error) {
		for _, h := range hostiles() {
			for range t.urls() {
				ctx, cancel := context.WithTimeout(t.ctx, hostilePatience)
				reply, err := h.send(ctx, c)
				late := ctx.Err() != nil
				cancel()
				if err != nil {
					reply = new(client.Reply) // A node may refuse a body without reading it all.
				}
				t.say("%s: %d", h.name, reply.Status)
				if late {
					failed = errors.Join(failed, fmt.Errorf("%s: no reply in %s", h.name, hostilePatience))
				} else if reply.Status >= 500 && !strings.Contains(reply.Err().Error(), `"errorType":"timeout"`) {
					failed = errors.Join(failed, fmt.Errorf("%s: %w", h.name, reply.Err()))
				}
				if err := t.checkAlive(); err != nil {
					return errors.Join(failed, fmt.Errorf("%s: %w", h.name, err))
				}
			}
		}
		return failed
	})
}
