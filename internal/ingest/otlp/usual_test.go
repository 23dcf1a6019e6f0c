package otlp

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/config"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
)

// A transcript is a decode.Sink that lists all that it is given.
type transcript struct {
	recorder
	key   string
	lines []string
}

func (t *transcript) note(what ...any) { t.lines = append(t.lines, fmt.Sprintf("%#v", what)) }

func (t *transcript) StartSeries(s *decode.Series) error {
	t.key = fmt.Sprint(string(s.Key), s.Hash, s.Flaw)
	return nil
}

func (t *transcript) Add(at int64, f float64, histogram []byte) error {
	t.note(t.key, at, math.Float64bits(f), histogram)
	return nil
}

func (*transcript) TakesExemplars() bool                { return true }
func (t *transcript) AddExemplar(e exemplars.Exemplar)  { t.note(t.key, e) }
func (t *transcript) Describe(e metadata.Entry, _ bool) { t.note(t.key, e) }

// Invalid keeps the reason. The series may be quoted with its labels in another order.
func (t *transcript) Invalid(describe func() string) {
	text := describe()
	t.note(text[strings.LastIndex(text, ":")+1:])
}

var namings = []config.OTLPConfig{
	config.DefaultOTLPConfig,
	{TranslationStrategy: otlptranslator.UnderscoreEscapingWithoutSuffixes, PromoteResourceAttributes: []string{"a.b", "a_b", "pod", "service.name", "le"}},
	{TranslationStrategy: otlptranslator.NoTranslation, PromoteAllResourceAttributes: true, IgnoreResourceAttributes: []string{"service.name", "pod"}},
	{TranslationStrategy: otlptranslator.NoUTF8EscapingWithSuffixes, ConvertHistogramsToNHCB: true, KeepIdentifyingResourceAttributes: true},
	{TranslationStrategy: otlptranslator.UnderscoreEscapingWithSuffixes, PromoteScopeMetadata: true},
}

// requireAsTranslated holds a message to the library and the translator, and returns how many of its metrics are usual.
func requireAsTranslated(t *testing.T, o *Receiver, message []byte) (usual int) {
	ours, theirs := new(transcript), new(transcript)
	request, want := parse(message, true, nil)
	if want == nil {
		want = o.translate(decode.New(theirs, decode.Source{}), request.Metrics(), nil)
	}
	got := o.readMessage(message, true, nil, func() *decode.Decoder { return decode.New(ours, decode.Source{}) })
	require.Equal(t, want == nil, got == nil, "%v, not %v", got, want)
	slices.Sort(ours.lines)
	slices.Sort(theirs.lines)
	require.Equal(t, theirs.lines, ours.lines)
	_, taken, _ := o.sift(message, nil)
	for _, u := range taken {
		usual += len(u.metrics)
	}
	return usual
}

// An inventor makes requests in which most choices are usual.
type inventor struct{ *rand.Rand }

func choose[T any](r inventor, usual int, all ...T) T {
	if r.IntN(12) == 0 {
		return all[r.IntN(len(all))]
	}
	return all[r.IntN(usual)]
}

func (r inventor) attributes(m pcommon.Map, usual ...string) {
	odd := []string{"a.b", "a_b", "job", "instance", "le", "__name__", "_x", "1x", "__", "", "é", "a__b", "\xff1", "__fanout_tenant__", strings.Repeat("k", 600)}
	for range r.IntN(5) {
		v := m.PutEmpty(choose(r, len(usual), append(usual, odd...)...))
		choose(r, 4,
			func() { v.SetStr(choose(r, 3, "x", "y", "", "\xff", strings.Repeat("v", 600))) }, func() { v.SetStr("z") },
			func() { v.SetInt(r.Int64N(600) - 100) }, func() { v.SetBool(r.IntN(2) == 0) },
			func() { v.SetDouble(1e21) }, func() { v.SetEmptySlice().AppendEmpty().SetStr("s") }, func() {})()
	}
}

