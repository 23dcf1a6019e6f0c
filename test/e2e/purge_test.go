package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/faults"
	"github.com/fanoutdb/fanout/test/harness"
)

const leak = "leaked_hunter2"

// A leaky cluster has two stores in one of its zones.
type leaky struct {
	archived
	planted time.Time
}

func startLeaky(t *testing.T) *leaky {
	l := &leaky{archived: archived{t: t}, planted: time.Now().Truncate(time.Second)}
	l.upIn(t.TempDir(), "--stores", "4")
	return l
}

func (l *leaky) upIn(dir string, flags ...string) {
	l.Cluster = harness.UpWith(l.t, "fanout-quick", dir, append(flags, "--web.enable-admin-api", "--enable-rules-api")...)
}

// plant brings the label in by every way, in thousands of series and beside as many others.
func (l *leaky) plant() {
	now := l.planted
	l.Write(slices.Concat(flood(now, 4000, "kept", "m"), flood(now, 4000, leak, "m"))...).OK()
	l.Write(harness.Sample(now.Add(-4*time.Minute), 1, "late", "job", leak)).OK()
	l.Via("query-1").Write(traced(harness.Sample(now, 1, "traced", "job", leak), leak)).OK()
	l.Backfill(logins(now.Truncate(5*time.Minute), leak)...).OK()
	for i, sender := range []string{"elected", "standby"} { // Each has a series that the other lacks.
		at, target := now.Add(time.Duration(i)*time.Millisecond), []string{"cluster", "c", "__replica__", sender, "job", "j", "instance", "i"}
		l.Write(harness.Sample(at, 1, "up", target...), harness.Sample(at, 1, "of_"+sender, append(target, "user", leak)...)).OK()
		l.Write(harness.Sample(at, 1, "up", "cluster", "c", "__replica__", sender, "job", leak, "instance", leak)).OK()
	}
	postGroup(l.Client, "n", `{name: g, interval: 1s, query_offset: 0s, rules: [{record: "r:traced", expr: traced}, {alert: Leak, expr: traced}]}`).OK()
	awaitValue(l.t, l.Client, "count(r:traced) + count(ALERTS)", 2)
	l.Do(http.MethodDelete, "/prometheus/config/v1/rules/n/g", nil).OK()
	awaitValue(l.t, l.Client, "absent(r:traced) + absent(ALERTS)", 2) // The group has then stopped writing.

	l.plantMetadata()
	l.With("Content-Type", "application/json").Do(http.MethodPost, otlpPath, fmt.Appendf(nil, `{"resourceMetrics": [{"resource": {"attributes": [
		{"key": "service.name", "value": {"stringValue": %q}}, {"key": "host", "value": {"stringValue": %[1]q}}]}, "scopeMetrics": [{"metrics": [
		{"name": "m", "description": "kept", "gauge": {"dataPoints": [{"timeUnixNano": "%d", "asInt": 1}]}}]}]}]}`, leak, now.UnixNano())).OK()
}

func (l *leaky) plantMetadata() {
	body, err := (&writev2.Request{Symbols: []string{"", "__name__", leak + "_total", "job", leak}, Timeseries: []writev2.TimeSeries{{
		LabelsRefs: []uint32{1, 2, 3, 4}, Samples: []writev2.Sample{{Timestamp: l.planted.UnixMilli()}},
		Metadata: writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_COUNTER, HelpRef: 4},
	}}}).Marshal()
	require.NoError(l.t, err)
	l.Via("query-1").With("Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request").Do(http.MethodPost, "/api/v1/write", snappy.Encode(nil, body)).OK()
}

// ask has caches and the ledger of costs take the label in, from answers and from the text of a query.
func (l *leaky) ask() {
	end := l.planted.Truncate(5 * time.Minute)
	harness.Eventually(l.t, func() error {
		for _, name := range []string{"query-0", "query-1"} {
			if err := l.Via(name).QueryRange(`sum by (user) (logins{user="`+leak+`"})`, end.Add(-48*time.Hour), end, 5*time.Minute).Err(); err != nil {
				return err
			}
			if faults.FilesWith(filepath.Join(l.Node(name).Data, "cache"), leak) == nil {
				return fmt.Errorf("%s has yet to save the label", name)
			}
		}
		return nil
	})
}

