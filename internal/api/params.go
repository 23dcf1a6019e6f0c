package api

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
)

// Times are held within these bounds, which leave room to add and subtract any two.
const minTime, maxTime int64 = -1 << 61, 1 << 61

// Clients that are built on Prometheus's code send these for "no bound".
var (
	beginningOfTime = time.Unix(math.MinInt64/1000+62135596801, 0).UTC().Format(time.RFC3339Nano)
	endOfTime       = time.Unix(math.MaxInt64/1000-62135596801, 999999999).UTC().Format(time.RFC3339Nano)
)

// The methods below each read one parameter. A call keeps only the first
// error, so they are called in the order in which Prometheus checks them.

func (c *call) reject(format string, args ...any) {
	if c.err == nil {
		c.err = failure.New(failure.BadData, format, args...)
	}
}

func (c *call) check(name string, err error) {
	if err != nil {
		c.reject("invalid parameter %q: %w", name, err)
	}
}

// limit is math.MaxInt when there is none.
func (c *call) limit() int {
	text := c.Form.Get("limit")
	if text == "" {
		return math.MaxInt
	}
	n, err := strconv.Atoi(text)
	if err == nil && n < 0 {
		err = errors.New("limit must be non-negative")
	}
	if c.check("limit", err); n <= 0 {
		return math.MaxInt
	}
	return n
}

func (c *call) time(name string) time.Time {
	t, err := parseTime(c.Form.Get(name))
	c.check(name, err)
	return t
}

func (c *call) timeOr(name string, fallback int64) int64 {
	text := c.Form.Get(name)
	if text == "" {
		return fallback
	}
	t, err := parseTime(text)
	if err != nil {
		c.check(name, fmt.Errorf("invalid time value for '%s': %w", name, err))
	}
	return t.UnixMilli()
}

// grid returns start, end and step.
func (c *call) grid() (start, end, step int64, finer plan.Finer) {
	first, last := c.time("start"), c.time("end")
	if start, end = first.UnixMilli(), last.UnixMilli(); last.Before(first) {
		c.check("end", errors.New("end timestamp must not be before start time"))
	}
	d, err := parseDuration(c.Form.Get("step"))
	c.check("step", err)
	switch step = d.Milliseconds(); {
	case d <= 0:
		c.check("step", errors.New("zero or negative query resolution step widths are not accepted. Try a positive integer"))
	case (end-start)/max(step, 1) > query.MaxSteps:
		c.reject("exceeded maximum resolution of 11,000 points per timeseries. Try decreasing the query resolution (?step=XX)")
	case step == 0:
		c.check("step", errors.New("timestamps are in milliseconds, so a step must be 1ms or more"))
	}
	return start, end, step, plan.Finer{Start: first.Sub(time.UnixMilli(start)), End: last.Sub(time.UnixMilli(end)), Step: d % time.Millisecond}
}

// timeout is math.MaxInt64 when there is none.
func (c *call) timeout() time.Duration {
	text := c.Form.Get("timeout")
	if text == "" {
		return math.MaxInt64
	}
	d, err := parseDuration(text)
	if err == nil && d <= 0 {
		err = fmt.Errorf("timeout must be positive, got %s", d)
	}
	c.check("timeout", err)
	return d
}

// lookback is 0 for the node's default.
func (c *call) lookback() time.Duration {
	text := c.Form.Get("lookback_delta")
	if text == "" {
		return 0
	}
	d, err := parseDuration(text)
	if err != nil {
		c.reject("error parsing lookback delta duration: %w", err)
	}
	return max(d, 0)
}

func (c *call) options() query.Options {
	o := query.Options{Tenants: c.tenants, Client: c.client, Payer: c.payer}
	for _, directives := range c.Header.Values("Cache-Control") {
		o.NoStore = o.NoStore || strings.Contains(strings.ToLower(directives), "no-store")
	}
	// A misspelling must not pass for a strong read.
	switch level := c.Header.Get("X-Read-Consistency"); strings.ToLower(level) {
	case "strong":
		o.Strong = true
	case "", "eventual":
	default:
		c.reject("X-Read-Consistency is %q: use strong or eventual", level)
	}
	return o
}

// parseTime takes Unix seconds or RFC 3339.
func parseTime(text string) (time.Time, error) {
	if v, err := strconv.ParseFloat(text, 64); err == nil && !math.IsNaN(v) {
		seconds, fraction := math.Modf(max(float64(minTime/1000), min(v, float64(maxTime/1000))))
		// By way of nanoseconds, so as to round exactly as Prometheus does.
		return time.Unix(int64(seconds), int64(math.Round(fraction*1000)/1000*1e9)), nil
	}
	if t, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return t, nil
	}
	switch text {
	case beginningOfTime:
		return time.UnixMilli(minTime), nil
	case endOfTime:
		return time.UnixMilli(maxTime), nil
	}
	return time.Time{}, fmt.Errorf("cannot parse %q to a valid timestamp", text)
}

// parseDuration takes seconds, or a duration as PromQL writes it.
func parseDuration(text string) (time.Duration, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		if ns := seconds * 1e9; math.Abs(ns) < math.MaxInt64 {
			return time.Duration(ns), nil
		}
		return 0, fmt.Errorf("cannot parse %q to a valid duration. It overflows int64", text)
	}
	d, err := model.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("cannot parse %q to a valid duration", text)
	}
	return time.Duration(d), nil
}
