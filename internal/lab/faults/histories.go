package faults

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/oracle"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// The witness's series are too young and too sparse for the paths that serve long ranges: tables of cells,
// levels, and compacted blocks. The histories of this file are days of awkward scrapes.

const (
	secondMillis, minuteMillis, hourMillis = 1000, 60_000, 3_600_000
	historyMillis                          = 54 * hourMillis
	historyJobs, seriesPerJob              = 16, 4
)

// A history is one series. Each of its samples is sent in one of the rounds.
type history struct {
	labels  labels.Labels
	samples []scraped
	stored  []chunks.Sample // those that have been sent
}

type scraped struct {
	promql.FPoint
	round int
}

func (s scraped) T() int64                    { return s.FPoint.T }
func (s scraped) F() float64                  { return s.FPoint.F }
func (scraped) ST() int64                     { return 0 }
func (scraped) H() *histogram.Histogram       { return nil }
func (scraped) FH() *histogram.FloatHistogram { return nil }
func (scraped) Type() chunkenc.ValueType      { return chunkenc.ValFloat }
func (s scraped) Copy() chunks.Sample         { return s }

func draw[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// The rounds: nearly everything, then holes in it, and then a late sender's last minutes, one by one.
const bulkRound, holesRound, firstLateRound, lateRounds = 0, 1, 2, 6

func newHistory(random *rand.Rand, job, id int, end int64) *history {
	region := []string{"late", "a", "b", "c"}[id]
	h := &history{labels: labels.FromStrings("__name__", "history_total", "id", strconv.Itoa(id), "job", strconv.Itoa(job), "region", region)}
	interval := draw[int64](random, 10, 15, 15, 15, 30, 60, 60, 61, 120, 290) * secondMillis
	phase := draw(random, 0, 1, interval-1, random.Int64N(interval), random.Int64N(interval))
	jitter, jitterOdds := draw[int64](random, 1, 3, 40, interval/2), draw(random, 1, 20, 1000)
	unit, start := draw(random, 1, 1, 1, 0.01, 0.1, math.Pi, 1e9), draw(random, 0, 0, 1000, 1e9, 1<<52-1e6)
	changeOdds, most := draw(random, 1, 1, 1, 30, 3000), draw(random, 2, 100, 100_000)
	troubleOdds, gauge := draw(random, 100, 3000, 30_000), random.IntN(4) == 0
	n, holeUntil := start, int64(0)
	for due := (end-historyMillis+draw(random, 0, random.Int64N(historyMillis)))/interval*interval + phase; due < end-interval; due += interval {
		s := scraped{FPoint: promql.FPoint{T: due}}
		if random.IntN(jitterOdds) == 0 {
			s.FPoint.T += random.Int64N(jitter)
		}
		if change := float64(random.IntN(most)); random.IntN(changeOdds) == 0 {
			if n += change; gauge {
				n = change
			}
		}
		s.FPoint.F = n * unit
		if random.IntN(troubleOdds) == 0 {
			switch random.IntN(7) {
			case 0, 1:
				n = draw(random, 0, math.Floor(n/2))
			case 2:
				s.FPoint.F = draw(random, math.NaN(), math.Inf(1), 0)
			case 3:
				s.FPoint.F = math.Float64frombits(value.StaleNaN)
				due += draw[int64](random, 0, 0, 3, 19, 100) * interval
			case 4:
				due += draw[int64](random, 1, 2, 19, 20, 400) * interval
			case 5:
				due += random.Int64N(interval)
			case 6:
				holeUntil = due + draw[int64](random, 1, 5*minuteMillis, 2*hourMillis)
			}
		}
		if late := s.T() - (end - 30*minuteMillis); region == "late" && late > 0 {
			s.round = firstLateRound + int(late/minuteMillis)
		} else if s.T() < holeUntil {
			s.round = holesRound
		}
		h.samples = append(h.samples, s)
	}
	return h
}

// send delivers the samples of a round: the old ones by backfill, and the late ones by remote write.
func (h *history) send(ctx context.Context, c *client.Client, round int) error {
	var ts []int64
	var vs []float64
	h.stored = nil
	for _, s := range h.samples {
		if s.round == round {
			ts, vs = append(ts, s.T()), append(vs, s.F())
		}
		if s.round <= round {
			h.stored = append(h.stored, s)
		}
	}
	if len(ts) == 0 {
		return nil
	}
	var batch client.Batch
	var pairs []labels.Label
	h.labels.Range(func(l labels.Label) { pairs = append(pairs, l) })
	batch.Add(pairs, ts, vs)
	body, post := batch.Take(), c.Backfill
	if round >= firstLateRound {
		post = c.Write
	}
	return await(ctx, func(ctx context.Context) error {
		reply, err := post(ctx, body)
		if err != nil {
			return err
		}
		return reply.Err()
	})
}

func sourceOf(histories []*history) oracle.Source {
	return func(mint, maxt int64, matchers []*labels.Matcher) (series []storage.Series) {
		for _, h := range histories {
			if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(h.labels.Get(m.Name)) }) {
				from := sort.Search(len(h.stored), func(i int) bool { return h.stored[i].T() >= mint })
				series = append(series, storage.NewListSeries(h.labels, h.stored[from:]))
			}
		}
		return series
	}
}