// move has the two stores of one zone exchange their shards.
func (l *leaky) move() {
	path := filepath.Join(l.Dir, launch.TopologyFile)
	last, err := topology.Load(path)
	require.NoError(l.t, err)
	next, exchange := *last, strings.NewReplacer("store-0", "store-3", "store-3", "store-0")
	next.Version, next.Shards = last.Version+1, nil
	for _, stores := range last.Shards {
		next.Shards = append(next.Shards, strings.Fields(exchange.Replace(strings.Join(stores, " "))))
	}
	next.Record(last)
	require.NoError(l.t, next.Save(path))
	awaitPlacement(l.t, l.Cluster, &next)
}

func (l *leaky) failToBackUp() {
	to := l.t.TempDir()
	require.NoError(l.t, os.Mkdir(filepath.Join(to, "shards"), 0o755))
	require.NoError(l.t, os.WriteFile(filepath.Join(to, "shards", "0"), []byte("in the way"), 0o644))
	_, err := harness.Run(l.t, fanout("backup", "--url", l.URL, "--to", to)...)
	require.Error(l.t, err)
}

func (l *leaky) restore() {
	backups, dir := l.t.TempDir(), l.t.TempDir()
	l.backUp(backups)
	l.Stop()
	harness.MustRun(l.t, fanout("restore", "--from", backups, "--dir", dir)...)
	l.upIn(dir)
}

func (l *leaky) delete() {
	harness.Eventually(l.t, func() error { // A store may still be leaving a shard.
		return l.Post(deletePath, "match[]", `{job=~"leaked.+"}`, "match[]", `{user="`+leak+`"}`).Err()
	})
}

// requirePurged searches every file, and then asks every endpoint.
func (l *leaky) requirePurged() {
	l.Post(cleanPath).OK()
	requireInNoFile := func() {
		for _, n := range l.Nodes {
			require.Empty(l.t, faults.FilesWith(n.Data, leak))
		}
	}
	requireInNoFile()
	var routes []api.Route
	l.Get("/api/v1/status/routes").Data(&routes)
	for _, n := range l.Nodes {
		require.NotContains(l.t, l.Via(n.Name).Get("/metrics").OK().Body, leak)
		for _, route := range routes {
			if n.Role == topology.Query && route.Needs == "--readers" {
				reply := askRoute(l.t, l.Via(n.Name), route.Methods[0], route.Path, l.planted)
				require.Less(l.t, reply.Code, 500, route.Path)
				require.False(l.t, strings.Contains(reply.Body, leak), "%s on %s", route.Path, n.Name)
			}
		}
	}
	requireInNoFile()
}

func TestAPurgeLeavesTheLabelNowhereAfterAnyTwoOperations(t *testing.T) {
	t.Parallel()
	operations := map[string]func(*leaky){
		"split": func(l *leaky) {
			layout, err := topology.Load(filepath.Join(l.Dir, launch.TopologyFile))
			require.NoError(l.t, err)
			l.splitTo(len(layout.Shards) + 3)
		},
		"move":          (*leaky).move,
		"backup":        func(l *leaky) { l.backUp(l.t.TempDir()) },
		"failed backup": (*leaky).failToBackUp,
		"restore":       (*leaky).restore,
		"restart":       func(l *leaky) { l.Stop(); l.upIn(l.Dir) },
	}
	for first := range operations {
		for second := range operations {
			t.Run(first+", "+second, func(t *testing.T) {
				t.Parallel()
				l := startLeaky(t)
				l.plant()
				operations[first](l)
				operations[second](l)
				l.ask()
				l.delete()
				l.requirePurged()
				require.EqualValues(t, 4000, l.Query("count(m)", l.planted).Vector()[0].Value)
			})
		}
	}
}

func TestAPurgeWaitsForAQueryNodeUnlessThatHasStopped(t *testing.T) {
	t.Parallel()
	l := startLeaky(t)
	l.plant()
	l.ask()
	const kept = `{"type":"gauge","help":"kept","unit":""}`
	awaitMetadata(t, l.Via("query-1"), "m", kept)
	harness.Eventually(t, func() error {
		if !strings.Contains(l.Get("/api/v1/metadata").Body, leak) {
			return errors.New("the metadata has yet to spread")
		}
		return nil
	})
	l.Signal(syscall.SIGSTOP, "query-1")
	l.delete()
	requireRefusal(t, l.Post(cleanPath+"?timeout=15s"), http.StatusServiceUnavailable, "the purge goes on")
	kill(t, l.Cluster, "query-1")
	l.Post(cleanPath).OK()
	l.Restart("query-1")
	l.requirePurged()
	awaitMetadata(t, l.Via("query-1"), "m", kept)
}

