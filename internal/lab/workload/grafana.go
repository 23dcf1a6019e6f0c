package workload

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

// This file works out a request's step, windows, times and matchers as Grafana
// does, for a Prometheus data source with the default settings.

const (
	scrapeInterval = dataset.Interval * time.Millisecond
	fullDay        = 24 * time.Hour
	month          = 30 * fullDay

	// A dashboard is a grid of columns, with a margin at each side and a gap between panels, in pixels.
	gridColumns, gridMargin, gridGap = 24, 16, 8
)

// roundIntervals are the intervals that Grafana rounds to, as far as ranges of up to a month need them.
var roundIntervals = []time.Duration{
	scrapeInterval, 20 * time.Second, 30 * time.Second,
	time.Minute, 2 * time.Minute, 5 * time.Minute, 10 * time.Minute, 15 * time.Minute, 20 * time.Minute, 30 * time.Minute,
	time.Hour, 2 * time.Hour, 3 * time.Hour, 6 * time.Hour, 12 * time.Hour,
}

// panelInterval returns the round interval nearest to the time that one pixel
// stands for. Half way between two, it is the longer.
func panelInterval(span time.Duration, pixels int) time.Duration {
	exact, i := span/time.Duration(pixels), 0
	for i+1 < len(roundIntervals) && 2*exact >= roundIntervals[i]+roundIntervals[i+1] {
		i++
	}
	return roundIntervals[i]
}

// RateInterval is Grafana's $__rate_interval at a step.
func RateInterval(step time.Duration) time.Duration { return rateInterval(step, scrapeInterval) }

func rateInterval(interval, minStep time.Duration) time.Duration {
	return max(interval+minStep, 4*minStep)
}

// align rounds a time in milliseconds down to a multiple of the step, on the clock of a time zone.
func align(at int64, step, utcOffset time.Duration) int64 {
	return at - (at+utcOffset.Milliseconds())%step.Milliseconds()
}

// A tile is a panel's query, with the options that a dashboard's author gave it.
type tile struct {
	Panel
	columns     int
	instant     bool
	lines       bool          // it draws a line for each series
	halved      bool          // its resolution is 1/2, which doubles the step and not the window
	minStep     time.Duration // zero: the scrape interval
	fixedWindow time.Duration // zero: $range is $__rate_interval
	app         Panel         // if it has a template, it takes the panel's place on ranges of up to appSpan
}

// question returns what the tile asks about a range that ends now, on a screen that is so many pixels wide.
func (t tile) question(filter string, span time.Duration, screen int) Question {
	pixels := (screen-2*gridMargin+gridGap)*t.columns/gridColumns - gridGap
	interval, minStep := panelInterval(span, pixels), cmp.Or(t.minStep, scrapeInterval)
	step := max(interval, minStep)
	if t.halved {
		step *= 2
	}
	if t.fixedWindow == 0 {
		t.Template = strings.ReplaceAll(t.Template, "$range", rateInterval(interval, minStep).String())
	}
	t.Template = strings.ReplaceAll(t.Template, "$__interval", model.Duration(step).String())
	t.Template = strings.ReplaceAll(t.Template, "$__range", fmt.Sprintf("%.0fs", span.Seconds()))
	q := Question{Text: t.Text(filter, t.fixedWindow)}
	if !t.instant {
		q.Span, q.Step = span, step
	}
	return q
}

// anyOf returns the matcher of a variable that can have several values.
func anyOf(label string, values []string) string {
	quoted := make([]string, len(values))
	for i, v := range values {
		quoted[i] = regexp.QuoteMeta(v)
	}
	if len(values) == 1 {
		return matches(label, quoted[0])
	}
	return matches(label, "("+strings.Join(quoted, "|")+")")
}

func matches(label, pattern string) string { return fmt.Sprintf("%s=~%q", label, pattern) }
