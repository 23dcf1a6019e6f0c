package decode

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A result is all that a sink learns of one series. That of a refused one is zero.
type result struct {
	key                       string
	hash, jobHash, targetHash topology.Hash
	taken                     int
	sender                    string
	mayHaveCounterpart        bool
	samples                   [][2]uint64
}

type resultSink struct {
	Sink
	results []result
}

func (*resultSink) Account() *budget.Account       { return nil }
func (*resultSink) Fill(decode func() error) error { return decode() }
func (*resultSink) Spell(int) error                { return nil }
func (*resultSink) Foresee(int, int)               {}
func (*resultSink) Invalid(describe func() string) { describe() }
func (*resultSink) Describe(metadata.Entry, bool)  {}
func (*resultSink) TakesExemplars() bool           { return false }

func (r *resultSink) StartSeries(s *Series) error {
	var own result
	if s.Flaw == "" {
		own = result{key: string(s.Key), hash: s.Hash, jobHash: s.JobHash, targetHash: s.TargetHash, taken: s.Taken, mayHaveCounterpart: s.MayHaveCounterpart}
		if s.From != nil {
			own.sender = s.From.ID
		}
	}
	r.results = append(r.results, own)
	return nil
}

func (r *resultSink) Add(t int64, f float64, histogram []byte) error {
	if last := &r.results[len(r.results)-1]; histogram == nil {
		last.samples = append(last.samples, [2]uint64{uint64(t), math.Float64bits(f)})
	}
	return nil
}

