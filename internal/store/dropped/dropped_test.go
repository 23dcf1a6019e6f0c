package dropped

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

func keyOf(pairs ...string) []byte { return samples.AppendKey(nil, labels.FromStrings(pairs...)) }

func seriesIn(t *testing.T, dir string) (all []prompb.TimeSeries) {
	paths, err := filepath.Glob(filepath.Join(dir, "*.snappy"))
	require.NoError(t, err)
	for _, path := range paths {
		compressed, err := os.ReadFile(path)
		require.NoError(t, err)
		body, err := snappy.Decode(nil, compressed)
		require.NoError(t, err)
		require.Less(t, len(body), 2*batchBytes)
		var request prompb.WriteRequest
		require.NoError(t, request.Unmarshal(body))
		all = append(all, request.Timeseries...)
	}
	return all
}

func TestFilesHaveWhatEachTenantHadSent(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "dropped")
	source := pairs.SourceOf("", []labels.Label{{Name: "cluster", Value: "eu"}}, []labels.Label{{Name: "__replica__", Value: "b"}})
	standIn := source
	standIn.StandIn = true
	h := prompb.Histogram{Count: &prompb.Histogram_CountInt{CountInt: 2}, ZeroCount: &prompb.Histogram_ZeroCountInt{ZeroCountInt: 2}, Timestamp: 5}
	encoded, err := h.Marshal()
	require.NoError(t, err)

	w := NewWriter(dir, "x")
	require.NoError(t, w.Add(keyOf("cluster", "eu", pairs.StoredLabel, source.Value()), &write.Record{T: 5, F: 1}))
	require.NoError(t, w.Add(keyOf("cluster", "eu", pairs.StoredLabel, standIn.Value()), &write.Record{T: 5}))
	require.NoError(t, w.Add(keyOf(model.MetricNameLabel, samples.RuleState), &write.Record{T: 5}))
	require.NoError(t, w.Add(keyOf("job", "j", tenant.StoredLabel, "team"), &write.Record{T: 5, Histogram: encoded}))
	require.NoError(t, w.Flush())
	require.Equal(t, []prompb.TimeSeries{{
		Labels: []prompb.Label{{Name: "__replica__", Value: "b"}, {Name: "cluster", Value: "eu"}}, Samples: []prompb.Sample{{Timestamp: 5, Value: 1}},
	}}, seriesIn(t, dir))
	teams := []prompb.TimeSeries{{Labels: []prompb.Label{{Name: "job", Value: "j"}}, Histograms: []prompb.Histogram{h}}}
	require.Equal(t, teams, seriesIn(t, filepath.Join(dir, "team")))

	purge := func(name string) {
		of, err := tenant.Parse(name, "heir")
		require.NoError(t, err)
		require.NoError(t, Purge(dir, of))
	}
	purge("heir")
	require.Empty(t, seriesIn(t, dir))
	require.Equal(t, teams, seriesIn(t, filepath.Join(dir, "team")))
	purge("team")
	require.NoDirExists(t, filepath.Join(dir, "team"))
}

func TestManySamplesGoIntoSeveralFiles(t *testing.T) {
	const many = 100_000
	dir := t.TempDir()
	w := NewWriter(dir, "x")
	for i := range many {
		require.NoError(t, w.Add(keyOf("i", strconv.Itoa(i)), &write.Record{T: 1}))
	}
	require.NoError(t, w.Flush())
	require.Len(t, seriesIn(t, dir), many)
}

func TestNoSampleMakesNoFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "dropped")
	require.NoError(t, NewWriter(dir, "x").Flush())
	require.NoError(t, Purge(dir, tenant.Scope{}))
	require.NoDirExists(t, dir)
}
