package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/witness"
	"github.com/fanoutdb/fanout/internal/storage/pairs/pairstest"
)

const (
	pairGroups, pairSeries = 4, 24 // enough for both to be spread over the shards
	pairScrapeMillis       = 500
	// takeoverLimit is the promise: the standby takes over in this time.
	takeoverLimit = 30 * time.Second
)

// A scraper is one sender of an HA pair. It behaves as Prometheus does: it keeps what
// it cannot send, and repeats a request until that gets a 2xx or a 400.
type scraper struct {
	group, index int
	cutOff       *atomic.Bool
	requests     []scraperRequest
}

type scraperRequest struct {
	times  []int64
	status int
}

// value is a counter of the time at which the scrape read it, and its last bit names the scraper.
// The first scraper reads late, so a sample of the second just after one of its own would be a reset.
func (s *scraper) value(t int64) float64 {
	return float64((t+int64(1-s.index)*2*pairScrapeMillis)*2 + int64(s.index))
}

func (s *scraper) encode(times []int64) []byte {
	values := make([]float64, len(times))
	for i, t := range times {
		values[i] = s.value(t)
	}
	var batch client.Batch
	for i := range pairSeries {
		batch.Add([]labels.Label{
			{Name: "__name__", Value: "pair_total"}, {Name: "__replica__", Value: strconv.Itoa(s.index)},
			{Name: "cluster", Value: strconv.Itoa(s.group)}, {Name: "id", Value: strconv.Itoa(i)},
		}, times, values)
	}
	return batch.Take()
}

func (s *scraper) run(ctx, over context.Context, c *client.Client) error {
	const mostScrapes = 6 // in one request
	next, wasCutOff := witness.Now()/pairScrapeMillis*pairScrapeMillis+int64(s.index), false
	for ; over.Err() == nil; sleep.Until(over, time.UnixMilli(next)) {
		if s.cutOff.Load() {
			for wasCutOff = true; s.cutOff.Load() && over.Err() == nil; {
				sleep.For(over, 100*time.Millisecond)
			}
			if over.Err() != nil {
				break
			}
			if err := s.checkCovered(ctx, c, next); err != nil {
				return err
			}
		}
		var r scraperRequest
		for ; len(r.times) == 0 || len(r.times) < mostScrapes && next <= witness.Now(); next += pairScrapeMillis {
			r.times = append(r.times, next)
		}
		err := await(ctx, func(ctx context.Context) error {
			reply, err := c.Write(ctx, s.encode(r.times))
			if err != nil {
				return err
			}
			// The seal does not wait for a sender that is away while the cluster is well.
			if r.status = reply.Status; r.status == http.StatusBadRequest && wasCutOff && strings.Contains(string(reply.Raw), "before the seal") {
				return nil
			}
			return reply.Err()
		})
		if err != nil {
			return fmt.Errorf("sender %d of pair %d: %w", s.index, s.group, err)
		}
		s.requests = append(s.requests, r)
	}
	return nil
}

// checkCovered demands, before a sender that was cut off sends its backlog, that every series has gone on with its twin's samples.
func (s *scraper) checkCovered(ctx context.Context, c *client.Client, unsent int64) error {
	q := client.Instant(fmt.Sprintf(`count(timestamp(pair_total{cluster="%d"}) > %d) or vector(0)`, s.group, unsent/1000), witness.Now())
	q.Strong = true
	var answer *client.Answer
	err := await(ctx, func(ctx context.Context) (err error) {
		answer, err = c.Answer(ctx, q)
		return err
	})
	if err == nil && answer.Series[0].Floats[0].F != pairSeries {
		return fmt.Errorf("while sender %d of pair %d is cut off, only %v series go on", s.index, s.group, answer.Series[0].Floats[0].F)
	}
	return err
}

// pairsBeside has HA pairs write while harm is done, and has them audited. harm must cut off the first sender of each pair for takeoverLimit.
func (t *trial) pairsBeside(harm func(cutOff *[2]atomic.Bool) error) error {
	t.witness.ExpectPairs()
	c := client.New(t.urls()...)
	t.undo = append(t.undo, func() error { c.Close(); return nil })
	over, end := context.WithCancel(t.ctx)
	defer end()
	var running errgroup.Group
	var cutOff [2]atomic.Bool
	var pairs [pairGroups][2]*scraper
	for index := range cutOff {
		for group := range pairs {
			s := &scraper{group: group, index: index, cutOff: &cutOff[index]}
			pairs[group][index] = s
			running.Go(func() error { return s.run(t.ctx, over, c) })
		}
		t.sleep(3 * time.Second) // the first to write leads
	}

	err := harm(&cutOff)
	t.sleep(5 * time.Second)
	end()
	ended := witness.Now()
	err = errors.Join(err, running.Wait())
	for _, pair := range pairs {
		t.audits = append(t.audits, func() error { return auditPair(t.ctx, c, pair, ended) })
	}
	return err
}

// haPairs has HA pairs write while nodes fail. First both senders of each pair stay alive, and
// nothing may change hands. Then each is cut off in turn, beside a change of leader. The second must take over
// from the first, until the first one's backlog undoes that, beside another change of leader.
func (t *trial) haPairs(hold time.Duration) error {
	return t.pairsBeside(func(cutOff *[2]atomic.Bool) error { return t.hurtPairs(hold, cutOff) })
}

