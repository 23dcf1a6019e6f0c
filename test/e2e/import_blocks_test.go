package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// origin is where the imported history starts: ten minutes before a midnight, where an import cuts time.
var origin = time.Now().Truncate(24 * time.Hour).Add(-48*time.Hour - 10*time.Minute)

// counter is scraped every 15 s, between two seconds of history.
func counter(from, to int, rate float64, name string, pairs ...string) storage.Series {
	s := promql.Series{Metric: labels.FromStrings(append(pairs, "__name__", name)...)}
	for second := from; second < to; second += 15 {
		s.Floats = append(s.Floats, promql.FPoint{T: origin.UnixMilli() + int64(second)*1000, F: rate * float64(1e6+second)})
	}
	return promql.NewStorageSeries(s)
}

// A block is the folder of one.
type block string

// uploaded makes a block as Thanos, Cortex or Mimir would, with external labels.
func uploaded(t *testing.T, dir string, external map[string]string, series ...storage.Series) block {
	path, err := tsdb.CreateBlock(series, dir, 0, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return block(path).with(t, "thanos", "labels", external).with(t, "thanos", "source", "receive")
}

// with sets a field of the block's meta.json.
func (b block) with(t *testing.T, section, field string, value any) block {
	path := filepath.Join(string(b), "meta.json")
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	meta := map[string]any{section: map[string]any{}}
	require.NoError(t, json.Unmarshal(text, &meta))
	meta[section].(map[string]any)[field] = value
	text, err = json.Marshal(meta)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, text, 0o644))
	return b
}

func (b block) id() string { return filepath.Base(string(b)) }

func touch(t *testing.T, path string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte("{}"), 0o644))
}

// importInto returns a command with a state of its own.
func importInto(t *testing.T, c *harness.Cluster, args ...string) []string {
	skipAmid(t, "retired", "an import waits until the shards have moved")
	return append(fanout("import", "--url", c.URL, "--state", filepath.Join(t.TempDir(), "state")), args...)
}

// answer is valuesAt for a subtest, which needs a client of its own.
func answer(t *testing.T, c *harness.Cluster, query string, second int) map[string]float64 {
	return valuesAt(harness.NewClient(t, c.URL), query, second)
}

// valuesAt gives a query's values by their labels, at a second of history.
func valuesAt(c harness.Client, query string, second int) map[string]float64 {
	values := map[string]float64{}
	for _, s := range c.Query(query, origin.Add(time.Duration(second)*time.Second)).Vector() {
		values[s.Metric.String()] = math.Round(float64(s.Value)*1e6) / 1e6
	}
	return values
}

// thanosBucket has 20 minutes of two clusters, each an HA pair. East's first replica was down for five of them.
func thanosBucket(t *testing.T, dir string) {
	east := func(replica string) map[string]string {
		return map[string]string{"cluster": "east", "replica": replica}
	}
	west := func(replica string) map[string]string {
		return map[string]string{"cluster": "west", "prometheus_replica": replica}
	}
	uploaded(t, dir, east("a"), counter(0, 450, 1, "x"), counter(0, 450, 1, "own", "cluster", "logs"))
	uploaded(t, dir, east("a"), counter(750, 1200, 1, "x"))
	uploaded(t, dir, east("b"), counter(7, 1200, 1, "x"))
	uploaded(t, dir, west("p-1"), counter(11, 1200, 2, "x"))
	early := uploaded(t, dir, west("p-0"), counter(3, 600, 2, "x"), counter(3, 600, 1, "unwanted", "why", "deleted by the compactor"))
	late := uploaded(t, dir, west("p-0"), counter(603, 1200, 2, "x"))
	uploaded(t, dir, west("p-0"), counter(3, 1200, 2, "x"), counter(3, 450, 2, "own", "cluster", "logs")).with(t, "compaction", "sources", []string{early.id(), late.id()})

	uploaded(t, dir, east("b"), counter(7, 1200, 1, "unwanted", "why", "downsampled")).with(t, "thanos", "downsample", map[string]int{"resolution": 300_000})
	uploaded(t, dir, east("b"), counter(-9000, -8000, 1, "unwanted", "why", "only downsampled")).with(t, "thanos", "downsample", map[string]int{"resolution": 300_000})
	touch(t, string(uploaded(t, dir, east("b"), counter(0, 600, 1, "unwanted", "why", "marked")))+"/deletion-mark.json")
	require.NoError(t, os.Remove(string(uploaded(t, dir, east("b"), counter(0, 600, 1, "unwanted", "why", "uploading")))+"/meta.json"))
	touch(t, dir+"/debug/metas/"+early.id()+".json")
}

