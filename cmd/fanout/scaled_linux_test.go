package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fanoutdb/fanout/test/harness"
)

var (
	scaledSeed    = flag.Uint64("scaled.seed", 1, "of the queries that are drawn")
	scaledQueries = flag.Int("scaled.queries", 100, "how many are drawn")
	scaledOnly    = flag.String("scaled.only", "", "a pattern for the names of the requests to send")
)

// Each request is the product of two sizes, of which neither is large alone.
func TestRequestsHoldWhatTheyReserveAndStopWithTheirClients(t *testing.T) {
	onPopulatedScale(t, func(g generator, random *rand.Rand, weigh func(request)) {
		for range *scaledQueries {
			weigh(g.drawQuery(random))
		}
		for _, shape := range slices.Concat(g.reads(), g.exports(), g.writes(), g.abandonedWrites()) {
			for _, by := range [][2]int{{1, 1}, {1, 4}, {4, 1}} {
				r := shape.request(by[0], by[1])
				r.name = fmt.Sprint(shape.name, " ", by)
				weigh(r)
			}
		}
		// Once decoded, a write is stored whoever waits. So only the least of each shape is held to the time.
		for _, shape := range (generator{t, g.now.Add(time.Minute)}).writes() {
			for _, halves := range []int{1, 2} {
				r := shape.request(1, 1)
				r.name, r.leavesAt = fmt.Sprintf("%s, left after %d halves", shape.name, halves), len(r.body)*halves/2
				weigh(r)
			}
		}
	})
}

// This has a cluster of its own, whose cache is written to disk at any moment.
func TestRequestsHoldWhatTheyReserveInTheCacheToo(t *testing.T) {
	onPopulatedScale(t, func(g generator, random *rand.Rand, weigh func(request)) {
		// What falls on multiples of its step, as a panel or a subquery does, is computed even if its client leaves.
		unaligned := generator{t, g.now.Add(time.Millisecond)}
		for range *scaledQueries / 5 {
			if r := unaligned.drawQuery(random); !strings.Contains(r.name, ":") {
				weigh(cached(r))
			}
		}
		slow := unaligned.over(10_000, 10*time.Millisecond, "sum(mad_over_time(dense[2m]))")
		slow.name = "windows to sort"
		weigh(cached(slow))
		for _, r := range g.panels() {
			weigh(r)
		}
	})
}

func onPopulatedScale(t *testing.T, test func(_ generator, _ *rand.Rand, weigh func(request))) {
	onScale(t, func(s *scale) {
		g := generator{t, time.Now().Truncate(time.Second)}
		g.populate(s.Client)
		wanted := regexp.MustCompile(*scaledOnly)
		test(g, rand.New(rand.NewPCG(*scaledSeed, 0)), func(r request) {
			if !wanted.MatchString(r.name) {
				return
			}
			if err := s.weigh(r); err != nil {
				t.Error(err)
			}
		})
	})
}

type generator struct {
	t   *testing.T
	now time.Time
}

// A shape makes a request whose two sizes are multiplied by a and b.
type shape struct {
	name    string
	request func(a, b int) request
}

var repeat = strings.Repeat

func (g generator) numbered(n int, name string, pairs ...string) (all []prompb.TimeSeries) {
	for i := range n {
		all = append(all, harness.Series(g.now.Add(-time.Minute), time.Minute, 2, func(j int) float64 { return float64(i + j) }, name, append([]string{"i", fmt.Sprint(i)}, pairs...)...))
	}
	return all
}

func (g generator) histograms(samples, buckets int) (all []prompb.Histogram) {
	for i := range samples {
		all = append(all, prompb.FromFloatHistogram(g.now.UnixMilli()-int64(samples-i)*1000, &histogram.FloatHistogram{
			Schema: 8, Count: float64(buckets * (i + 1)), PositiveSpans: []histogram.Span{{Length: uint32(buckets)}}, PositiveBuckets: slices.Repeat([]float64{float64(i + 1)}, buckets),
		}))
	}
	return all
}

