package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/backup"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/storage/place"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/test/harness"
)

func (a archived) splitTo(shards int) {
	path := filepath.Join(a.Dir, launch.TopologyFile)
	layout, err := topology.Load(path)
	require.NoError(a.t, err)
	layout, err = layout.SplitTo(shards)
	require.NoError(a.t, err)
	require.NoError(a.t, layout.Save(path))
	require.Eventually(a.t, func() bool {
		var status api.ClusterStatus
		a.Get("/api/v1/status/cluster").Data(&status)
		return len(status.Health().Whole) == shards
	}, harness.Patience, 50*time.Millisecond)
}

func saveCatalogue(t *testing.T, to string, c *backup.Catalogue) {
	text, err := json.Marshal(c)
	require.NoError(t, err)
	file := fmt.Appendf(nil, `{"Catalogue":%s,"SHA256":"%x"}`, text, sha256.Sum256(text))
	require.NoError(t, os.WriteFile(filepath.Join(to, "backups", c.Name()+".json"), file, 0o600))
}

func TestHoursThatOnlyARestoredShardHasAreHiddenUntilAccepted(t *testing.T) {
	t.Parallel()
	c, to := smallShifted(t), t.TempDir()
	h := backfillHistory(t, c)
	backUp := func() *backup.Catalogue {
		taken, err := backup.Load(t.Context(), place.Folder(to), archived{Cluster: c, t: t}.backUp(to))
		require.NoError(t, err)
		return taken
	}
	early := backUp()
	changeSettings(t, c.Client, "--retention", "3h")
	leap(t, c, 23*time.Hour)
	leap(t, c, 25*time.Hour)
	changeSettings(t, c.Client, "--retention", "30d")
	mixed := backUp()
	mixed.Shards[1] = early.Shards[1]
	saveCatalogue(t, to, mixed)
	kill(t, c, c.Shards[0]...)
	for _, name := range c.Shards[0] {
		require.NoError(t, os.RemoveAll(c.Node(name).Data))
		harness.MustRun(t, fanout("restore", "--from", to, "--dir", c.Node(name).Data, "--name", name, "--topology", filepath.Join(c.Dir, launch.TopologyFile))...)
	}
	c.Restart(c.Shards[0]...)
	harness.Eventually(t, func() error { return settled(c) })

	const warning = "not from shard 1,"
	requireSeries := func(want int) {
		t.Helper()
		h.requireCount(c.Client, 39*want)
		var series []map[string]string
		listed := c.Get("/api/v1/series", "match[]", "past")
		listed.Data(&series)
		require.Len(t, series, want)
		request, err := (&prompb.ReadRequest{Queries: []*prompb.Query{{EndTimestampMs: h.end.UnixMilli(), Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "past"}}}}}).Marshal()
		require.NoError(t, err)
		read, err := snappy.Decode(nil, []byte(c.Do("POST", "/api/v1/read", snappy.Encode(nil, request)).OK().Body))
		require.NoError(t, err)
		require.Equal(t, want, bytes.Count(read, []byte("past")))
		status, _ := harness.Run(t, fanout("status", "--url", c.URL)...)
		for _, text := range []string{listed.Body, c.Query("past", h.end).Body, status} {
			require.Equal(t, want == 0, strings.Contains(text, warning), text)
		}
	}
	requireSeries(0)
	for _, command := range [][]string{{"export", "--to", t.TempDir()}, {"import", "--from", c.URL, "--state", filepath.Join(t.TempDir(), "state")}} {
		output, err := harness.Run(t, fanout(append(command, "--url", c.URL)...)...)
		require.Error(t, err, output)
		require.Contains(t, output, warning)
	}
	require.NotContains(t, c.Query("present", time.Now().Add(25*time.Hour)).OK().Body, warning)
	changeSettings(t, c.Client, "--accept-partial-history")
	onTheShard := 0
	for i := range 30 {
		if topology.ShardOf(labels.FromStrings("__name__", "past", "n", strconv.Itoa(i)), len(c.Shards)) == 1 {
			onTheShard++
		}
	}
	requireSeries(onTheShard)
	changeSettings(t, c.Client, "--no-accept-partial-history")
	requireSeries(0)
}

// The command of release 0.1.0 writes such a catalogue.
func TestACatalogueThatLacksItsSplitsRestores(t *testing.T) {
	t.Parallel()
	a, to := newArchived(t), t.TempDir()
	a.splitTo(5)
	c, err := backup.Load(t.Context(), place.Folder(to), a.backUp(to))
	require.NoError(t, err)
	require.Len(t, c.Splits, 2)
	c.Splits, c.Format, c.Prerelease = nil, 2, 0
	saveCatalogue(t, to, c)
	require.Equal(t, a.history(a.Client), a.history(restored(t, to).Client))
}

func TestABackupOfOneShardRestores(t *testing.T) {
	t.Parallel()
	layout, err := topology.New(3, 1)
	require.NoError(t, err)
	layout.Shards = layout.Shards[:1]
	layout.Record(nil)
	dir, to := t.TempDir(), t.TempDir()
	folder, err := launch.CreateAs(dir, layout, store.Init)
	require.NoError(t, err)
	require.NoError(t, folder.Close())
	a := archived{harness.UpIn(t, dir), t, time.Now().Add(-48 * time.Hour)}
	a.add("first", 100)
	a.backUp(to)
	require.Equal(t, a.history(a.Client), a.history(restored(t, to).Client))
}
