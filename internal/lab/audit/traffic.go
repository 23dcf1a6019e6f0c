package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// A reading is a dashboard's question about one of the fleet's tenants.
type reading struct {
	*witness.Read
	tenant string
}

func add(batch *client.Batch, s *series, sender int, points []promql.FPoint) {
	var ts []int64
	var vs []float64
	for _, p := range points {
		ts, vs = append(ts, p.T), append(vs, p.F)
	}
	if len(ts) > 0 {
		batch.Add(s.sentBy(sender), ts, vs)
	}
}

// deliver sends a request until it is acknowledged. A sender would drop one that gets a 4xx.
func deliver(ctx context.Context, patience time.Duration, send func(context.Context) (*client.Reply, error)) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, patience)
		reply, err := send(attempt)
		cancel()
		if err == nil && reply.Status < http.StatusInternalServerError {
			return reply.Err()
		}
		if !sleep.For(ctx, 200*time.Millisecond) {
			if err == nil {
				err = reply.Err()
			}
			return fmt.Errorf("gave up: %w", err)
		}
	}
}

// sendThrough delivers all that a sender has scraped up to a time.
func (r *run) sendThrough(ctx context.Context, j *job, sender int, through int64) error {
	var batch client.Batch
	var from int64
	if sent := j.sent[sender]; len(sent) > 0 {
		from = sent[len(sent)-1].through
	}
	for _, s := range j.series {
		add(&batch, s, sender, r.scraped(s, sender, from, through))
	}
	if batch.Samples() > 0 {
		body, c := batch.Take(), r.client.As(j.tenant)
		err := deliver(ctx, 3*time.Second, func(ctx context.Context) (*client.Reply, error) {
			if r.witness == nil {
				return c.Write(ctx, body)
			}
			return r.witness.WriteBeside(ctx, c, body)
		})
		if err != nil {
			return fmt.Errorf("a write of %s's %s: %w", j.tenant, j.name, err)
		}
	}
	j.sent[sender] = append(j.sent[sender], delivery{through, witness.Now()})
	return nil
}