// populate writes a metric for each way in which data can be large.
func (g generator) populate(c harness.Client) {
	var churned, wide []prompb.TimeSeries
	for i := range 3000 {
		churned = append(churned, harness.Series(g.now.Add(-time.Duration(i+1)*time.Minute), 15*time.Second, 2, func(j int) float64 { return float64(j) }, "churned", "i", fmt.Sprint(i)))
	}
	for _, s := range g.numbered(10, "wide") {
		wide = append(wide, prompb.TimeSeries{Labels: s.Labels, Histograms: g.histograms(10, 2000)})
	}
	dense := harness.Series(g.now.Add(-200*time.Second), time.Millisecond, 200_000, func(i int) float64 { return []float64{1e200, 0.1}[i%2] }, "dense", "i", "0")
	var pairs []string
	for i := range 250 {
		pairs = append(pairs, fmt.Sprintf("%02x", i), "v")
	}
	for _, series := range [][]prompb.TimeSeries{g.numbered(2000, "many"), g.numbered(100, "labelled", pairs...), g.numbered(100, "long", "a", repeat("z", 20_000)), wide, {dense}} {
		harness.Eventually(g.t, func() error { return c.Write(series...).Err() })
	}
	harness.Eventually(g.t, func() error { return c.Backfill(churned...).Err() })
	harness.Eventually(g.t, func() error { return c.Strong().Query(`count({i="0"})`, g.now).Err() })
}

func form(path string, pairs ...string) request {
	values := url.Values{}
	for pair := range slices.Chunk(pairs, 2) {
		values.Add(pair[0], pair[1])
	}
	return request{path: "/api/v1/" + path, body: []byte(values.Encode()), patience: 300 * time.Millisecond, header: http.Header{
		"Content-Type":  {"application/x-www-form-urlencoded"},
		"Cache-Control": {"no-store"},
	}}
}

// cached lets a request use the caches. They have memory beside the pools, but what they keep was first made in those.
func cached(r request) request {
	r.header.Del("Cache-Control")
	r.name, r.cached = "cached: "+r.name, true
	return r
}

// panels asks for each when the cache lacks it, when it has all of it, and when it has all but the newest steps. Their clients stay.
func (g generator) panels() (all []request) {
	for _, p := range []struct {
		text  string
		steps int
		step  time.Duration
	}{
		{`sum by (i) (churned{i=~".*0"})`, 1000, 3 * time.Minute}, // which the cache keeps
		{"max by (i) (many)", 2000, time.Minute},                  // whose rows all appear in a refresh
		{"sum by (i) (churned)", 2000, 2 * time.Minute},
		{"sum by (i) (many) / on (i) max by (i) (many)", 200, time.Second},
		{"max by (i, a) (long)", 200, time.Second},
		{"sum by (i) (wide)", 20, time.Second},
	} {
		for ask, ago := range []int{10, 10, -2} { // steps, of its end
			g := generator{g.t, time.UnixMilli(g.now.UnixMilli() / p.step.Milliseconds() * p.step.Milliseconds()).Add(-time.Duration(p.steps/2+ago) * p.step)}
			r := g.over(p.steps, p.step, p.text)
			r.name, r.patience = fmt.Sprint(p.text, ", ask ", ask), 0
			all = append(all, cached(r))
		}
	}
	return all
}

func (g generator) instant(format string, args ...any) request {
	return form("query", "query", fmt.Sprintf(format, args...), "time", harness.Seconds(g.now))
}

func (g generator) over(steps int, step time.Duration, text string) request {
	half := time.Duration(steps) * step / 2
	return form("query_range", "query", text, "start", harness.Seconds(g.now.Add(-half)), "end", harness.Seconds(g.now.Add(half)), "step", fmt.Sprint(step.Seconds()))
}