func (r inventor) point(p interface {
	dataPoint
	SetTimestamp(pcommon.Timestamp)
	SetStartTimestamp(pcommon.Timestamp)
	SetFlags(pmetric.DataPointFlags)
	Exemplars() pmetric.ExemplarSlice
}) {
	r.attributes(p.Attributes(), "http.route", "code", "pod", "zone")
	p.SetTimestamp(choose[pcommon.Timestamp](r, 3, 17e17, 17e17+1234567, 17e17+4e11, 0, 5, math.MaxUint64))
	p.SetStartTimestamp(choose[pcommon.Timestamp](r, 2, 0, 16e17))
	p.SetFlags(choose[pmetric.DataPointFlags](r, 1, 0, 1, 2, 3))
	if choose(r, 1, false, true) {
		p.Exemplars().AppendEmpty().SetDoubleValue(1)
	}
}

func (r inventor) float() float64 {
	return choose(r, 3, 0, 0.25, 1e6, -1, math.Copysign(0, -1), math.Inf(1), math.Inf(-1), math.NaN(), 1e300)
}

func (r inventor) metric(m pmetric.Metric) {
	m.SetName(choose(r, 3, "http.requests", "queue_total", "1st", "", "...", "é", "target_info", strings.Repeat("n", 600)))
	m.SetUnit(choose(r, 4, "", "s", "By/s", "1", "{request}", "?"))
	m.SetDescription(choose(r, 2, "", "Help."))
	if r.IntN(8) == 0 {
		r.attributes(m.Metadata(), "prometheus.type")
	}
	temporality := choose(r, 1, pmetric.AggregationTemporalityCumulative, pmetric.AggregationTemporalityDelta, 0)
	numbers := func(all pmetric.NumberDataPointSlice) {
		for range r.IntN(4) {
			p := all.AppendEmpty()
			r.point(p)
			choose(r, 2, func() { p.SetDoubleValue(r.float()) }, func() { p.SetIntValue(int64(r.Uint64())) }, func() {})()
		}
	}
	switch choose(r, 3, 0, 1, 2, 3, 4) {
	case 0:
		numbers(m.SetEmptyGauge().DataPoints())
	case 1:
		m.SetEmptySum().SetAggregationTemporality(temporality)
		m.Sum().SetIsMonotonic(r.IntN(2) == 0)
		numbers(m.Sum().DataPoints())
	case 2:
		m.SetEmptyHistogram().SetAggregationTemporality(temporality)
		for range r.IntN(3) {
			p := m.Histogram().DataPoints().AppendEmpty()
			r.point(p)
			p.SetCount(r.Uint64N(100))
			choose(r, 2, p.SetSum, p.SetMax, p.SetMin)(r.float())
			for range r.IntN(4) {
				p.ExplicitBounds().Append(r.float())
			}
			for range r.IntN(5) {
				p.BucketCounts().Append(choose(r, 3, 0, 1, 7, uint64(math.MaxUint64)))
			}
		}
	case 3:
		m.SetEmptySummary().DataPoints().AppendEmpty().SetTimestamp(17e17 - 9e11)
	}
}

func (r inventor) request() []byte {
	all := pmetric.NewMetrics()
	for range 1 + r.IntN(3) {
		resource := all.ResourceMetrics().AppendEmpty()
		r.attributes(resource.Resource().Attributes(), "service.name", "service.namespace", "service.instance.id", "pod", "os")
		for range r.IntN(3) {
			scope := resource.ScopeMetrics().AppendEmpty()
			scope.Scope().SetName(choose(r, 2, "", "library"))
			for range r.IntN(5) {
				r.metric(scope.Metrics().AppendEmpty())
			}
		}
	}
	message, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(all)
	return message
}

func TestUsualMetricsAreReadAsTheTranslatorWould(t *testing.T) {
	const seeds = 400
	for _, naming := range namings {
		o, usual := receiverWith(Options{Naming: &naming}), 0
		for seed := range uint64(seeds) {
			r := inventor{rand.New(rand.NewPCG(seed, 0))}
			message := r.request()
			usual += requireAsTranslated(t, o, message)
			for range 3 {
				message[r.IntN(len(message))] ^= 1 << r.IntN(8)
				requireAsTranslated(t, o, message)
			}
		}
		require.Equal(t, !naming.PromoteScopeMetadata, usual > seeds, "%d metrics were usual", usual)
	}
}