func (t *trial) hurtPairs(hold time.Duration, cutOff *[2]atomic.Bool) error {
	err := errors.Join(t.killQuery(hold/briefly), t.twoDown(18*time.Second), t.killAll(18*time.Second))
	changeLeader := func() error {
		leader, err := t.leader()
		if err != nil {
			return err
		}
		return t.killOrPause(witness.Wound{}, leader, 5*time.Second)
	}
	for index := 0; index < len(cutOff) && err == nil; index++ {
		t.sleep(5 * time.Second) // for the senders to catch up
		t.say("sender %d of each pair is cut off", index)
		cutOff[index].Store(true)
		back := time.Now().Add(takeoverLimit)
		t.sleep(10*time.Second + t.upTo(5*time.Second)) // just before the takeover
		err = changeLeader()
		t.sleep(time.Until(back))
		cutOff[index].Store(false)
		if index == 0 && err == nil {
			t.sleep(t.upTo(4 * time.Second)) // while the backlog comes
			err = changeLeader()
		}
	}
	return err
}

// auditPair demands that each sender's copies have what it has sent, and that a query merges them as the model does.
func auditPair(ctx context.Context, c *client.Client, pair [2]*scraper, ended int64) error {
	read := func(more string) (promql.Matrix, error) {
		q := client.Instant(fmt.Sprintf(`pair_total{cluster="%d"%s}[1h]`, pair[0].group, more), ended+pairScrapeMillis)
		q.NoStore = true
		answer, err := c.Answer(ctx, q)
		if err != nil {
			return nil, err
		}
		if len(answer.Series) != pairSeries {
			return nil, fmt.Errorf("%s has %d series, not %d", q, len(answer.Series), pairSeries)
		}
		return answer.Series, nil
	}
	models := map[string]*pairstest.Cluster{} // One for each series, since shards may have sealed different pulses.
	for _, s := range pair {
		copies, err := read(fmt.Sprintf(`,__replica__="%d"`, s.index))
		if err != nil {
			return err
		}
		for _, series := range copies {
			if err := s.checkCopy(series.Floats); err != nil {
				return fmt.Errorf("%s: %w", series.Metric, err)
			}
			id := series.Metric.Get("id")
			models[id] = cmp.Or(models[id], &pairstest.Cluster{})
			for _, p := range series.Floats {
				models[id].Write(pairstest.Sent{Sample: pairstest.Sample{T: p.T, V: p.F}, Labels: series.Metric})
			}
		}
	}
	merged, err := read("")
	if err != nil {
		return err
	}
	for _, series := range merged {
		want := models[series.Metric.Get("id")].Views()[pairstest.Name("", series.Metric)].Between(0, ended+pairScrapeMillis)
		if !slices.EqualFunc(series.Floats, want, func(p promql.FPoint, s pairstest.Sample) bool { return p.T == s.T && p.F == s.V }) {
			return fmt.Errorf("%s has %v, and by the rule %v", series.Metric, series.Floats, want)
		}
		if err := checkTakeovers(series.Floats, pair); err != nil {
			return fmt.Errorf("%s: %w", series.Metric, err)
		}
	}
	return nil
}

// checkCopy demands just the samples that the scraper has sent. Only those that got a 400 may be missing.
func (s *scraper) checkCopy(stored []promql.FPoint) error {
	for _, r := range s.requests {
		if r.status != http.StatusNoContent && r.status != http.StatusBadRequest {
			return fmt.Errorf("the samples at %v got %d", r.times, r.status)
		}
		for _, t := range r.times {
			if len(stored) > 0 && stored[0] == (promql.FPoint{T: t, F: s.value(t)}) {
				stored = stored[1:]
			} else if r.status != http.StatusBadRequest {
				return fmt.Errorf("the sample at %d got %d, and is not stored", t, r.status)
			}
		}
	}
	if len(stored) > 0 {
		return fmt.Errorf("nobody sent %v", stored[0])
	}
	return nil
}

// checkTakeovers demands the first sender's samples throughout, unless the seal has left a hole in them.
func checkTakeovers(kept []promql.FPoint, pair [2]*scraper) error {
	for i, p := range kept {
		index := p.T % pairScrapeMillis
		if i == 0 && index != 0 {
			return errors.New("the second sender has the first sample")
		}
		if i == 0 {
			continue
		}
		switch before := kept[i-1]; {
		case p.F < before.F:
			return fmt.Errorf("the counter falls at %d", p.T)
		case p.T-before.T > takeoverLimit.Milliseconds()+pairScrapeMillis,
			p.T-before.T != pairScrapeMillis && !pair[before.T%pairScrapeMillis].wasSealed(before.T+pairScrapeMillis):
			return fmt.Errorf("there is no sample between %d and %d", before.T, p.T)
		}
	}
	return nil
}

func (s *scraper) wasSealed(t int64) bool {
	return slices.ContainsFunc(s.requests, func(r scraperRequest) bool { return r.status == http.StatusBadRequest && slices.Contains(r.times, t) })
}