// drawQuery multiplies large data by some operators, and by many steps.
func (g generator) drawQuery(random *rand.Rand) request {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	text := strings.ReplaceAll(pick(
		"M", "M @ NOW", "rate(M[5m])", "rate(M[3d])", "quantile_over_time(0.5, M[3d])", "mad_over_time(M[1h])", "sum_over_time(M[3d])",
		"last_over_time(M[3d])", "changes(M[3d])", "stddev_over_time(M[3d])", "predict_linear(M[1h], 1)", "timestamp(M)",
	), "M", pick("many", "churned", "long", "wide", "dense"))
	for range random.IntN(3) {
		text = strings.ReplaceAll(pick(
			"sum by (i) (X)", "avg without (a) (X)", "stddev by (i, a) (X)", "quantile by (i) (0.5, X)", "quantile(0.9, X)", "topk(1000, X)", "limitk(1000, X)",
			`count_values("v", (X) * time())`, `count_values by (a) ("v", X)`, "sort(X)", `sort_by_label(X, "a", "i")`, "absent(X)", "info(X)", "histogram_quantile(0.9, X)",
			"(X) * time()", "(X) / (X)", "(X) or many", "(X) unless on (i) churned", "(X) * on (i) group_left (a) last_over_time(long[3d] @ NOW)",
			"(X) * on () group_left sum(wide @ NOW)", `label_join(X, "b", "", "a", "a", "i")`, `label_replace(X, "i", "$1$1", "a", "(.*)")`,
			"(X) * on (i) many", "(X) > ignoring (a) churned", `label_replace(X, "a", "", "", "")`, "sum(wide @ NOW) + on () group_right (X)", "(X) </ 2",
			`histogram_quantile(0.5, label_replace(X, "le", "$1", "i", "(.*)"))`, `histogram_quantiles(X, "q", 0.1, 0.5, 0.9)`, "rate((X)[1m:10ms])", "topk by (a) (1, X)",
			"max_over_time((X)[1h:1s])", "quantile_over_time(0.5, (X)[2d:1m])",
		), "X", text)
	}
	if random.IntN(4) == 0 {
		text = "(" + text + ") or many @ 1e15" // which leaves it to Prometheus's engine
	}
	steps, step := []int{0, 300, 2000, 10_000}[random.IntN(4)], []time.Duration{10 * time.Millisecond, 17 * time.Second}[random.IntN(2)]
	pinned := strings.ReplaceAll(text, "NOW", harness.Seconds(g.now))
	r := g.over(steps, step, pinned)
	if steps == 0 {
		r = g.instant("%s", pinned)
	}
	r.name = fmt.Sprintf("%s at %d steps of %s", text, steps, step)
	return r
}

func (g generator) reads() []shape {
	long := func(bytes int) string {
		return fmt.Sprintf(`label_replace(many{i=~".?."}, "a", %q, "", "")`, repeat("a", bytes))
	}
	return []shape{
		{"operators and steps", func(a, b int) request {
			return g.instant("max_over_time((%svector(time())%s)[%dh:1s])", repeat("sin(1e30 * ", 120*a), repeat(")", 120*a), 60*b)
		}},
		{"windows and their samples", func(a, b int) request {
			return g.instant("max_over_time(stddev_over_time(dense[%dm])[%dm:1ms] offset -4m)", 2*a, 2*b+4)
		}},
		{"windows that cannot slide", func(a, b int) request {
			return g.instant("max_over_time(sum_over_time(dense[%ds])[%dms:1ms] offset 20s)", 11*a, 12_000*b)
		}},
		{"windows and their resets", func(a, b int) request {
			return g.instant("max_over_time(rate(dense[%ds])[%dms:1ms] offset 20s)", 11*a, 12_000*b)
		}},
		{"windows to sort", func(a, b int) request {
			return g.instant("max_over_time(mad_over_time(dense[%ds])[%dms:1ms])", 50*a, 12_000*b)
		}},
		{"an expression and its text", func(a, b int) request {
			return g.instant(`count(label_replace(%s, "b", "", "a", "%sb"))`, long(10_000*a), repeat("a*", 2000*b))
		}},
		{"an expression and its groups", func(a, b int) request {
			return g.instant(`count(label_replace(%s, "b", "$1", "a", %q))`, long(500*a), repeat("(a?)", 150*b))
		}},
		{"matchers and their cost", func(a, b int) request {
			return g.instant(`long{%s}`, repeat(fmt.Sprintf(`a=~"%s",`, repeat("z*[a-y]?", 200*a)), 5*b))
		}},
		{"series and steps", func(a, b int) request {
			return g.instant(`count(max_over_time((sum by (i) (many{i=~".{0,%d}"} @ end()) * time())[%dd:1s]))`, min(a+2, 4), 8*b)
		}},
		{"churn and steps", func(a, b int) request {
			return g.over(2500*b, 72*time.Second/time.Duration(b), fmt.Sprintf(`sum by (i) (churned{i=~".*[0-%d]"})`, 2*a+1))
		}},
		{"annotations and steps", func(a, b int) request {
			return g.instant(`max_over_time(sum(rate(label_replace(many{i=~".?.?[0-%d]"}, "__name__", "m$1", "i", "(.*)")[5m:1s] @ %d))[%ds:1s])`, a, g.now.Unix()+10, 100_000*b)
		}},
		{"copies of a label", func(a, b int) request {
			return g.instant(`label_join(%s, "b", "", %s"a")`, long(1000*a), repeat(`"a", `, 500*b))
		}},
		{"names to match and their values", func(a, b int) request {
			return g.instant(`count(many * on (i) group_left (%s) %s)`, repeat("a,", 500*a), long(10_000*b))
		}},
		{"operands and steps in the engine", func(a, b int) request {
			return g.instant("sum_over_time((%svector(1)%s)[%ds:1s]) or many @ 1e15", repeat("vector(time()) or (", 20*a), repeat(")", 20*a), 30_000*b)
		}},
		{"series and a histogram in the engine", func(a, b int) request {
			return g.instant(`count(many{i=~".*[0-%d]"} * on () group_left sum(wide)%s) or many @ 1e15`, 2*a+1, repeat(" * 2", b))
		}},
		{"steps and a histogram in the engine", func(a, b int) request {
			return g.over(10*b, time.Second, fmt.Sprintf(`count(sum(wide) * on () group_right many{i=~".?[0-%d]0"}) or many @ 1e15`, 2*a+1))
		}},
		{"steps and labels that are dropped in the engine", func(a, b int) request {
			return g.over(50*b, time.Millisecond, fmt.Sprintf(`sum by (i) (long{i=~".?[0-%d]"}) or many @ 1e15`, 2*a+1))
		}},
		{"empty windows and the last samples in the engine", func(a, b int) request {
			return g.instant("max_over_time(rate(dense[%ds])[%dd:%[1]ds] offset -%[2]dd) or many{i=\"0\"} @ 1e15", 25*a, 20*b)
		}},
		{"steps and buckets to encode", func(a, b int) request {
			return g.over(300*b, time.Millisecond, fmt.Sprintf(`wide{i=~"[0-%d]"} @ %d`, 2*a+1, g.now.Unix()))
		}},
		{"a scan and its reply", func(a, b int) request {
			return g.over(200+25*b, 17*time.Second, fmt.Sprintf(`info(avg without (a) (last_over_time(wide[%dd])))`, a))
		}},
		{"repeats of a class", func(a, b int) request {
			var class strings.Builder
			for i := range 15_000 / b {
				class.WriteRune(rune(0x20000 + 2*i))
			}
			return g.instant(`many{%s}`, repeat(fmt.Sprintf(`a=~"[%s]{%d}",`, &class, 240*a), b))
		}},
		{"selectors and their series", func(a, b int) request {
			return form("series", slices.Repeat([]string{"match[]", fmt.Sprintf(`{i=~".*[0-%d]"}`, 2*a+1)}, 50*b)...)
		}},
		{"depth and text to print", func(a, b int) request {
			return form("format_query", "query", fmt.Sprintf(`%smany{a=%q}%s`, repeat("abs(", 25*a), repeat("z", 10_000*b), repeat(")", 25*a)))
		}},
	}
}