func FuzzUsualMetrics(f *testing.F) {
	var receivers []*Receiver
	for i, naming := range namings {
		receivers = append(receivers, receiverWith(Options{Naming: &naming}))
		for seed := range uint64(8) {
			f.Add(inventor{rand.New(rand.NewPCG(seed, uint64(i)))}.request(), uint8(i))
		}
	}
	f.Fuzz(func(t *testing.T, message []byte, naming uint8) {
		requireAsTranslated(t, receivers[int(naming)%len(receivers)], message)
	})
}

func TestSiftingReservesWhatItKeeps(t *testing.T) {
	all := pmetric.NewMetrics()
	for range 20_001 {
		m := all.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
		m.SetName("m")
		m.SetEmptyGauge()
	}
	message, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(all)
	account, o := budget.NewPool("query-0", 1<<30).Open(), receiverWith(Options{})
	before := liveHeap()
	rest, taken, err := o.sift(message, account)
	require.LessOrEqual(t, liveHeap()-before, account.Held()+64<<10)
	require.NoError(t, err)
	require.Len(t, taken, all.ResourceMetrics().Len())
	require.Less(t, len(rest), len(message))
}

// A tally is a decode.Sink that only counts samples.
type tally struct {
	recorder
	samples int
}

func (*tally) StartSeries(*decode.Series) error { return nil }

func (t *tally) Add(int64, float64, []byte) error {
	t.samples++
	return nil
}

// BenchmarkOTLP times a collector's batch of 20 pods, from the message to the sink.
func BenchmarkOTLP(b *testing.B) {
	for _, buckets := range []int{0, 14} {
		all := pmetric.NewMetrics()
		for pod := range 20 {
			r := all.ResourceMetrics().AppendEmpty()
			for _, key := range []string{"service.name", "service.namespace", "service.instance.id", "k8s.pod.name", "k8s.node.name", "telemetry.sdk.language"} {
				r.Resource().Attributes().PutStr(key, "of-pod-"+strconv.Itoa(pod))
			}
			metrics := r.ScopeMetrics().AppendEmpty().Metrics()
			for name := range 30 / (1 + buckets/2) {
				benchmarkMetric(metrics.AppendEmpty(), name, buckets)
			}
		}
		message, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(all)
		o := receiverWith(Options{})
		run := func(way string, read func(*decode.Decoder) error) {
			b.Run(fmt.Sprintf("%d buckets/%s", buckets, way), func(b *testing.B) {
				out := new(tally)
				for b.Loop() {
					require.NoError(b, read(decode.New(out, decode.Source{})))
				}
				b.ReportMetric(float64(b.Elapsed())/float64(out.samples), "ns/sample")
			})
		}
		run("usual", func(d *decode.Decoder) error {
			return o.readMessage(message, true, nil, func() *decode.Decoder { return d })
		})
		run("translator", func(d *decode.Decoder) error {
			request, _ := parse(message, true, nil)
			return o.translate(d, request.Metrics(), nil)
		})
	}
}

func benchmarkMetric(m pmetric.Metric, name, buckets int) {
	m.SetName("http.server.thing" + strconv.Itoa(name))
	m.SetUnit("s")
	m.SetDescription("How long it takes to serve a request.")
	if buckets == 0 {
		m.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	} else {
		m.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	}
	for i := range 8 {
		var attributes pcommon.Map
		if buckets == 0 {
			p := m.Sum().DataPoints().AppendEmpty()
			p.SetTimestamp(17e17)
			p.SetIntValue(int64(i))
			attributes = p.Attributes()
		} else {
			p := m.Histogram().DataPoints().AppendEmpty()
			p.SetTimestamp(17e17)
			for bound := range buckets {
				p.ExplicitBounds().Append(0.005 * float64(int(1)<<bound))
				p.BucketCounts().Append(uint64(i))
			}
			attributes = p.Attributes()
		}
		attributes.PutStr("http.request.method", "GET")
		attributes.PutStr("http.route", "/api/v1/orders/"+strconv.Itoa(i/2))
		attributes.PutInt("http.response.status_code", int64(200+300*(i%2)))
		attributes.PutStr("url.scheme", "https")
	}
}