// plainResult is the model of the decoder: it knows nothing of other series.
func plainResult(sent prompb.TimeSeries, from Source) (r result) {
	values := map[string]string{}
	for _, l := range sent.Labels {
		_, twice := values[l.Name]
		bad := !utf8.ValidString(l.Name) || !utf8.ValidString(l.Value) || l.Name == tenant.StoredLabel || l.Name == topology.CopyLabel
		if twice || l.Name == "" || bad && l.Value != "" {
			return result{}
		}
		values[l.Name] = l.Value
		r.taken += len(l.Name) + len(l.Value)
	}
	metric := values["__name__"]
	if len(values) > MaxLabels || r.taken > MaxLabelBytes || metric == "" || metric == samples.RuleState && !from.Ruler || metric == samples.ImportedTenant && !from.Backfill {
		return result{}
	}
	all := labels.FromMap(values).WithoutEmpty()
	stored, replica, group := labels.NewBuilder(all), labels.NewBuilder(labels.EmptyLabels()), labels.NewBuilder(labels.EmptyLabels())
	for _, pair := range from.HA {
		group.Set(pair.Cluster, values[pair.Cluster])
		if all.Has(pair.Replica) && all.Has(pair.Cluster) {
			if max(len(values[pair.Replica]), len(values[pair.Cluster])) > MaxNameBytes {
				return result{}
			}
			stored.Del(pair.Replica)
			replica.Set(pair.Replica, values[pair.Replica])
		}
	}
	for _, site := range from.HASites {
		group.Set(site, values[site])
	}
	list := func(b *labels.Builder) (ls []labels.Label) {
		b.Labels().Range(func(l labels.Label) { ls = append(ls, l) })
		return ls
	}
	if len(list(replica)) > 0 && !from.Backfill {
		r.sender = pairs.SourceOf(from.Owner, list(group), list(replica)).Value()
	}
	for _, l := range list(stored) {
		r.hash.Add(l.Name, l.Value)
	}
	if stored.Get("job") != "" {
		r.jobHash.Add("job", stored.Get("job"))
		r.jobHash.Add("namespace", stored.Get("namespace"))
	}
	r.targetHash = r.jobHash
	r.targetHash.Add("instance", stored.Get("instance"))
	r.mayHaveCounterpart = all.Has("quantile") || all.Has("alertstate")
	r.key = string(samples.AppendKey(nil, stored.Set(topology.CopyLabel, r.sender).Set(tenant.StoredLabel, from.Owner).Labels()))
	for _, s := range sent.Samples {
		r.samples = append(r.samples, [2]uint64{uint64(s.Timestamp), math.Float64bits(s.Value)})
	}
	return r
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func randomSource(random *rand.Rand) Source {
	usual := []HALabelPair{{"__replica__", "cluster"}, {"prometheus_replica", "prometheus"}}
	return Source{
		HA: pick(random, nil, usual, usual, []HALabelPair{{"instance", "job"}}), HASites: pick(random, nil, []string{"site", "zone"}),
		Version: version.Newest, Owner: pick(random, "", "team-a"), Backfill: random.IntN(5) == 0, Ruler: random.IntN(5) == 0,
	}
}

// randomSeries returns series of which each is a small change to the one before, so that the decoder's guesses are often nearly right.
func randomSeries(random *rand.Rand, count int) (all []prompb.TimeSeries) {
	name := func() string {
		if random.IntN(30) == 0 {
			return pick(random, "", "\xc3", tenant.StoredLabel, topology.CopyLabel, "__name__", strings.Repeat("n", 200))
		}
		return pick(random, "a", "B", "le", "job", "namespace", "instance", "größe", "quantile", "__replica__", "cluster", "prometheus", "prometheus_replica",
			"site", "zone", "label_app", "label_apq", "label_ap", "label_ap\x00", "__fanout_s", "__fanout_u", "lab1_the_same_end", "lab2_the_same_end")
	}
	value := func() string {
		switch random.IntN(12) {
		case 0:
			return pick(random, "", "", "\xff", samples.RuleState, samples.ImportedTenant, strings.Repeat("v", 600))
		case 1, 2, 3, 4: // These differ in one byte, which the cache's hash mostly does not see.
			text := []byte(strings.Repeat("v", pick(random, 20, 55+random.IntN(6), 115+random.IntN(12))))
			text[random.IntN(len(text))] = pick[byte](random, 'v', 'w', 'w', 'w', 'x', 0x80)
			return string(text)
		case 5, 6:
			return fmt.Sprint(random.Uint32())
		}
		return pick(random, "x", "y", "日本")
	}
	sorts, own := random.IntN(2) == 0, []prompb.Label(nil)
	for range count {
		if own = slices.Clone(own); len(own) == 0 || random.IntN(12) == 0 {
			own = []prompb.Label{{Name: "__name__", Value: "m"}}
			for i := range pick(random, 0, 0, 0, 0, 3, 29, 31) {
				own = append(own, prompb.Label{Name: fmt.Sprint("many", i*7%31), Value: "x"})
			}
		}
		for range 1 + random.IntN(3) {
			switch at, added := random.IntN(len(own)), name(); random.IntN(8) {
			case 0:
				if at > 0 {
					own = slices.Delete(own, at, at+1)
				}
			case 1, 2, 3:
				own[at].Value = value()
			default:
				if random.IntN(20) == 0 || !slices.ContainsFunc(own, func(l prompb.Label) bool { return l.Name == added }) {
					own = slices.Insert(own, at, prompb.Label{Name: added, Value: value()})
				}
			}
		}
		if sorts {
			slices.SortFunc(own, func(a, b prompb.Label) int { return cmp.Compare(a.Name, b.Name) })
		}
		series := prompb.TimeSeries{Labels: own}
		for range pick(random, 0, 1, 1, 1, 3) {
			t := pick(random, 0, -1, 1<<35-1, 1<<35, 1<<42-1, 1<<42, 1_800_000_000_000+random.Int64N(1e9), random.Int64N(1<<42))
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: t, Value: pick(random, 0, 1, random.NormFloat64())})
		}
		all = append(all, series)
	}
	return all
}