func requireThanosAnswers(t *testing.T, c *harness.Cluster, output string) {
	require.Contains(t, output, "only in downsampled blocks")
	require.Contains(t, output, "has no meta.json")
	for _, second := range []int{400, 610, 760, 1190} {
		require.Equal(t, map[string]float64{`{cluster="east"}`: 1, `{cluster="west"}`: 2}, answer(t, c, "rate(x[2m])", second), second)
	}
	// Each of east's two handovers costs half a scrape.
	require.Equal(t, map[string]float64{`{cluster="east"}`: 79, `{cluster="west"}`: 80}, answer(t, c, "count_over_time(x[1h])", 1200))
	require.Equal(t, map[string]float64{`{cluster="east", exported_cluster="logs"}`: 1, `{cluster="west", exported_cluster="logs"}`: 2}, answer(t, c, "rate(own[2m])", 400))
	require.Empty(t, answer(t, c, "count_over_time(unwanted[1d])", 1200))
}

func TestImportOfThanosBlocks(t *testing.T) {
	t.Parallel()
	c, dir := small(t), t.TempDir()
	thanosBucket(t, dir)
	requireThanosAnswers(t, c, harness.MustRun(t, importInto(t, c, dir)...))
	require.Contains(t, harness.MustRun(t, importInto(t, c, dir)...), "sent 0 samples")

	t.Run("a replica's history joins the live series of another", func(t *testing.T) {
		c.Backfill(harness.Series(origin.Add(5*time.Minute), 15*time.Second, 60, func(i int) float64 { return 1e6 + 300 + 15*float64(i) }, "live", "cluster", "eu")).OK()
		dir := t.TempDir()
		uploaded(t, dir, nil, counter(7, 900, 1, "live")).with(t, "thanos", "source", "")
		harness.MustRun(t, importInto(t, c, "--label", "cluster=eu,__replica__=b", dir)...)
		require.Equal(t, map[string]float64{`{cluster="eu"}`: 79}, answer(t, c, "count_over_time(live[1h])", 1200))
	})
	t.Run("an operator's replicas are imported in turn", func(t *testing.T) {
		for i := range 2 {
			dir := t.TempDir()
			uploaded(t, dir, nil, counter(7*i, 1200, 1, "operated")).with(t, "thanos", "source", "")
			harness.MustRun(t, importInto(t, c, "--label", fmt.Sprint("prometheus=monitoring/k8s,prometheus_replica=k8s-", i), dir)...)
		}
		require.Equal(t, map[string]float64{`{prometheus="monitoring/k8s"}`: 80}, answer(t, c, "count_over_time(operated[1h])", 1200))
	})
	t.Run("receivers copy the series of both senders", func(t *testing.T) {
		dir := t.TempDir()
		for receiver, end := range []int{300, 1200} {
			var series []storage.Series
			for i, sender := range []string{"a", "b"} {
				series = append(series, counter(7*i, end, 1, "received", "cluster", "eu", "__replica__", sender), counter(7*i, end, 1, "received", "Z", "z", "cluster", "eu", "__replica__", sender),
					counter(7*i, end, 1, "received", "replica", sender), counter(7*i, end, 1, "received", "pod", sender), counter(7*i, end, 1, "received", "a", "a", "pod", sender))
			}
			uploaded(t, dir, map[string]string{"receive_replica": fmt.Sprint(receiver)}, series...)
		}
		harness.MustRun(t, importInto(t, c, "--replica-label", "pod", dir)...)
		require.Equal(t, map[string]float64{`{cluster="eu"}`: 80, `{Z="z", cluster="eu"}`: 80, `{replica="a"}`: 80, `{replica="b"}`: 80, `{}`: 80, `{a="a"}`: 80},
			answer(t, c, "count_over_time(received[1h])", 1200))
	})
}

func TestImportFromABucket(t *testing.T) {
	t.Parallel()
	root, params := startBucket(t)
	c := small(t)
	thanosBucket(t, filepath.Join(root, "thanos"))
	requireThanosAnswers(t, c, harness.MustRun(t, withKey("secret", importInto(t, c, "s3://metrics/thanos"+params))...))
}