// To a node that a deletion did not reach, it is as if the query had come after that.
func TestAPurgeTakesTheTextOfQueriesThatTheDeletionHasMissed(t *testing.T) {
	t.Parallel()
	l := startLeaky(t)
	l.Write(harness.Sample(l.planted, 1, "m", "job", leak)).OK()
	l.delete()
	away := l.Via("query-1")
	away.Strong().Query(`m{job="`+leak+`"}`, l.planted).OK()
	harness.Eventually(t, func() error {
		if !strings.Contains(away.Get("/api/v1/status/costs").Body, leak) {
			return errors.New("the query has yet to be noted")
		}
		return nil
	})
	l.Post(cleanPath).OK()
	require.NotContains(t, away.Get("/api/v1/status/costs").OK().Body, leak)
}

func TestExemplarsOfABroadQueryOutlastADeletion(t *testing.T) {
	t.Parallel()
	c, now := small(t, "--web.enable-admin-api", "--max-query-transfer", "20KB"), time.Now()
	c.Write(slices.Concat(flood(now, 9000, "kept", "m"), []prompb.TimeSeries{
		traced(harness.Sample(now, 1, "m", "job", "traced"), "kept"), traced(harness.Sample(now, 1, "m", "job", leak), leak),
	})...).OK()
	before := exemplarsOf(c.Client, `m{job!="`+leak+`"}`)
	deleteSeries(t, c.Client, "match[]", `{job="`+leak+`"}`)
	require.Equal(t, http.StatusUnprocessableEntity, c.Get("/api/v1/series", "match[]", "m").Code)
	require.Equal(t, before, exemplarsOf(c.Client, "m"))
}

func TestAPurgeTakesWhatRulesHaveMadeOfALabel(t *testing.T) {
	t.Parallel()
	l, alertmanager := &leaky{archived: archived{t: t}, planted: time.Now()}, newReceiver(t)
	l.upIn(t.TempDir(), "--stores", "3", "--alertmanager-url", alertmanager.URL)
	l.Write(harness.Sample(l.planted.Add(-time.Minute), 1, "m", "job", leak)).OK()
	postGroup(l.Client, "n", `{name: g, interval: 1s, query_offset: 0s, rules: [{record: "r:m", expr: m}, {alert: Leak, expr: m}]}`).OK()
	alertmanager.awaitFiring(t, "Leak", l.planted)
	awaitValue(t, l.Client, "count(r:m) + count(ALERTS)", 2)
	deleteSeries(t, l.Client, "match[]", "m")
	awaitValue(t, l.Client, "absent(r:m) + absent(ALERTS)", 2)
	harness.Eventually(t, func() error { // The evaluation that wrote those markers may still be running.
		if strings.Contains(l.Get("/api/v1/alerts").Body+l.Via("query-1").Get("/api/v1/alerts").Body, leak) {
			return errors.New("the alert still fires")
		}
		return nil
	})
	l.delete()
	l.planted = time.Now()
	l.requirePurged()
}

func TestAPurgeTakesTheLabelsOfAnHATarget(t *testing.T) {
	t.Parallel()
	l := startLeaky(t)
	l.Write(harness.Sample(l.planted, 1, "up", "cluster", "c", "__replica__", "a", "job", leak, "instance", "i")).OK()
	l.delete()
	l.requirePurged()
}

func TestAPurgeTakesTheLabelsOfARefusedSeries(t *testing.T) {
	t.Parallel()
	l := startLeaky(t)
	require.Equal(t, http.StatusBadRequest, l.Write(harness.Sample(l.planted.Add(-4*time.Hour), 1, "m", "job", leak)).Code)
	require.NotEmpty(t, faults.FilesWith(l.Node("store-1").Data, leak))
	l.delete()
	l.Post(cleanPath).OK()
	for _, n := range l.Nodes {
		require.Empty(t, faults.FilesWith(n.Data, leak))
	}
}

func TestDeletedMetadataStaysAwayWhenItsNodeIsKilled(t *testing.T) {
	t.Parallel()
	l := startLeaky(t)
	l.plantMetadata()
	harness.Eventually(t, func() error {
		if faults.FilesWith(l.Node("query-0").Data, leak) == nil {
			return errors.New("query-0 has yet to save the metadata")
		}
		return nil
	})
	deleteSeries(t, l.Via("query-0"), "match[]", `{job=~"leaked.+"}`)
	l.Signal(syscall.SIGKILL, "query-0")
	require.NotContains(t, l.Via("query-1").Get("/api/v1/metadata").OK().Body, leak)
	saved, err := os.ReadFile(filepath.Join(l.Node("query-0").Data, "metadata.json"))
	require.NoError(t, err)
	require.NotContains(t, string(saved), leak)
}
