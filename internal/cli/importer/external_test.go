package importer

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/storage/remote"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

// Some series have a label of their own with the name of an external one, so the source lists it, and the import divides by it.
func TestWhatTheClusterHasIsFoundInAPartOfAnExternalLabel(t *testing.T) {
	serve := func(external labels.Labels, clusters ...string) *remoteread.Server {
		var series []storage.Series
		for _, name := range clusters {
			series = append(series, storage.NewListSeries(labels.FromStrings("__name__", "x", "cluster", name).WithoutEmpty(), chunks.GenerateSamples(0, 1000)))
		}
		dir := t.TempDir()
		_, err := tsdb.CreateBlock(series, dir, 0, quiet)
		require.NoError(t, err)
		db, err := tsdb.Open(dir, nil, nil, tsdb.DefaultOptions(), nil)
		require.NoError(t, err)
		t.Cleanup(func() { db.Close() })
		mux := http.NewServeMux()
		settings := func() config.Config {
			return config.Config{GlobalConfig: config.GlobalConfig{ExternalLabels: external}}
		}
		mux.Handle("/api/v1/read", remote.NewReadHandler(quiet, nil, db, settings, 0, 10, 1<<20))
		mux.HandleFunc("/api/v1/labels", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"data": ["cluster"]}`) })
		mux.HandleFunc("/api/v1/label/cluster/values", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"data": ["a", "b"]}`) })
		node := httptest.NewServer(mux)
		t.Cleanup(node.Close)
		u, _ := url.Parse(node.URL)
		return remoteread.New(client.Client{URL: u, HTTP: node.Client()})
	}
	from := serve(labels.FromStrings("cluster", "eu"), "", "a", "b")
	all, err := from.Read(t.Context(), nil, 0, day)
	require.NoError(t, err)
	from.MaxBytes = 0
	for _, s := range all[:2] { // so that two series fit in a reply, and three do not
		for _, c := range s.(remoteread.Chunked).Chunks {
			from.MaxBytes += c.Size()
		}
	}
	from.MaxBytes += from.MaxBytes / 3

	send := func(context.Context, []byte) error {
		return &client.StatusError{Code: http.StatusForbidden, Message: "it has all"}
	}
	cfg := Config{Cluster: Cluster{Stored: serve(labels.EmptyLabels(), "eu", "a", "b"), Send: send}, Until: day, State: filepath.Join(t.TempDir(), "state"), Progress: func(float64) {}, Logger: quiet}
	tally, err := RunFrom(t.Context(), cfg, from)
	require.NoError(t, err)
	require.Equal(t, Tally{Duplicates: 3000}, tally)
	require.True(t, from.IsUnfit("cluster"))
}
