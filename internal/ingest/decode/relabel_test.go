package decode

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
)

// storingSink lists each sample by its series' key.
type storingSink struct {
	resultSink
	key             string
	stored, refused []string
	sentAs          []uint64
}

func (s *storingSink) StartSeries(series *Series) error {
	s.key, s.sentAs = string(series.Key), append(s.sentAs, series.SentAs)
	return nil
}

func (s *storingSink) Add(t int64, _ float64, _ []byte) error {
	s.stored = append(s.stored, fmt.Sprint(s.key, t))
	return nil
}

func (s *storingSink) Invalid(describe func() string) { s.refused = append(s.refused, describe()) }

func (*storingSink) Describe(metadata.Entry, bool) {}

func relabellerOf(t testing.TB, rules string, dropLabels ...string) *Relabeller {
	var configs []*relabel.Config
	require.NoError(t, yaml.Unmarshal([]byte(rules), &configs))
	for _, c := range configs {
		require.NoError(t, c.Validate(model.UTF8Validation))
	}
	return NewRelabeller(configs, dropLabels)
}

// sendThrough makes one request of samples such as "name a=1 b=2", at some second.
func sendThrough(t *testing.T, r *Relabeller, second int64, series ...string) (out *storingSink, dropped Dropped) {
	out = new(storingSink)
	d := New(r.Before(out, &dropped), Source{HA: []HALabelPair{{Replica: "replica", Cluster: "cluster"}}, Version: version.V4, Owner: "team"})
	require.NoError(t, d.Fill(func() error {
		for _, text := range series {
			var sent []labels.Label
			labelsOfWords(text).Range(func(l labels.Label) { sent = append(sent, l) })
			s := Sample{Labels: sent, T: 1000 * second}
			require.NoError(t, d.Add(&s))
		}
		return nil
	}))
	return out, dropped
}

func labelsOfWords(text string) labels.Labels {
	return labels.FromStrings(strings.FieldsFunc("__name__="+text, func(c rune) bool { return c == ' ' || c == '=' })...)
}

func TestRelabelledSeriesAreStoredAsIfTheyHadBeenSentSo(t *testing.T) {
	r := relabellerOf(t, `
- {source_labels: [user], regex: .+, action: drop}
- {source_labels: [old], regex: (.+), target_label: Job}
- {regex: replica|old|__fanout.*, action: labeldrop}`, "hash")
	got, dropped := sendThrough(t, r, 1, "a user=1", "a", "b old=x hash=1", "c hash=1 cluster=p replica=0", "c hash=2 cluster=p replica=1", "d replica=0", "a user=2")
	want, _ := sendThrough(t, nil, 1, "a", "b Job=x", "c cluster=p replica=0", "c cluster=p replica=1", "d")
	require.Equal(t, want.stored, got.stored)
	require.Empty(t, got.refused)
	require.Equal(t, Dropped{Floats: 2}, dropped)
}

func TestRelabellingCannotMakeASeriesThatCouldNotBeSent(t *testing.T) {
	for rule, want := range map[string]string{
		`{target_label: __fanout_tenant__, replacement: other}`:        "is reserved",
		`{target_label: __name__, replacement: __fanout_rule_state__}`: "is reserved",
		`{regex: __name__, action: labeldrop}`:                         "no metric name",
		`{regex: cluster, action: labeldrop}`:                          "names an HA group",
	} {
		got, _ := sendThrough(t, relabellerOf(t, "["+rule+"]"), 1, "a cluster=p replica=0")
		require.Empty(t, got.stored, rule)
		require.Len(t, got.refused, 1)
		require.Contains(t, got.refused[0], want)
	}
}

func TestAChangedSeriesSaysWhatItWasSentAs(t *testing.T) {
	got, _ := sendThrough(t, relabellerOf(t, "", "pod"), 0, "a pod=1", "a", "a pod=2", "a pod=1")
	first, second := got.sentAs[0], got.sentAs[2]
	require.Equal(t, []uint64{first, 0, second, first}, got.sentAs)
	require.NotContains(t, []uint64{0, second}, first)
	require.NotZero(t, second)
}

func TestNoLabelIsChangedBeforeShardsCanTellAMerge(t *testing.T) {
	out, dropped := new(storingSink), new(Dropped)
	d := New(relabellerOf(t, "[{source_labels: [pod], regex: '2', action: drop}]", "pod").Before(out, dropped), Source{Version: version.V3})
	for _, pod := range []string{"1", "2"} {
		require.NoError(t, d.Add(&Sample{Labels: []labels.Label{{Name: "__name__", Value: "a"}, {Name: "pod", Value: pod}}}))
	}
	require.Equal(t, []uint64{0}, out.sentAs)
	require.Contains(t, out.stored[0], "pod")
	require.Equal(t, 1, dropped.Floats)
}

// BenchmarkRelabelling gives the time to decode one series of remote write, with each kind of rule.
func BenchmarkRelabelling(b *testing.B) {
	const series = 2000
	var request prompb.WriteRequest
	for i := range series {
		l := labelsOfWords(fmt.Sprintf("metric_%d cluster=prod code=200 hash=abc instance=host-%d job=api namespace=shop route=/cart", i%50, i/50))
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{Labels: prompb.FromLabels(l, nil), Samples: []prompb.Sample{{Timestamp: 1 << 40, Value: 1}}})
	}
	message, err := request.Marshal()
	require.NoError(b, err)
	for name, r := range map[string]*Relabeller{
		"none": nil, "drop": relabellerOf(b, "[{source_labels: [__name__], regex: wild_.*, action: drop}]"), "drop_labels": relabellerOf(b, "", "hash"),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				d := New(r.Before(new(idleSink), new(Dropped)), Source{Version: version.V4, Owner: "team"})
				require.NoError(b, d.Fill(func() error { return d.Version1(message) }))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/series, "ns/series")
		})
	}
}

type idleSink struct{ resultSink }

func (*idleSink) StartSeries(*Series) error        { return nil }
func (*idleSink) Add(int64, float64, []byte) error { return nil }