// historyQuestion draws mostly what dashboards ask: aligned steps, and windows of a step and a scrape.
func historyQuestion(random *rand.Rand, end int64) client.Query {
	step := draw[int64](random, 15, 60, 300, 300, 300, 600, 900, 3600, 613) * secondMillis
	window := draw(random, 5*minuteMillis, step, step+15*secondMillis, step+minuteMillis, 5*minuteMillis+1, 5*minuteMillis+65_535, hourMillis, 2*step)
	steps := draw(random, 1, 2, 4, 10, 25, 61, 300, min(700, historyMillis/step))
	q := client.Query{End: (end-draw(random, 0, 20*minuteMillis, random.Int64N(historyMillis)))/step*step - draw[int64](random, 0, 0, 0, 0, 1), Step: step}
	q.Start = q.End - (steps-1)*step
	selector := fmt.Sprintf(`history_total{job%s}`, draw(random, fmt.Sprintf(`="%d"`, random.IntN(historyJobs)), fmt.Sprintf(`=~"%d|%d|%d"`, random.IntN(historyJobs), random.IntN(historyJobs), random.IntN(historyJobs))))
	function := draw(random, "rate", "rate", "rate", "increase", "increase", "delta", "irate", "changes", "resets",
		"sum_over_time", "avg_over_time", "min_over_time", "max_over_time", "count_over_time", "last_over_time")
	q.Text = fmt.Sprintf("%s(%s[%dms]%s)", function, selector, window, draw(random, "", "", "", "", " offset 5m", " offset 1d", " offset 7s", " offset -10m"))
	if function != "delta" { // whose sums may cancel
		q.Text = fmt.Sprintf(draw(random, "%s", "%s", "sum(%s)", "sum by (region) (%s)", "max by (job) (%s)", "count(%s > 0)", "avg without (id, region) (%s)", "max_over_time(%s[30m:5m])"), q.Text)
	}
	return q
}

// checkHistory asks with and without the cache. Both answers must have the same bits, and be Prometheus's.
func checkHistory(ctx context.Context, c *client.Client, source oracle.Source, q client.Query) error {
	want, err := oracle.Evaluate(ctx, source, q)
	if err != nil {
		return err
	}
	q.Strong = true
	cached, err := c.Answer(ctx, q)
	if err != nil {
		return err
	}
	q.NoStore = true
	fresh, err := c.Answer(ctx, q)
	if err != nil {
		return err
	}
	if err := errors.Join(differ(fresh.Series, want.Series, 1e-9, "Prometheus"), differ(cached.Series, fresh.Series, 0, "no-store")); err != nil {
		return fmt.Errorf("%s: %w", q, err)
	}
	return nil
}

func differ(got, want promql.Matrix, tolerance float64, judge string) error {
	sort.Sort(got)
	sort.Sort(want)
	if len(got) != len(want) {
		return fmt.Errorf("%d series, and %d by %s", len(got), len(want), judge)
	}
	for i, s := range got {
		if !labels.Equal(s.Metric, want[i].Metric) || len(s.Floats) != len(want[i].Floats) {
			return fmt.Errorf("%s has %d points, and %s has %d by %s", s.Metric, len(s.Floats), want[i].Metric, len(want[i].Floats), judge)
		}
		for k, p := range s.Floats {
			w := want[i].Floats[k]
			if same := p.F == w.F || math.IsNaN(p.F) && math.IsNaN(w.F) || math.Abs(p.F-w.F) < tolerance*math.Abs(w.F); !same || p.T != w.T {
				return fmt.Errorf("%s is %s, and %s by %s", s.Metric, p, w, judge)
			}
		}
	}
	return nil
}

// histories asks old questions and new ones after each round of writes, and after a restart.
func (t *trial) histories(hold time.Duration) error {
	if t.LateWindow < time.Hour {
		return errors.New("histories needs a late window of an hour or more")
	}
	c, end := client.New(t.urls()...), witness.Now()
	defer c.Close()
	var histories []*history
	for i := range historyJobs * seriesPerJob {
		histories = append(histories, newHistory(t.random, i/seriesPerJob, i%seriesPerJob, end))
	}
	// These pass through the late sender's minutes, so a query node may keep the partial of the others.
	var standing []client.Query
	for _, text := range []string{"sum(rate(X[5m]))", "max by (job) (X)", "avg by (region) (sum_over_time(X[2m]))", "count without (id) (changes(X[3m]))"} {
		last := (end - 20*minuteMillis) / minuteMillis * minuteMillis
		standing = append(standing, client.Query{Text: strings.Replace(text, "X", "history_total", 1), Start: last - 15*minuteMillis, End: last, Step: 15 * secondMillis})
	}
	for range 60 {
		standing = append(standing, historyQuestion(t.random, end))
	}
	var wrong []error
	ask := func() error {
		asked := 0
		for until := time.Now().Add(hold / 8); t.ctx.Err() == nil && (asked < len(standing) || time.Now().Before(until)); asked++ {
			q := historyQuestion(t.random, end)
			if asked < len(standing) {
				q = standing[asked]
			}
			if err := checkHistory(t.ctx, c, sourceOf(histories), q); err != nil {
				wrong = append(wrong, err)
			}
		}
		t.say("%d questions; %d wrong so far", asked, len(wrong))
		return nil
	}
	for round := bulkRound; round < firstLateRound+lateRounds; round++ {
		err := t.during(named("round %d of the histories", round), func() error {
			for _, h := range histories {
				if err := h.send(t.ctx, c, round); err != nil {
					return err
				}
			}
			return ask()
		})
		if err == nil && round%4 == holesRound {
			err = errors.Join(t.killAll(0), t.during(named("ask again"), ask))
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(wrong[:min(len(wrong), 10)]...)
}