// writeHistory uses remote write, since a backfill's samples have no sender.
func (r *run) writeHistory() error {
	var writers errgroup.Group
	for _, j := range r.jobs {
		writers.Go(func() error {
			for through := r.live - history + 6*hour; through <= r.live; through += 6 * hour {
				for sender := range j.sent {
					if err := r.sendThrough(r.ctx, j, sender, through); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	return writers.Wait()
}

// catchUp has every sender deliver what it has by a time.
func (r *run) catchUp(through int64) error {
	var senders errgroup.Group
	for _, j := range r.jobs {
		for sender := range j.sent {
			senders.Go(func() error { return r.sendThrough(r.ctx, j, sender, through) })
		}
	}
	return senders.Wait()
}

// startTraffic writes and reads until stop is called. That returns once all senders have got equally far.
func (r *run) startTraffic() (stop func() error) {
	ctx, cancel := context.WithCancel(r.ctx)
	var traffic errgroup.Group
	for _, j := range r.jobs {
		for sender := range j.sent {
			traffic.Go(func() (err error) {
				for err == nil && sleep.For(ctx, time.Second) {
					err = r.sendThrough(r.ctx, j, sender, witness.Now())
				}
				return err
			})
		}
	}
	traffic.Go(func() error {
		random := rand.New(rand.NewPCG(r.Seed, 2<<32))
		for sleep.For(ctx, 50*time.Millisecond) {
			node, tenant, q := r.queries[random.IntN(len(r.queries))], tenants[random.IntN(len(tenants))], r.question(random)
			traffic.Go(func() error {
				read := r.witness.ReadBeside(node, tenant, q)
				r.mu.Lock()
				defer r.mu.Unlock()
				r.readings = append(r.readings, reading{read, tenant})
				return nil
			})
		}
		return nil
	})
	return func() error {
		cancel()
		if err := traffic.Wait(); err != nil {
			return err
		}
		r.ended = witness.Now()
		return r.catchUp(r.ended)
	}
}

// In these, {X} stands for matchers and [W] for a window. None has a plain selector, since no query shows the
// stale markers of a takeover, and so the judge's series lack them.
var panels = []string{
	`sum by (job, env) (rate(work_total{X}[W]))`,
	`sum by (job, instance) (sum_over_time(slo_total{X}[W]))`,
	`sum by (job, env) (count_over_time(work_total{X}[W]))`,
	`last_over_time(work_total{X,instance!~"surge.*"}[W])`,
	`sum by (job, env) (increase(slo_total{X}[W]) / increase(work_total{X}[W]))`,
}

// question draws from few enough questions that caches are used.
func (r *run) question(random *rand.Rand) witness.Question {
	var q witness.Question
	now, steps := witness.Now(), int64(60)
	switch random.IntN(6) {
	case 0:
		q.End, q.Step, q.Reach, steps = now, 30*minute, 5*minute, history/(30*minute)
	case 1:
		q.End, q.Step, q.Reach, steps = now, 2*hour, 2*hour, history/(2*hour)
	case 2:
		q.End, q.Step, q.Reach = r.live-random.Int64N(history/hour)*hour, 2*minute, 3*minute
	default:
		q.End, q.Step, q.Reach = now, newScrape, 3*newScrape
	}
	q.End -= q.End % q.Step
	q.Start = q.End - steps*q.Step
	matchers := []string{`job=~".+"`, `job="pair-0"`, `job="pair-1"`, `job="lone-0"`, `job="lone-1"`}[random.IntN(5)]
	q.Text = strings.NewReplacer("{X", "{"+matchers, "[W]", fmt.Sprintf("[%dms]", q.Reach)).Replace(panels[random.IntN(len(panels))])
	q.NoStore, q.Strong, q.Stats = random.IntN(3) == 0, random.IntN(6) == 0, true
	return q
}

// raw reads all samples of a selector up to the end of the traffic, or of a while before it.
func (r *run) raw(tenant, selector string, strong bool) (promql.Matrix, error) {
	q := client.Instant(fmt.Sprintf("%s[%dms]", selector, history+day), r.ended)
	q.NoStore, q.Strong = true, strong
	answer, err := r.client.As(tenant).Answer(r.ctx, q)
	if err != nil {
		return nil, err
	}
	return answer.Series, nil
}

const (
	fleetSelector = `{__name__=~"work_total|slo_total"}`
	// standbySelector reads one that is kept longest, and so has all of its history.
	standbySelector = `slo_total{__replica__="b"}`
	ruleSelector    = `{__name__=~"job:work|ALERTS"}`
)

// An outcome is what a tenant has when all is over.
type outcome struct{ fleet, standby, rules promql.Matrix }

func (r *run) readOutcomes() (err error) {
	for _, tenant := range tenants {
		var o outcome
		for selector, into := range map[string]*promql.Matrix{fleetSelector: &o.fleet, standbySelector: &o.standby, ruleSelector: &o.rules} {
			if *into, err = r.raw(tenant, selector, true); err != nil {
				return err
			}
		}
		r.outcomes[tenant] = o
	}
	return nil
}

// checkOutcomes reads the fleet again, from whichever replicas are awake.
func (r *run) checkOutcomes() error {
	for _, tenant := range tenants {
		again, err := r.raw(tenant, fleetSelector, false)
		if err != nil {
			return err
		}
		// Samples of the shortest retention expire meanwhile.
		lasting := func(m promql.Matrix) promql.Matrix {
			return slices.DeleteFunc(slices.Clone(m), func(s promql.Series) bool {
				return s.Metric.Get("env") == "dev" && s.Metric.Get("__name__") != "slo_total"
			})
		}
		if lasting(again).String() != lasting(r.outcomes[tenant].fleet).String() {
			return fmt.Errorf("a zone alone has other samples of %s than the whole cluster had", tenant)
		}
	}
	return nil
}
