package decode

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
)

// storingSink lists each sample by its series' key.
type storingSink struct {
	resultSink
	key                        string
	stored, refused, described []string
	sentAs                     []uint64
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

func (s *storingSink) Describe(e metadata.Entry, _ bool) { s.described = append(s.described, e.Name) }

func relabellerOf(t testing.TB, rules string, dropLabels ...string) *Relabeller {
	var configs []*relabel.Config
	require.NoError(t, yaml.Unmarshal([]byte(rules), &configs))
	for _, c := range configs {
		require.NoError(t, c.Validate(model.UTF8Validation))
	}
	return NewRelabeller("team", configs, dropLabels, 1<<20, nil)
}

// sendThrough makes one request of samples such as "name a=1 b=2", at some second. One that ends in "!" is a stale marker.
func sendThrough(t *testing.T, r *Relabeller, second int64, series ...string) (out *storingSink, dropped Dropped) {
	out = new(storingSink)
	d := New(r.Before(out, &dropped), Source{HA: []HALabelPair{{Replica: "replica", Cluster: "cluster"}}, Version: version.V4, Owner: "team"})
	require.NoError(t, d.Fill(func() error {
		for _, text := range series {
			var sent []labels.Label
			labelsOfWords(text).Range(func(l labels.Label) { sent = append(sent, l) })
			s := Sample{Labels: sent, T: 1000 * second}
			if strings.HasSuffix(text, "!") {
				s.F = math.Float64frombits(value.StaleNaN)
			}
			require.NoError(t, d.Add(&s))
		}
		return nil
	}))
	return out, dropped
}

func labelsOfWords(text string) labels.Labels {
	return labels.FromStrings(strings.FieldsFunc("__name__="+text, func(c rune) bool { return c == ' ' || c == '=' || c == '!' })...)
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

func TestRelabellingMergesNoSeriesThatAreSentAtOnce(t *testing.T) {
	type request struct {
		second int64
		series string // with commas between them
		stored int
	}
	for name, story := range map[string][]request{
		"in one request":        {{0, "a pod=1,a pod=2", 1}, {15, "a pod=1,a pod=2", 0}},
		"in several":            {{0, "a pod=1", 1}, {1, "a pod=2", 0}, {15, "a pod=1", 0}, {290, "a pod=1", 0}, {305, "a pod=1", 1}},
		"beside an unchanged":   {{0, "a,a pod=1", 1}, {15, "a pod=1", 1}, {16, "a", 1}, {30, "a pod=1", 0}, {31, "a", 1}},
		"after an unchanged":    {{0, "a pod=1!", 1}, {15, "a", 1}, {30, "a!", 1}, {31, "a pod=1", 1}},
		"after a silence":       {{0, "a pod=1", 1}, {301, "a pod=2", 1}, {0, "a pod=1", 1}, {316, "a pod=2", 1}},
		"after a marker":        {{0, "a pod=1", 1}, {15, "a pod=1!", 1}, {16, "a pod=2", 1}, {15, "a pod=1!", 1}, {31, "a pod=2", 1}},
		"before a late marker":  {{0, "a pod=1", 1}, {16, "a pod=2", 0}, {15, "a pod=1!", 1}, {31, "a pod=2", 1}},
		"once a rival has gone": {{0, "a pod=1", 1}, {1, "a pod=2", 0}, {16, "a pod=2!", 0}, {30, "a pod=1", 1}},
		"different series":      {{0, "a pod=1,b pod=1,a pod=1 n=1", 3}, {15, "a pod=1", 1}},
	} {
		r := relabellerOf(t, "", "pod")
		for i, step := range story {
			series := strings.Split(step.series, ",")
			got, _ := sendThrough(t, r, step.second, series...)
			require.Len(t, got.stored, step.stored, "%s: request %d", name, i)
			require.Len(t, got.refused, len(series)-step.stored, "%s: request %d", name, i)
			r = NewRelabeller("team", nil, r.dropLabels, 1<<20, r) // as after a change of the file
		}
	}
}

func TestAChangedSeriesSaysWhatItWasSentAs(t *testing.T) {
	got, _ := sendThrough(t, relabellerOf(t, "", "pod"), 0, "a pod=1", "a", "a pod=2", "a pod=1")
	first, second := got.sentAs[0], got.sentAs[2]
	require.Equal(t, []uint64{first, 0, second, first}, got.sentAs)
	require.NotContains(t, []uint64{0, second}, first)
	require.NotZero(t, second)
}

func TestRulesSeeTheTenantsName(t *testing.T) {
	r := relabellerOf(t, `
- {source_labels: [owner], target_label: __meta_tenant_id, action: keepequal}
- {source_labels: [__name__, __meta_tenant_id], regex: b;(.+), target_label: tenant}`)
	got, dropped := sendThrough(t, r, 1, "a owner=team", "b owner=team", "c owner=other")
	want, _ := sendThrough(t, nil, 1, "a owner=team", "b owner=team tenant=team")
	require.Equal(t, want.stored, got.stored)
	require.Zero(t, got.sentAs[0])
	require.Equal(t, Dropped{Floats: 1}, dropped)
}

func TestASeriesMetadataFollowsItsNewName(t *testing.T) {
	out := new(storingSink)
	sink := relabellerOf(t, "[{source_labels: [__name__], regex: old(.*), target_label: __name__, replacement: new$1}]").Before(out, new(Dropped))
	d := New(sink, Source{Version: version.Newest})
	for _, name := range []string{"old", "old_bucket", "kept"} {
		require.NoError(t, d.Add(&Sample{Labels: []labels.Label{{Name: "__name__", Value: name}}, Metadata: metadata.Entry{Name: strings.TrimSuffix(name, "_bucket"), Type: "histogram"}}))
	}
	require.Equal(t, []string{"new", "new", "kept"}, out.described)
}

func TestAtVersion5ClaimsOnlyKeepOutWhatTheyDidBefore(t *testing.T) {
	r := relabellerOf(t, "", "pod")
	sendThrough(t, r, 0, "a pod=1", "a", "b pod=1")
	stored := func(second int64, name, pod string) bool {
		out := new(storingSink)
		d := New(r.Before(out, new(Dropped)), Source{Version: version.V5, Owner: "team"})
		require.NoError(t, d.Add(&Sample{Labels: []labels.Label{{Name: "__name__", Value: name}, {Name: "pod", Value: pod}}, T: 1000 * second}))
		return len(out.stored) == 1
	}
	require.False(t, stored(15, "a", "1"))
	require.True(t, stored(15, "b", "2"))
	require.True(t, stored(901, "a", "1"))
}

func TestClaimsStayWithinTheirMemory(t *testing.T) {
	var c claims
	c.resize(100 * claimBytes)
	for i := range uint64(1000) {
		require.True(t, c.admit(i+1, i, 0, false))
		require.True(t, c.admit(0, 0, 0, false))
	}
	require.LessOrEqual(t, len(c.newer)+len(c.older), 100)
	require.False(t, c.admit(0, 1, 0, false), "one that is in use stays")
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
