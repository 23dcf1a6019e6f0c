package e2e

import (
	"cmp"
	"maps"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// startSources starts what docs/moving-in.md imports from, and returns their addresses by those in that page.
// Each has a counter x, with a rate and a label of its own. A Fanout with tenants stands in for a running Mimir.
func startSources(t *testing.T) map[string]string {
	samples := func(rate float64, from string) prompb.TimeSeries {
		return harness.Series(origin, 15*time.Second, 80, func(i int) float64 { return rate * float64(1e6+15*i) }, "x", "from", from)
	}
	addr := harness.FreeAddress(t)
	harness.Start(t, harness.Need(t, "prometheus"), "--config.file", file(t, "global: {external_labels: {cluster: eu0}}"), "--storage.tsdb.path", t.TempDir(),
		"--web.listen-address", addr, "--web.enable-remote-write-receiver")
	prometheus := harness.NewClient(t, "http://"+addr)
	harness.Eventually(t, func() error { return prometheus.Get("/-/ready").Err() })
	prometheus.Write(samples(1, "prometheus")).OK()

	folder := t.TempDir()
	uploaded(t, folder, nil, counter(0, 1200, 2, "x", "from", "folder")).with(t, "thanos", "source", "")

	bucket, params := startBucket(t)
	uploaded(t, filepath.Join(bucket, "thanos"), map[string]string{"cluster": "east", "replica": "a"}, counter(0, 1200, 3, "x", "from", "thanos"))
	for _, prefix := range []string{"blocks", "all"} {
		uploaded(t, filepath.Join(bucket, prefix, "team-a"), nil, counter(0, 1200, 4, "x", "from", prefix))
		uploaded(t, filepath.Join(bucket, prefix, "team-b"), nil, counter(0, 1200, 5, "x", "from", prefix))
	}

	mimir, other := small(t, "--tenants"), small(t)
	of(mimir.Client, "team-a").Backfill(samples(6, "mimir")).OK()
	of(mimir.Client, "team-b").Backfill(samples(7, "mimir")).OK()
	other.Backfill(samples(8, "fanout")).OK()
	return map[string]string{
		"http://prometheus:9090": prometheus.URL, "/var/lib/prometheus": folder, "s3://thanos": "s3://metrics/thanos" + params,
		"s3://mimir/blocks":        "s3://metrics/all" + params,
		"s3://mimir/blocks/team-b": "s3://metrics/blocks/team-b" + params, "s3://mimir/blocks/team-a": "s3://metrics/blocks/team-a" + params,
		"http://mimir/prometheus": mimir.URL + "/prometheus", "http://old-fanout:9090": other.URL,
	}
}

// Each command runs as it is written, but for its addresses, and must add just its source's series.
func TestEveryImportOfMovingInRuns(t *testing.T) {
	skipAmid(t, "retired", "an import waits until the shards have moved")
	t.Parallel()
	want := map[string]map[string]float64{
		"--from http://prometheus:9090":           {`{cluster="eu0", from="prometheus"}`: 1},
		"--label cluster=eu1 /var/lib/prometheus": {`{cluster="eu1", from="folder"}`: 2},
		"s3://thanos":                              {`{cluster="east", from="thanos"}`: 3},
		"s3://mimir/blocks/team-a":                 {`{from="blocks"}`: 4},
		"--tenant team-a s3://mimir/blocks/team-a": {`{from="blocks"}`: 4},
		"--tenant-label team s3://mimir/blocks":    {`{from="all", team="team-a"}`: 4, `{from="all", team="team-b"}`: 5},
		"--from http://old-fanout:9090":            {`{from="fanout"}`: 8},

		"--tenant team-b --state team-b.json s3://mimir/blocks/team-b":         {`{from="blocks"}`: 5},
		"--from http://mimir/prometheus --from.header 'X-Scope-OrgID: team-a'": {`{from="mimir"}`: 6},
	}
	addresses := startSources(t)
	commands := regexp.MustCompile("`fanout import --url URL ([^`]+)`").FindAllStringSubmatch(string(source(t, "docs/moving-in.md")), -1)
	require.Len(t, commands, len(want))
	plain, shared := small(t), small(t, "--tenants")
	imported := map[string]map[string]float64{"": {}, "team-a": {}, "team-b": {}}
	for _, command := range commands {
		text, c, tenant := command[1], plain.Client, ""
		require.Contains(t, want, text)
		words := regexp.MustCompile(`'[^']*'|\S+`).FindAllString(text, -1)
		if words[0] == "--tenant" {
			c, tenant = of(shared.Client, words[1]), words[1]
		}
		argv := append([]string{"sh", "-c", `cd "$0" && exec "$@"`, t.TempDir()}, fanout("import", "--url", c.URL)...) // It keeps its state there.
		for _, word := range words {
			argv = append(argv, cmp.Or(addresses[word], strings.Trim(word, "'")))
		}
		harness.MustRun(t, withKey("secret", argv)...)
		maps.Copy(imported[tenant], want[text])
		require.Equal(t, imported[tenant], valuesAt(c, "rate(x[5m])", 900), text)
	}
}
