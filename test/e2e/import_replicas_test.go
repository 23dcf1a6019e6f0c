package e2e

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
	"github.com/fanoutdb/fanout/test/known"
)

// A scrapeLog is what one Prometheus has of one job, by metric and state.
type scrapeLog map[[2]string][]promql.FPoint

func (l scrapeLog) add(metric, state string, second int, v float64) {
	key := [2]string{metric, state}
	l[key] = append(l[key], promql.FPoint{T: origin.UnixMilli() + int64(second)*1000, F: v})
}

func (l scrapeLog) series(job string) (all []storage.Series) {
	for key, points := range l {
		name := labels.FromStrings("__name__", key[0], "job", job, "state", key[1]).WithoutEmpty()
		all = append(all, promql.NewStorageSeries(promql.Series{Metric: name, Floats: points}))
	}
	return all
}

// flickering scrapes a target that always has one series of `state`. It is down for one stretch of time, and its scrapes fail for another.
func flickering(random *rand.Rand, offset, downFrom, failsFrom int) scrapeLog {
	log, last := scrapeLog{}, ""
	for second := offset; second < 2400; second += 15 {
		state, up := fmt.Sprint(random.IntN(12)), 1.0
		if second >= downFrom && second < downFrom+200 {
			last = ""
			continue
		} else if second >= failsFrom && second < failsFrom+200 {
			state, up = "", 0
		} else {
			log.add("state", state, second, 1)
		}
		if last != "" && last != state {
			log.add("state", last, second, math.Float64frombits(value.StaleNaN))
		}
		log.add("up", "", second, up)
		last = state
	}
	return log
}

func TestAnImportTakesWholeScrapesFromOneReplicaAtATime(t *testing.T) {
	t.Parallel()
	c := small(t)
	for seed := range 8 {
		random, job := rand.New(rand.NewPCG(uint64(seed), 1)), fmt.Sprint("seed-", seed)
		dirs := []string{t.TempDir(), t.TempDir()}[:1+seed%2] // at once, or one after the other
		standby := flickering(random, 1+random.IntN(14), 1600, 2000)
		for _, p := range standby[[2]string{"up", ""}][:50] {
			standby.add("only_standby", "", int(p.T-origin.UnixMilli())/1000, 1)
		}
		uploaded(t, dirs[0], map[string]string{"replica": "a"}, flickering(random, 0, 350+random.IntN(300), 1100).series(job)...)
		uploaded(t, dirs[seed%2], map[string]string{"replica": "b"}, standby.series(job)...)
		for _, dir := range dirs {
			harness.MustRun(t, importInto(t, c, dir)...)
		}
		counts := c.Strong().QueryRange(fmt.Sprintf("count(state{job=%q}) or vector(0)", job), origin, origin.Add(2400*time.Second), time.Second).Matrix()
		for second, point := range counts[0].Values {
			if len(dirs) > 1 && second >= 1110 && second < 1125 && point.Value == 0 {
				continue // The first import has stored a failed scrape, which stays.
			}
			require.EqualValues(t, 1, point.Value, "seed %d, second %d", seed, second)
		}
		require.Equal(t, map[string]float64{"{}": 50}, answer(t, c, fmt.Sprintf("sum(count_over_time(only_standby{job=%q}[1h]))", job), 2400))
		for _, dir := range dirs {
			require.Contains(t, harness.MustRun(t, importInto(t, c, dir)...), "sent 0 samples", seed)
		}
	}
}

func TestAnImportUnitesReceiversBeforeItChoosesASender(t *testing.T) {
	t.Parallel()
	c := small(t)
	for _, label := range []string{"receive_replica", "replica"} {
		dir := t.TempDir()
		bucket := func(le, sender string, offset int) storage.Series {
			return counter(offset, 1200, 1, label, "le", le, "cluster", "eu", "__replica__", sender)
		}
		uploaded(t, dir, map[string]string{label: "0"}, bucket("1", "a", 0), bucket("2", "b", 7))
		uploaded(t, dir, map[string]string{label: "1"}, bucket("2", "a", 0), bucket("1", "b", 7))
		harness.MustRun(t, importInto(t, c, dir)...)
		require.Equal(t, map[string]float64{`{le="1"}`: 1e6 + 300, `{le="2"}`: 1e6 + 300}, answer(t, c, "sum by (le) ("+label+")", 310))
	}
}