// exports are the reads that send samples as they are.
func (g generator) exports() (all []shape) {
	for _, metric := range []string{"labelled", "long", "wide"} {
		for _, kind := range []prompb.ReadRequest_ResponseType{prompb.ReadRequest_SAMPLES, prompb.ReadRequest_STREAMED_XOR_CHUNKS} {
			all = append(all, shape{fmt.Sprint("remote reads of ", metric, " as ", kind), func(a, b int) request {
				query := &prompb.Query{EndTimestampMs: g.now.UnixMilli(), Matchers: []*prompb.LabelMatcher{
					{Name: "__name__", Value: metric}, {Type: prompb.LabelMatcher_RE, Name: "i", Value: fmt.Sprintf(".?[0-%d]", 2*a+1)},
				}}
				times := map[string]int{"labelled": 12, "long": 5, "wide": 1}[metric] * b
				body, err := (&prompb.ReadRequest{Queries: slices.Repeat([]*prompb.Query{query}, times), AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{kind}}).Marshal()
				require.NoError(g.t, err)
				return request{path: "/api/v1/read", body: snappy.Encode(nil, body), header: http.Header{"Cache-Control": {"no-store"}}}
			}})
		}
	}
	return all
}

// abandonedWrites keep next to nothing, and take long to decode. Their senders leave once the body has been read.
func (g generator) abandonedWrites() []shape {
	field := func(number protowire.Number, value string) string {
		return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), value))
	}
	abandoned := func(proto, message string) request {
		r := g.remoteWrite(proto, encoded(message))
		r.leavesAt = len(r.body)
		return r
	}
	// The symbols of a message are numbered from 5.
	v2 := func(series string, symbols ...string) request {
		for _, symbol := range slices.Backward(append([]string{"", "__name__", "m", "__replica__", "cluster"}, symbols...)) {
			series = field(4, symbol) + series
		}
		return abandoned("io.prometheus.write.v2.Request", series)
	}
	return []shape{
		{"series and a label that is dropped", func(a, b int) request {
			series := func(replica string) string { return field(5, field(1, "\x01\x02\x03"+replica+"\x04\x02")) }
			return v2(repeat(series("\x05")+series("\x06"), 50_000*a), repeat("é", 7000*b), repeat("è", 7000*b))
		}},
		{"descriptions and their text", func(a, b int) request {
			helps := repeat(field(5, "\x18\x05")+field(5, "\x18\x06"), 100_000*a)
			return v2(field(5, field(1, "\x01\x02")+helps), repeat("a\xff", 500*b), repeat("b\xff", 500*b))
		}},
		{"series and their bad histograms", func(a, b int) request {
			series := field(1, field(1, field(1, "__name__")+field(2, "m"))+repeat(field(4, "\x20\x63"), 1000*a))
			return abandoned("prometheus.WriteRequest", repeat(series, 1500*b))
		}},
	}
}

