package otlp

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
	"github.com/fanoutdb/fanout/internal/ingest/otlp/otlptest"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // The first leaves what pools hold.
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestOTLPIsMeasuredAsTheLibraryReadsIt(t *testing.T) {
	const n = 20_000
	check := func(message []byte, protobuf bool) {
		account := budget.NewPool("query-0", 1<<30).Open()
		before := liveHeap()
		request, _ := parse(message, protobuf, account)
		require.LessOrEqual(t, liveHeap()-before, account.Held()+256<<10, "%.300q", message)
		runtime.KeepAlive(request)
	}
	for _, list := range []string{`%s`, `{"exponentialHistogram": {"dataPoints": [%s]}}`, `{"histogram": {"dataPoints": [{"exemplars": [%s]}]}}`} {
		for _, element := range []string{`{}`, `null`, `1`, `"1"`, `[]`} {
			check(otlptest.JSON(fmt.Sprintf(list, strings.Repeat(element+",", n)+element)), false)
		}
		check(otlptest.JSON(fmt.Sprintf(list, `"`+strings.Repeat(",1", n)+`"`)), false)
	}
	scope := protowire.AppendBytes([]byte{2<<3 | 2}, bytes.Repeat([]byte{2<<3 | 2, 0}, n))
	for _, number := range []uint64{1, 1<<32 + 1} {
		check(protowire.AppendBytes(protowire.AppendVarint(nil, number<<3|decode.AsBytes), scope), true)
	}
	_, err := jsonSize([]byte(strings.Repeat("[", 100) + strings.Repeat("]", 100)))
	require.ErrorIs(t, err, errNested)
}

// After an error, the library takes these lists, which lie side by side, for each inside the last.
func TestJSONThatTheLibraryMisreadsHasItsStackReserved(t *testing.T) {
	message := func(n int) []byte {
		return []byte(`{"resourceMetrics":[{"resource":{"attributes":[{"key":"a","value":{"arrayValue":{"values":[{"intValue":"x"}],` +
			strings.Repeat(`"values":[1,"arrayValue"],`, n) + `"z":1}}}]}}]}`)
	}
	_, err := jsonSize(message(mostNests))
	require.ErrorContains(t, err, "lists or maps")

	nesting := message(1000)
	size, err := jsonSize(nesting)
	require.NoError(t, err)
	flat, err := jsonSize(bytes.ReplaceAll(nesting, []byte("arrayValue"), []byte("otherValue")))
	require.NoError(t, err)
	require.GreaterOrEqual(t, size-flat, int64(1000*3*256), "a level takes some 256 bytes of stack, which is copied as it doubles")
}

// A recorder is a decode.Sink that lists samples as text.
type recorder struct {
	decode.Sink
	series           labels.Labels
	samples, invalid []string
}

func (r *recorder) decoder() *decode.Decoder { return decode.New(r, decode.Source{}) }

func (*recorder) Account() *budget.Account         { return nil }
func (*recorder) Fill(read func() error) error     { return read() }
func (*recorder) Spell(int) error                  { return nil }
func (*recorder) Describe(metadata.Entry, bool)    {}
func (r *recorder) Invalid(describe func() string) { r.invalid = append(r.invalid, describe()) }

func (r *recorder) StartSeries(s *decode.Series) error {
	r.series = samples.KeyLabels(s.Key).Copy()
	return nil
}

func (r *recorder) Add(t int64, f float64, _ []byte) error {
	r.samples = append(r.samples, fmt.Sprint(r.series, " ", t, " ", f))
	return nil
}

func receiverWith(options Options) *Receiver {
	return New(options, slog.New(slog.DiscardHandler), nil)
}

func TestTargetInfoHasPrometheussSamples(t *testing.T) {
	for _, options := range []Options{{}, {Lookback: time.Minute}, {Lookback: 3 * time.Hour}, {Naming: &config.OTLPConfig{
		TranslationStrategy: otlptranslator.NoTranslation, PromoteAllResourceAttributes: true, KeepIdentifyingResourceAttributes: true,
	}}} {
		requirePrometheussSamples(t, receiverWith(options))
	}
}

