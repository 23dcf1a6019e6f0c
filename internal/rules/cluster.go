package rules

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/storage"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/root"
)

// linger is how long a rule waits for the others that are due in the same second, to share messages with them.
const linger = 50 * time.Millisecond

// A cluster is where one group's reads, writes and alerts go.
type cluster struct {
	ruler     *Ruler
	retention *retention
	validFor  time.Duration   // how long Alertmanager keeps an alert firing without hearing of it again
	strong    map[string]bool // queries that must see the group's own writes

	// These change only between evaluations.
	silent   bool // alerts go nowhere
	readOnly bool // writes go nowhere

	mu         sync.Mutex
	accounts   []*budget.Account // of the queries since the last release
	cpuSeconds float64           // likewise
}

// keep holds an account open until release.
func (c *cluster) keep(account *budget.Account, cpuSeconds float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.accounts = append(c.accounts, account)
	c.cpuSeconds += cpuSeconds
}

// release gives back the memory of an evaluation, and returns its price on the stores.
func (c *cluster) release() (cpuSeconds float64) {
	for _, account := range c.accounts {
		account.Close()
	}
	c.accounts, c.cpuSeconds, cpuSeconds = nil, 0, c.cpuSeconds
	return cpuSeconds
}

// retry repeats work while the cluster is briefly out of reach, as when a shard elects a leader.
func retry(ctx context.Context, work func() error) error {
	for pause := 250 * time.Millisecond; ; pause *= 2 {
		err := work()
		if kind := failure.KindOf(err); err == nil || kind != failure.Unavailable && kind != failure.Busy || pause > 2*time.Second {
			return err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return err
		}
	}
}

func (c *cluster) query(ctx context.Context, text string, at time.Time) (vector promql.Vector, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.ruler.Timeout)
	defer cancel()
	request := query.Request{Text: text, Start: at.UnixMilli(), End: at.UnixMilli(), Options: query.Options{Rule: true, Strong: c.strong[text], Linger: linger}}
	err = retry(ctx, func() (err error) {
		vector, err = c.attempt(ctx, request)
		return err
	})
	if errors.Is(ctx.Err(), context.Canceled) {
		return nil, promql.ErrQueryCanceled("the group has stopped") // The library does not log this one.
	}
	return vector, err
}

// attempt runs a query once. If it fails, it holds no memory, which others may be waiting for.
func (c *cluster) attempt(ctx context.Context, request query.Request) (promql.Vector, error) {
	select {
	case c.ruler.queries <- struct{}{}:
		defer func() { <-c.ruler.queries }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	account := c.ruler.Pool.Open()
	result, err := c.ruler.Query.Query(ctx, request, account)
	var vector promql.Vector
	if err == nil {
		defer c.keep(account, result.Stats.CPUSeconds)
		vector, err = vectorOf(result, request.Start, account)
	}
	if err == nil {
		err = c.retention.admit(request.Text, vector)
	}
	if err != nil {
		account.Close()
		return nil, err
	}
	return vector, nil
}

// vectorOf returns a result as a vector that the library may change.
func vectorOf(result *query.Result, at int64, account *budget.Account) (vector promql.Vector, err error) {
	switch v := result.Value.(type) {
	case promql.Vector:
		vector = slices.Clone(v)
	case promql.Scalar:
		vector = promql.Vector{{T: v.T, F: v.V, Metric: labels.EmptyLabels()}}
	case nil:
		table, err := result.Runs.Table(account)
		if err != nil {
			return nil, err
		}
		for _, row := range table.Rows {
			if row.Histograms != nil && row.Histograms[0] != nil {
				vector = append(vector, promql.Sample{Metric: row.Labels, T: at, H: row.Histograms[0]})
			} else if row.Has(0) {
				vector = append(vector, promql.Sample{Metric: row.Labels, T: at, F: row.Floats[0]})
			}
		}
	default:
		return nil, fmt.Errorf("a rule must give a vector or a scalar, not a %s", v.Type())
	}
	// A sample is held again with the rule's labels, as an alert or a key for staleness, and in a write.
	const copies, bytesEach = 8, 512
	var size int64
	for _, s := range vector {
		size += copies*int64(s.Metric.ByteSize()) + bytesEach
	}
	return vector, account.Reserve(size)
}

// samples returns the raw samples that match a selector, with all that have been acknowledged.
func (c *cluster) samples(ctx context.Context, from, to time.Time, selector ...*labels.Matcher) (promql.Matrix, error) {
	ctx, cancel := context.WithTimeout(ctx, c.ruler.Timeout)
	defer cancel()
	l := plan.Lookup{Matchers: [][]*labels.Matcher{selector}, MinT: from.UnixMilli(), MaxT: to.UnixMilli()}
	account := c.ruler.Pool.Open()
	c.keep(account, 0)
	read, err := c.ruler.Query.Begin(ctx, l.MinT, l.MaxT, query.Options{Rule: true, Strong: true}, account)
	if err != nil {
		return nil, err
	}
	return root.Samples(ctx, l, read, account)
}

func (c *cluster) notify(ctx context.Context, expr string, alerts ...*prom.Alert) {
	if c.silent || len(alerts) == 0 || ctx.Err() != nil {
		return
	}
	// The library counts from the time of the evaluation, which may be long past.
	_, later := c.ruler.Query.Clocks()
	for _, alert := range alerts {
		alert.ValidUntil = later.Add(c.validFor)
	}
	prom.SendAlerts(c.ruler.notifier, c.ruler.ExternalURL.String())(ctx, expr, alerts...)
}

// AppenderV2 begins the write of one rule's result.
func (c *cluster) AppenderV2(ctx context.Context) storage.AppenderV2 {
	return &appender{cluster: c, ctx: ctx}
}

type appender struct {
	*cluster
	ctx     context.Context
	request prompb.WriteRequest
}

// A writeError says that a rule was evaluated, but that its result was not all stored.
type writeError struct{ error }

func (a *appender) Append(_ storage.SeriesRef, ls labels.Labels, _, t int64, v float64, _ *histogram.Histogram, h *histogram.FloatHistogram, _ storage.AOptions) (storage.SeriesRef, error) {
	s := prompb.TimeSeries{Labels: prompb.FromLabels(ls, nil)}
	if h != nil {
		s.Histograms = []prompb.Histogram{prompb.FromFloatHistogram(t, h)}
	} else {
		s.Samples = []prompb.Sample{{Timestamp: t, Value: v}}
	}
	a.request.Timeseries = append(a.request.Timeseries, s)
	return 0, nil
}

func (a *appender) Rollback() error { return nil }

func (a *appender) Commit() error {
	if a.readOnly || len(a.request.Timeseries) == 0 {
		return nil
	}
	message, err := a.request.Marshal()
	if err == nil {
		err = retry(a.ctx, func() error { return a.ruler.Ingest.Record(message) })
	}
	if err != nil {
		return writeError{err}
	}
	return nil
}
