package neighbours

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

// send writes a tenant's series in one slot, once for each scrape, until ctx ends. It returns the time through which all are acknowledged.
func (r *run) send(ctx context.Context, tenant, slot int) (through int64) {
	const period = dataset.Interval * time.Millisecond
	through = r.From
	for due := time.Now().Add(rand.N(period)); sleep.Until(ctx, due); due = due.Add(period) {
		var batch client.Batch
		to := due.UnixMilli()
		for s := range r.series(tenant, slot, through+1, to, dataset.Families...) {
			if s.Native() {
				if ts, hs := s.Histograms(through+1, to); len(ts) > 0 {
					batch.AddHistograms(s.AppendLabels(nil), ts, hs)
				}
			} else if ts, vs := s.Append(nil, nil, through+1, to); len(ts) > 0 {
				batch.Add(s.AppendLabels(nil), ts, vs)
			}
		}
		if batch.Samples() == 0 || r.timed(tenant, writes, due, func(c *client.Client) (*client.Reply, error) { return c.Write(ctx, batch.Take()) }) {
			through = to
		}
	}
	return through
}

// ask sends one query of an ordinary tenant. Tenants ask as often as they are large.
func (r *run) ask(ctx context.Context, due time.Time) {
	tenant := flooder
	for tenant == flooder {
		tenant = r.at(rand.Float64() * float64(r.fleet.Slots()))
	}
	now := due.UnixMilli()
	panel := func(text string, span, step time.Duration) client.Query {
		end := due.Truncate(step).UnixMilli()
		return client.Query{Text: text, Start: end - span.Milliseconds(), End: end, Step: step.Milliseconds()}
	}
	queries := []client.Query{
		panel(`sum by (status) (rate(http_requests_total[5m]))`, time.Hour, 15*time.Second),
		panel(`sum by (route) (rate(http_requests_total[5m]))`, 6*time.Hour, time.Minute),
		panel(`sum by (region) (rate(http_requests_total[5m]))`, 7*24*time.Hour, 10*time.Minute),
		client.Instant(`sum(rate(http_requests_total{status=~"5.."}[5m])) / sum(rate(http_requests_total[5m])) > 0.05`, now),
		{Lookup: "label/instance/values", Text: "http_requests_total", Start: now - time.Hour.Milliseconds(), End: now},
	}
	q := queries[rand.N(len(queries))]
	r.timed(tenant, reads, due, func(c *client.Client) (*client.Reply, error) { return c.Query(ctx, q) })
}

// floodBatch is the series in one request of a flood. It is Prometheus's default.
const floodBatch = 2000

// floodSeries sends series that are all new, of many jobs.
func (r *run) floodSeries(ctx context.Context, c *client.Client) (*client.Reply, error) {
	var batch client.Batch
	job, now := fmt.Sprint("flood-", rand.N(100)), []int64{time.Now().UnixMilli()}
	for range floodBatch {
		batch.Add([]labels.Label{{Name: "__name__", Value: "flood_total"}, {Name: "id", Value: strconv.FormatUint(rand.Uint64(), 36)}, {Name: "job", Value: job}}, now, []float64{1})
	}
	return c.Write(ctx, batch.Take())
}

// floodQueries sends a query that no cache has, of any length, as a new user.
func (r *run) floodQueries(ctx context.Context, c *client.Client) (*client.Reply, error) {
	now, span := time.Now().UnixMilli(), []time.Duration{0, time.Hour, 24 * time.Hour, 7 * 24 * time.Hour}[rand.N(4)].Milliseconds()
	text := fmt.Sprintf(`sum by (route) (rate(http_requests_total{status!="%d"}[5m]))`, rand.Int())
	return c.Query(ctx, client.Query{Text: text, Start: now - span, End: now, Step: span / 240, User: fmt.Sprint(rand.Int())})
}

// check has every tenant count its samples of one metric in the five minutes up to some time, and compares that with what it was given.
func (r *run) check(ctx context.Context, through int64) error {
	from := through - (5 * time.Minute).Milliseconds() + 1
	q := client.Instant(`sum(count_over_time(http_requests_total[5m])) or vector(0)`, through)
	q.Strong = true
	for tenant := range r.ends {
		want := 0.0
		for slot, end := r.slots(tenant); slot < end; slot++ {
			for s := range r.series(tenant, slot, from, through, dataset.Requests) {
				_, values := s.Append(nil, nil, from, through)
				for _, v := range values {
					if !value.IsStaleNaN(v) {
						want++
					}
				}
			}
		}
		reply, err := r.clients[tenant].Query(ctx, q)
		for err == nil && reply.Status == http.StatusTooManyRequests && sleep.For(ctx, time.Second) {
			reply, err = r.clients[tenant].Query(ctx, q)
		}
		if err != nil {
			return err
		}
		answer, err := reply.Answer()
		if err != nil {
			return err
		}
		if len(answer.Series) != 1 || answer.Series[0].Floats[0].F != want {
			return fmt.Errorf("%s should get %v for %s, but gets %v", name(tenant), want, q, answer.Series)
		}
	}
	return nil
}
