package scan_test

import (
	"flag"
	"io"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/textparse"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/test/suite"
)

var scrapes = flag.String("scrapes", "", "for BenchmarkFresh, a file with node_exporter's scrapes of each second, in the text format, with timestamps")

// A history is one series.
type history struct {
	labels labels.Labels
	ts     []int64
	vs     []float64
}

// freshCluster is one store as it is between compactions: blocks that get shorter towards the present, and a head.
func freshCluster(b *testing.B, all []history) cluster {
	c := newCluster(b, topology.Replicas, 1)
	ids := make([]samples.ID, len(all))
	for i, h := range all {
		var err error
		ids[i], err = c.Shards[i%len(c.Shards)].Samples.Create(samples.AppendKey(nil, h.labels))
		require.NoError(b, err)
	}
	for _, ago := range []int64{120, 30, 12, 7, 3, 0} {
		for i := range all {
			for h := &all[i]; len(h.ts) > 0 && h.ts[0] <= benchEnd-ago*minute; h.ts, h.vs = h.ts[1:], h.vs[1:] {
				if _, err := c.Shards[i%len(c.Shards)].Samples.Append(ids[i], h.ts[0], h.vs[0]); err != nil {
					b.Fatal(err)
				}
			}
		}
		for i := 0; i < len(c.Shards) && ago > 0; i++ {
			c.Shards[i].Samples.Cut(samples.Checkpoint{})
			require.NoError(b, c.Shards[i].Samples.Flush())
		}
	}
	return c
}

// BenchmarkFresh is BenchmarkPanels for the last hours of a store that takes writes.
func BenchmarkFresh(b *testing.B) {
	const hour = 60 * minute
	run := func(b *testing.B, all []history, selector string) {
		c := freshCluster(b, all)
		for _, p := range []struct {
			name, text   string
			length, step int64
		}{
			{"hour", "rate(" + selector + "[1m])", hour, minute / 4},
			{"three_hours", "rate(" + selector + "[1m])", 3 * hour, minute / 4},
			{"step_20s", "rate(" + selector + "[1m])", 6 * hour, minute / 3},
			{"step_1m", "rate(" + selector + "[1m15s])", 6 * hour, minute},
			{"irate", "irate(" + selector + "[5m])", 6 * hour, minute / 2},
			{"selector", selector, 6 * hour, minute / 2},
		} {
			b.Run(p.name, func(b *testing.B) {
				timeFragments(b, c, suite.Query{Text: "sum by (region) (" + p.text + ")", Start: benchEnd - p.length, End: benchEnd, Step: p.step})
			})
		}
	}
	b.Run("fleet", func(b *testing.B) {
		fleet, err := dataset.New(dataset.Spec{Size: "small", Seed: 2, End: benchEnd})
		require.NoError(b, err)
		var all []history
		for s := range fleet.Select(benchEnd-7*hour, benchEnd, labels.MustNewMatcher(labels.MatchEqual, "__name__", "http_requests_total")) {
			ts, vs := s.Append(nil, nil, benchEnd-7*hour, benchEnd)
			all = append(all, history{s.Labels(), ts, vs})
		}
		run(b, all, "http_requests_total")
	})
	if *scrapes != "" {
		b.Run("scraped", func(b *testing.B) { run(b, readScrapes(b), "node_total") })
	}
}

// readScrapes returns the file's counters that ever move, as one metric of 50 targets. It slows them down to a scrape every 15 s.
func readScrapes(b *testing.B) (all []history) {
	text, err := os.ReadFile(*scrapes)
	require.NoError(b, err)
	var read []*history
	byText := map[string]*history{}
	for p := textparse.NewPromParser(text, labels.NewSymbolTable(), false); ; {
		entry, err := p.Next()
		if err == io.EOF {
			break
		}
		require.NoError(b, err)
		if entry != textparse.EntrySeries {
			continue
		}
		series, t, v := p.Series()
		h := byText[string(series)]
		if h == nil {
			h = new(history)
			p.Labels(&h.labels)
			byText[string(series)], read = h, append(read, h)
		}
		h.ts, h.vs = append(h.ts, *t), append(h.vs, v)
	}
	for target := range 50 {
		for _, h := range read {
			name, n := h.labels.Get("__name__"), len(h.ts)
			if !strings.HasSuffix(name, "_total") || h.vs[0] == h.vs[n-1] {
				continue
			}
			ts := make([]int64, n)
			for i, t := range h.ts {
				ts[i] = benchEnd - 15*(h.ts[n-1]-t) - 293*int64(target)
			}
			series := labels.NewBuilder(h.labels).Set("__name__", "node_total").Set("name", name)
			all = append(all, history{series.Set("instance", strconv.Itoa(target)).Set("region", dataset.Region(target%12)).Labels(), ts, h.vs})
		}
	}
	return all
}
