package suite

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/util/teststorage"
	"github.com/stretchr/testify/require"
)

// reference has the server's default options, and all optional syntax.
var reference = promql.NewEngine(promql.EngineOpts{
	MaxSamples:               50_000_000,
	Timeout:                  time.Minute,
	NoStepSubqueryIntervalFn: func(int64) int64 { return time.Minute.Milliseconds() },
	EnableAtModifier:         true,
	EnableNegativeOffset:     true,
	Parser:                   parser.NewParser(promqltest.TestParserOpts),
})

// Ask has Prometheus's engine answer a query. A lookback of 0 is the default.
func Ask(samples storage.Queryable, q Query, lookback time.Duration) (Answer, error) {
	ctx, options := context.Background(), promql.NewPrometheusQueryOpts(false, lookback, nil)
	var query promql.Query
	var err error
	if q.Step == 0 {
		query, err = reference.NewInstantQuery(ctx, samples, options, q.Text, time.UnixMilli(q.Start))
	} else {
		query, err = reference.NewRangeQuery(ctx, samples, options, q.Text, time.UnixMilli(q.Start), time.UnixMilli(q.End), time.Duration(q.Step)*time.Millisecond)
	}
	if err != nil {
		return Answer{}, err
	}
	result := query.Exec(ctx) // never closed, which would recycle the value
	warnings, infos := result.Warnings.AsStrings(q.Text, 0, 0)
	return Answer{result.Value, warnings, infos}, result.Err
}

// NewPrometheus returns an empty Prometheus.
func NewPrometheus(t testing.TB) Prometheus {
	return Prometheus{t, teststorage.New(t, func(o *tsdb.Options) { o.WALSegmentSize = -1 })}
}

// Storage returns its database.
func (p Prometheus) Storage() storage.Queryable { return p.db }

// Prometheus is Prometheus's own engine and database, as a Target.
type Prometheus struct {
	t  testing.TB
	db *teststorage.TestStorage
}

func (p Prometheus) Load(samples []promql.Sample) {
	appender := p.db.AppenderV2(context.Background())
	for _, s := range samples {
		_, err := appender.Append(0, s.Metric, 0, s.T, s.F, nil, s.H, storage.AppendV2Options{})
		require.NoError(p.t, err)
	}
	require.NoError(p.t, appender.Commit())
}

func (p Prometheus) Query(q Query) (Answer, error) { return Ask(p.db, q, 0) }
func (p Prometheus) Close()                        { require.NoError(p.t, p.db.Close()) }