// requireAsPlain holds the decoder to its model in every protocol, and returns how many of the series are good.
func requireAsPlain(t *testing.T, all []prompb.TimeSeries, from Source) (good int) {
	var want []result
	v2, symbols := new(writev2.Request), writev2.NewSymbolTable()
	for _, series := range all {
		if want = append(want, plainResult(series, from)); want[len(want)-1].key != "" {
			good++
		}
		var own writev2.TimeSeries
		for _, l := range series.Labels {
			own.LabelsRefs = append(own.LabelsRefs, symbols.Symbolize(l.Name), symbols.Symbolize(l.Value))
		}
		for _, s := range series.Samples {
			own.Samples = append(own.Samples, writev2.Sample{Timestamp: s.Timestamp, Value: s.Value})
		}
		v2.Timeseries = append(v2.Timeseries, own)
	}
	v2.Symbols = symbols.Symbols()
	message1, err := (&prompb.WriteRequest{Timeseries: all}).Marshal()
	require.NoError(t, err)
	message2, err := v2.Marshal()
	require.NoError(t, err)

	requireRowsAsSeries(t, message1, from)
	for protocol, read := range map[string]func(*Decoder) error{
		"1.0": func(d *Decoder) error { return d.Version1(message1) },
		"2.0": func(d *Decoder) error { return d.Version2(message2) },
		"label by label": func(d *Decoder) error {
			for _, series := range all {
				d.series.reset()
				for _, l := range series.Labels {
					d.series.Add(l.Name, l.Value)
				}
				encoded, _ := (&prompb.TimeSeries{Samples: series.Samples}).Marshal()
				require.NoError(t, d.samples(encoded, v1Histogram))
			}
			return nil
		},
	} {
		sink := new(resultSink)
		d := New(sink, from)
		for range 2 { // as when a request is first counted
			sink.results = nil
			require.NoError(t, d.Fill(func() error { return read(d) }))
			require.Len(t, sink.results, len(want))
			for i, got := range sink.results {
				if fmt.Sprint(got) != fmt.Sprint(want[i]) {
					require.Equal(t, want[i], got, "%s, series %d from %+v", protocol, i, from)
				}
			}
		}
	}
	return good
}

func TestEachSeriesIsDecodedAsIfItWereAlone(t *testing.T) {
	withEachKernel(func() {
		good := 0
		for seed := range uint64(40) {
			random := rand.New(rand.NewPCG(seed, 860))
			good += requireAsPlain(t, randomSeries(random, pick(random, 100, 100, 100, 2000)), randomSource(random))
		}
		require.Greater(t, good, 4000)
	})
}

// The second time, all labels are in the cache, unless they are too many.
func TestTheLimitsOnLabelsHoldForKnownLabelsToo(t *testing.T) {
	series := func(count, size int) prompb.TimeSeries {
		s := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "m"}}}
		for i := range count - 1 {
			s.Labels = append(s.Labels, prompb.Label{Name: fmt.Sprintf("k%04d", i), Value: "v"})
		}
		s.Labels[0].Value = strings.Repeat("m", max(1, size-len("__name__")-6*(count-1)))
		return s
	}
	repeated := prompb.TimeSeries{Labels: slices.Repeat(series(2, 0).Labels, MaxLabels)}
	withEachKernel(func() {
		all := []prompb.TimeSeries{
			series(10, 0), series(10, MaxLabelBytes), series(10, 0), series(10, MaxLabelBytes+1),
			series(MaxLabels, 0), series(500, 0), series(MaxLabels+1, 0), repeated, series(10, 0),
		}
		require.Equal(t, 6, requireAsPlain(t, all, Source{Version: version.Newest}))
	})
}

// Whatever both this decoder and Prometheus's can read, they must read alike.
func FuzzVersion1(f *testing.F) {
	for seed := range uint64(4) {
		message, err := (&prompb.WriteRequest{Timeseries: randomSeries(rand.New(rand.NewPCG(seed, 861)), 12)}).Marshal()
		require.NoError(f, err)
		f.Add(message, seed)
	}
	f.Fuzz(func(t *testing.T, message []byte, seed uint64) {
		var sent prompb.WriteRequest
		if sent.Unmarshal(message) != nil || len(sent.Metadata) > 0 {
			return
		}
		from := randomSource(rand.New(rand.NewPCG(seed, 862)))
		withEachKernel(func() {
			requireRowsAsSeries(t, message, from)
			sink := new(resultSink)
			if d := New(sink, from); d.Fill(func() error { return d.Version1(message) }) == nil {
				require.Len(t, sink.results, len(sent.Timeseries))
				for i, series := range sent.Timeseries {
					require.Equal(t, plainResult(series, from), sink.results[i])
				}
			}
		})
	})
}
