package tenancy

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/query"
)

// Each tenant's active series are counted for the metrics. A node that has been sent its samples does that when the last count is due,
// and tells the others with what has been spent. So the stores count a tenant about once in a period, however many query nodes there are.
const (
	// A count is due after censusPeriod, and later by lifePerSeries, as in series.go.
	censusPeriod = 15 * time.Second
	// censusGap is the least time between two counts of a node, so that thousands of tenants only make the period longer.
	censusGap     = 50 * time.Millisecond
	censusTimeout = 10 * time.Second
	// censusLife is how long a count is shown after it was due.
	censusLife = 10 * time.Minute
)

// A census is the last count of a tenant's active series.
type census struct {
	series int64
	due    time.Time // zero if there has been none
	untold bool
	// samples is how many this node had been sent at its last two counts. Those of the later may have been on their way.
	samples [2]int64
}

func (c *census) set(series int64) {
	period := censusPeriod + time.Duration(series)*lifePerSeries
	c.series, c.due = series, time.Now().Add(period+rand.N(period/4)) // so that one node is first
}

func (c *census) isKnown() bool { return !c.due.IsZero() && time.Since(c.due) < censusLife }

// CountSeries keeps the counts of the tenants that have series, until ctx ends.
func (d *Directory) CountSeries(ctx context.Context) {
	isDue := func(m *meter) bool {
		return time.Now().After(m.census.due) && (m.usage.Samples > m.census.samples[0] || m.census.series > 0)
	}
	for sleep.For(ctx, time.Second) {
		var due []*meter
		d.meters.each(func(m *meter) {
			if isDue(m) {
				due = append(due, m)
			}
		})
		for _, m := range due {
			m.mu.Lock()
			name, samples, stillDue := m.usage.Name, m.usage.Samples, isDue(m)
			m.mu.Unlock()
			if !stillDue {
				continue
			}
			series, err := d.countActive(ctx, name)
			if err != nil { // The cluster is busy or broken, and the last count stands for a while.
				sleep.For(ctx, censusPeriod)
				break
			}
			m.mu.Lock()
			m.census.set(series)
			m.census.untold, m.census.samples = true, [2]int64{m.census.samples[1], samples}
			m.mu.Unlock()
			sleep.For(ctx, censusGap)
		}
	}
}

func (d *Directory) countActive(ctx context.Context, name string) (int64, error) {
	one, err := d.cluster.Settings().Scope(name)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	return d.cluster.CountSeries(ctx, query.Options{Tenants: one, Strong: true}, d.ActiveFrom(), math.MaxInt64)
}