func TestImportOfMimirsBlocks(t *testing.T) {
	t.Parallel()
	c, dir := small(t), t.TempDir()
	a, b := filepath.Join(dir, "team-a"), filepath.Join(dir, "team-b")
	var sources []string
	for _, seconds := range [][2]int{{0, 900}, {300, 1200}, {0, 600}} { // Each ingester has missed some.
		sources = append(sources, uploaded(t, a, nil, counter(seconds[0], seconds[1], 1, "x", "i", "1"), counter(seconds[0], seconds[1], 1, "x", "i", "2")).id())
	}
	// The compactor has uploaded only one of two shards.
	uploaded(t, a, map[string]string{"__compactor_shard_id__": "1_of_2"}, counter(0, 1200, 1, "x", "i", "1")).with(t, "compaction", "sources", sources)
	touch(t, a+"/markers/"+uploaded(t, a, nil, counter(0, 600, 1, "x", "i", "marked")).id()+"-deletion-mark.json")
	touch(t, a+"/markers/"+sources[1]+"-no-compact-mark.json")
	touch(t, a+"/bucket-index.json.gz")
	for _, i := range []string{"1", "2"} { // Cortex's partitions have the same labels and sources.
		uploaded(t, b, map[string]string{"__org_id__": "team-b"}, counter(5, 1200, 3, "x", "i", i)).with(t, "compaction", "sources", sources).
			with(t, "thanos", "extensions", map[string]any{"partition_info": map[string]int{"partition_count": 2}})
	}
	for tenant, mark := range map[string]string{"left": "left/markers", "gone": "__markers__/gone"} {
		uploaded(t, filepath.Join(dir, tenant), nil, counter(0, 600, 1, "x"))
		touch(t, filepath.Join(dir, mark, "tenant-deletion-mark.json"))
	}
	touch(t, dir+"/__mimir_cluster/mimir_cluster_seed.json")

	cut, old := t.TempDir(), t.TempDir()
	uploaded(t, cut, nil, counter(0, 600, 1, "x"))
	require.NoError(t, os.RemoveAll(string(uploaded(t, cut, nil, counter(900, 1200, 1, "x")))+"/chunks"))
	uploaded(t, old, nil, counter(-4e6, -4e6+60, 1, "x"))
	for _, refused := range [][]string{{"would be mixed", dir}, {"would be mixed", a, b}, {"missing or cut short", cut}, {"raise its retention", old},
		{"every block has its own", "--tenant-label", "team", "--label", "team=c", dir}} {
		output, err := harness.Run(t, importInto(t, c, refused[1:]...)...)
		require.Error(t, err)
		require.Contains(t, output, refused[0])
	}
	require.Empty(t, answer(t, c, "count_over_time(x[1h])", 1200))

	harness.MustRun(t, importInto(t, c, "--tenant-label", "team", dir)...)
	require.Equal(t, map[string]float64{`{team="team-a"}`: 2, `{team="team-b"}`: 6}, answer(t, c, "sum without (i) (rate(x[5m]))", 1100))
	require.Equal(t, map[string]float64{`{team="team-a"}`: 160, `{team="team-b"}`: 160}, answer(t, c, "sum without (i) (count_over_time(x[1h]))", 1200))

	inTurn := slices.Clip(importInto(t, c))
	harness.MustRun(t, append(inTurn, a)...)
	output, err := harness.Run(t, append(inTurn, b)...)
	require.Error(t, err)
	require.Contains(t, output, "would be mixed")
}

func TestImportOfAStoppedPrometheus(t *testing.T) {
	t.Parallel()
	c, dir := small(t), t.TempDir()
	options := tsdb.DefaultOptions()
	options.OutOfOrderTimeWindow = time.Hour.Milliseconds()
	db, err := tsdb.Open(dir, nil, nil, options, nil)
	require.NoError(t, err)
	db.DisableCompactions()
	add := func(name string, from, to int) {
		for minute := from; minute < to; minute++ {
			app := db.Appender(t.Context())
			_, err := app.Append(0, labels.FromStrings("__name__", name), origin.UnixMilli()+int64(minute)*60_000, math.Copysign(0, -1))
			require.NoError(t, errors.Join(err, app.Commit()))
		}
	}
	add("x", 0, 10)
	add("deleted", 0, 10)
	require.NoError(t, db.CompactHead(tsdb.NewRangeHead(db.Head(), db.Head().MinTime(), db.Head().MaxTime())))
	require.NoError(t, db.Delete(t.Context(), 0, math.MaxInt64, labels.MustNewMatcher(labels.MatchEqual, "__name__", "deleted")))
	add("x", 10, 350)
	add("x", 399, 400)
	add("x", 350, 399)
	output, err := harness.Run(t, importInto(t, c, dir)...)
	require.Error(t, err)
	require.Contains(t, output, "a running Prometheus")
	require.NoError(t, db.Close())

	contents := func() map[string]string {
		all := map[string]string{}
		require.NoError(t, filepath.WalkDir(dir, func(path string, _ os.DirEntry, err error) error {
			content, _ := os.ReadFile(path) // A folder has none.
			all[path] = string(content)
			return err
		}))
		return all
	}
	before, command := contents(), importInto(t, c, dir)
	require.Contains(t, harness.MustRun(t, command...), "sent 400 samples")
	require.Equal(t, map[string]float64{"{}": 400}, answer(t, c, `count_over_time({__name__=~".+"}[1d])`, 400*60))
	require.Equal(t, map[string]float64{"{}": math.Inf(-1)}, answer(t, c, "1 / x", 400*60))
	require.Equal(t, before, contents())
	require.Contains(t, harness.MustRun(t, command...), "sent 0 samples")

	segments, err := filepath.Glob(dir + "/wal/0*")
	require.NoError(t, errors.Join(err, os.Truncate(segments[len(segments)-1], 1001)))
	require.Contains(t, harness.MustRun(t, command...), "is damaged, as after a crash")
}