type encoded string

func (e encoded) Marshal() ([]byte, error) { return []byte(e), nil }

func (g generator) remoteWrite(proto string, message interface{ Marshal() ([]byte, error) }) request {
	b, err := message.Marshal()
	require.NoError(g.t, err)
	return request{path: "/api/v1/write", body: snappy.Encode(nil, b), write: true, kept: true,
		header: http.Header{"Content-Type": {"application/x-protobuf;proto=" + proto}, "Content-Encoding": {"snappy"}}}
}

func (g generator) writes() []shape {
	v1 := func(series []prompb.TimeSeries) request {
		return g.remoteWrite("prometheus.WriteRequest", &prompb.WriteRequest{Timeseries: series})
	}
	otlp := func(attributes, points string) request {
		return request{path: "/api/v1/otlp/v1/metrics", write: true, header: http.Header{"Content-Type": {"application/json"}}, body: fmt.Appendf(nil,
			`{"resourceMetrics":[{"resource":{"attributes":[%s]},"scopeMetrics":[{"metrics":[{"name":"o","gauge":{"dataPoints":[%s]}}]}]}]}`, attributes, points)}
	}
	attribute := func(key string, bytes int) string {
		return fmt.Sprintf(`{"key":%q,"value":{"stringValue":%q}}`, key, repeat("j", bytes))
	}
	point := func(age time.Duration) string {
		return fmt.Sprintf(`{"timeUnixNano":"%d","asDouble":1}`, g.now.Add(-age).UnixNano())
	}
	return []shape{
		{"series and their labels", func(a, b int) request {
			return v1(g.numbered(100*a, fmt.Sprint("labels_", a, "_", b), "a", repeat("z", 10_000*b)))
		}},
		{"series and their samples", func(a, b int) request {
			series := g.numbered(500*a, fmt.Sprint("samples_", a, "_", b))
			for i := range series {
				series[i].Samples = harness.Series(g.now, time.Millisecond, 200*b, func(int) float64 { return 1 }, "").Samples
			}
			return v1(series)
		}},
		{"histograms and their buckets", func(a, b int) request {
			return v1([]prompb.TimeSeries{{Labels: g.numbered(1, fmt.Sprint("buckets_", a, "_", b))[0].Labels, Histograms: g.histograms(25*a, 5000*b)}})
		}},
		{"series and a symbol that they share", func(a, b int) request {
			message := &writev2.Request{Symbols: []string{"", "__name__", "shared", "a", repeat("z", 2500*b), "i"}}
			for i := range 1000 * a {
				message.Symbols = append(message.Symbols, fmt.Sprint(i))
				message.Timeseries = append(message.Timeseries, writev2.TimeSeries{
					LabelsRefs: []uint32{1, 2, 3, 4, 5, uint32(6 + i)}, Samples: []writev2.Sample{{Timestamp: g.now.UnixMilli()}},
				})
			}
			return g.remoteWrite("io.prometheus.write.v2.Request", message)
		}},
		{"points and their resource", func(a, b int) request {
			r := otlp(attribute("service.name", 4000*a), repeat(point(0)+",", 2000*b)+point(0))
			r.kept = true
			return r
		}},
		{"a resource and its span of time", func(a, b int) request {
			return otlp(attribute("service.name", 1)+","+attribute("a", 10_000*a), point(time.Duration(b)*10*365*24*time.Hour)+","+point(0))
		}},
		{"lists of lists", func(a, b int) request {
			return otlp("", repeat(`{"exemplars":[`+repeat("1,", 1000*a)+`1]},`, 1000*b)+"{}")
		}},
	}
}