func requirePrometheussSamples(t *testing.T, receiver *Receiver) {
	for _, seconds := range [][]int64{{7}, {7, 7}, {157, 7}, {7, 3000, 158, 6000}} {
		var points []string
		for _, s := range seconds {
			points = append(points, otlptest.Point(time.Unix(s, 1234567), "a", "b"))
		}
		export := pmetricotlp.NewExportRequest()
		require.NoError(t, export.UnmarshalJSON(otlptest.JSON(`{"name": "m", "gauge": {"dataPoints": [`+strings.Join(points, ",")+`]}}`)))
		theirs, ours := new(recorder), new(recorder)
		_, err := prometheusremotewrite.NewPrometheusConverter(&translated{decoder: theirs.decoder()}).FromMetrics(t.Context(), export.Metrics(), receiver.settings)
		require.NoError(t, err)
		require.NoError(t, receiver.translate(ours.decoder(), export.Metrics(), nil))
		require.Greater(t, len(ours.samples), len(points))
		require.ElementsMatch(t, theirs.samples, ours.samples)
	}
}

// counterOf returns one point of a pod's counter, which has run since start.
func counterOf(pod string, start, at int64) pmetric.Metrics {
	const epoch = 1_700_000_000
	metrics := pmetric.NewMetrics()
	r := metrics.ResourceMetrics().AppendEmpty()
	r.Resource().Attributes().PutStr("service.name", "shop")
	r.Resource().Attributes().PutStr("pod", pod)
	m := r.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	m.SetName("orders")
	m.SetEmptySum().SetIsMonotonic(true)
	m.Sum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	point := m.Sum().DataPoints().AppendEmpty()
	point.SetDoubleValue(math.Copysign(0, -1))
	point.SetStartTimestamp(pcommon.NewTimestampFromTime(time.Unix(epoch+start, 0)))
	point.SetTimestamp(pcommon.NewTimestampFromTime(time.Unix(epoch+at, 0)))
	return metrics
}

func TestTwoOTLPSendersOfOneSeriesAreNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		pods, starts string // a character for each request
		promoted     []string
		noticed      bool
	}{
		"two pods":            {pods: "ababab", starts: "000000", noticed: true},
		"three pods":          {pods: "abcabc", starts: "000000", noticed: true},
		"equal resources":     {pods: "aaaaaa", starts: "010101", noticed: true},
		"restarts":            {pods: "aaaabb", starts: "001122"},
		"a label tells apart": {pods: "ababab", starts: "010101", promoted: []string{"pod"}},
	} {
		receiver := receiverWith(Options{Naming: &config.OTLPConfig{PromoteResourceAttributes: c.promoted}})
		for i, pod := range c.pods {
			require.NoError(t, receiver.translate(new(recorder).decoder(), counterOf(string(pod), int64(c.starts[i]), int64(100+30*i)), nil))
		}
		require.Equal(t, c.noticed, testutil.ToFloat64(receiver.senders.noticed) > 0, name)
	}
}

func TestABadResourceAttributeLeavesThePromotedOnes(t *testing.T) {
	receiver := receiverWith(Options{Naming: &config.OTLPConfig{PromoteResourceAttributes: []string{"pod"}}})
	metrics, r := counterOf("a", 0, 1), new(recorder)
	metrics.ResourceMetrics().At(0).Resource().Attributes().PutStr("command", strings.Repeat("x", decode.MaxLabelBytes))
	require.NoError(t, receiver.translate(r.decoder(), metrics, nil))
	require.Len(t, r.invalid, 1)
	require.Contains(t, r.invalid[0], targetInfo)
	require.Equal(t, []string{`{__name__="orders", job="shop", pod="a"} 1700000001000 -0`}, r.samples, "-0 keeps its sign")
}