func TestAnImportDoublesNoSlowScrape(t *testing.T) {
	t.Parallel()
	c := small(t)
	for _, interval := range []int{900, 6 * 3600, 24 * 3600} {
		job, pair, other := fmt.Sprint(interval), t.TempDir(), t.TempDir()
		for i := range 6 {
			for replica, offset := range map[string]int{"a": 0, "b": interval * 4 / 5} { // The standby's last scrape is alone in its day.
				at := offset - i*interval
				scrape := []storage.Series{counter(at, at+1, 1, "up", "job", job), counter(at, at+1, 1, "cost", "job", job)}
				uploaded(t, pair, map[string]string{"site": "eu", "replica": replica}, scrape...)
				if replica == "b" {
					uploaded(t, other, map[string]string{"site": "eu"}, scrape...)
				}
			}
		}
		harness.MustRun(t, importInto(t, c, pair)...)
		if interval < 24*3600 {
			requireImportRefused(t, c, "from another sender", other)
		}
		require.Equal(t, map[string]float64{"{}": 6}, answer(t, c, fmt.Sprintf("sum(count_over_time(cost{job=%q}[9d]))", job), 24*3600), job)
	}
}

func TestAnImportLeavesALiveSendersTimeAlone(t *testing.T) {
	t.Parallel()
	c, dir, now := small(t), t.TempDir(), int(time.Since(origin).Seconds())
	var standby []storage.Series
	for name, sent := range map[string]int{"up": 16, "ahead": 17, "behind": 14} {
		c.Backfill(harness.Series(origin.Add(time.Duration(now-300)*time.Second), 15*time.Second, sent, func(int) float64 { return 1 }, name, "job", "a")).OK()
		standby = append(standby, counter(now-593, now, 1, name, "job", "a"))
	}
	uploaded(t, dir, map[string]string{"replica": "b"}, append(standby, counter(now-53, now, 1, "new", "job", "a"), counter(now-53, now, 1, "up", "job", "new"))...)
	require.Contains(t, harness.MustRun(t, importInto(t, c, dir)...), "a live sender writes their series")
	const earlier = 19
	for name, want := range map[string]float64{"up": earlier + 16, "ahead": earlier + 17, "behind": earlier + 14, "new": 0} {
		require.Equal(t, want, valuesAt(c.Strong(), "sum(count_over_time("+name+"[1h]))", now)["{}"], name)
	}
}

func TestAMistypedLabelIsRefused(t *testing.T) {
	t.Parallel()
	c, live := small(t), t.TempDir()
	uploaded(t, live, map[string]string{"site": "eu"}, counter(900, 1500, 1, "scrape_duration_seconds", "job", "a"))
	harness.MustRun(t, importInto(t, c, live)...)
	earlier := snapshot(t, counter(0, 900, 1, "scrape_duration_seconds", "job", "a"))
	requireImportRefused(t, c, `external labels {site="eu"}`, "--label", "site=ue", earlier)
	standby := snapshot(t, counter(7, 1500, 2, "scrape_duration_seconds", "job", "a"))
	requireImportRefused(t, c, `external labels {site="eu"}`, "--label", "site=ue,replica=b", "--replica-label", "replica", standby)
	harness.MustRun(t, importInto(t, c, "--label", "site=us", "--exact-labels", snapshot(t, counter(3, 900, 3, "scrape_duration_seconds", "job", "a")))...)
	harness.MustRun(t, importInto(t, c, "--label", "site=eu", earlier)...)
}

func TestKnownALabelMistypedInAnEmptyClusterIsRefused(t *testing.T) {
	t.Parallel()
	_, err := harness.Run(t, importInto(t, small(t), "--label", "site=ue", snapshot(t, counter(0, 900, 1, "scrape_duration_seconds", "job", "a")))...)
	known.Bug(t, "K33", func(t known.T) { require.Error(t, err) })
}

// storedBeforeRefusal imports two metrics, the second of which the cluster has from another sender. It returns what is stored of the first.
func storedBeforeRefusal(t *testing.T, second string) map[string]float64 {
	c, first, other := small(t), t.TempDir(), t.TempDir()
	site := map[string]string{"site": "eu"}
	uploaded(t, first, site, counter(600, 1200, 1, second))
	harness.MustRun(t, importInto(t, c, first)...)
	series := []storage.Series{counter(607, 1200, 1, second)}
	for i := range 5000 { // more than one request holds
		series = append(series, counter(607, 1200, 1, "a_first", "i", fmt.Sprint(i)))
	}
	uploaded(t, other, site, series...)
	requireImportRefused(t, c, "from another sender", other)
	return valuesAt(c.Strong(), "count(a_first)", 1200)
}

func TestADayOfAnotherSendersTargetIsRefusedWhole(t *testing.T) {
	t.Parallel()
	require.Empty(t, storedBeforeRefusal(t, "up"))
}

func TestARefusedImportStoresNothing(t *testing.T) {
	t.Parallel()
	require.Empty(t, storedBeforeRefusal(t, "recorded"))
}
